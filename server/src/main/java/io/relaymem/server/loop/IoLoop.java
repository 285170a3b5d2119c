package io.relaymem.server.loop;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.relaymem.server.clock.MonotonicClock;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A Netty event loop that runs a step after each iteration's I/O and tasks. All batching hangs on that step: handlers
 * only collect work, and the step processes and flushes it.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class IoLoop implements Executor {
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Thread thread;
    private final ManualIoEventLoop eventLoop;
    private final Consumer<Throwable> onFatalError;
    private final DeferredTasks deferredTasks = new DeferredTasks(MonotonicClock::getNanos);
    private LongSupplier step = () -> Long.MAX_VALUE;
    private boolean running = true;

    public IoLoop(String threadName, Consumer<Throwable> onFatalError) {
        this.onFatalError = onFatalError;
        thread = new FastThreadLocalThread(this::runLoop, threadName);
        eventLoop = new ManualIoEventLoop(null, thread, Sockets.createIoHandlerFactory(), MonotonicClock.SYSTEM);
    }

    /** Starts the thread. {@code iterationStep} returns the nanoseconds for which the loop may then block. */
    public void start(LongSupplier iterationStep) {
        step = iterationStep;
        thread.start();
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Queues {@code task}. An exception in it is fatal, whereas Netty would log it and continue. */
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            // The loop has stopped, and nothing waits for the task.
        }
    }

    /** Runs {@code task} now, on the loop's thread, unless the loop is stopping. An exception in it is fatal. */
    public void runGuarded(Runnable task) {
        if (!running) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            running = false;
            onFatalError.accept(e);
        }
    }

    /** Adds {@code task} to the {@link DeferredTasks}. Only the loop's thread may call this. */
    public void deferTask(Runnable task) {
        deferredTasks.addTask(task);
    }

    public void scheduleOnce(Runnable task, long delayMs) {
        eventLoop.schedule(() -> runGuarded(task), delayMs, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code task} at each multiple of {@code intervalMs} on the {@link WakeupGrid}. */
    public void scheduleRepeatedly(Runnable task, long intervalMs) {
        long delayNanos = WakeupGrid.computeDelayNanos(Instant.now(), TimeUnit.MILLISECONDS.toNanos(intervalMs));
        Runnable repetition = () -> {
            task.run();
            scheduleRepeatedly(task, intervalMs);
        };
        eventLoop.schedule(() -> runGuarded(repetition), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Closes the loop's channels and waits until it has terminated. */
    public void stop() {
        if (thread.isAlive()) {
            execute(() -> running = false);
            eventLoop.terminationFuture().awaitUninterruptibly();
        }
    }

    private void runLoop() {
        runGuarded(this::runIterations);
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
    }

    private void runIterations() {
        TimeSlice.EVENT_LOOP.applyToCurrentThread();
        while (running) {
            long waitNanos = step.getAsLong();
            if (deferredTasks.runSlice() || waitNanos <= 0) {
                eventLoop.runNow();
            } else {
                eventLoop.run(Math.min(waitNanos, MAX_WAIT_NANOS));
            }
        }
    }
}
