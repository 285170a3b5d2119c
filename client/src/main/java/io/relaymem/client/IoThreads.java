package io.relaymem.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.relaymem.client.core.ClientCore;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The I/O threads of one client, each with its own connections. They are started when the load needs them. Thread-safe. */
final class IoThreads {
    /** Decides how many threads are in the rotation. */
    interface Policy {
        /** Returns the number of threads that should take the next batches. */
        int recordBatch(int batchSize, long nowNanos);
    }

    /** One thread, and the core that runs on it. */
    record IoThread(EventLoopGroup group, EventLoop loop, ClientCore core) {}

    private final ThreadFactory threadFactory = new DefaultThreadFactory("relaymem-client", true);
    private final List<Thread> javaThreads = new CopyOnWriteArrayList<>();
    private final List<IoThread> threads = new CopyOnWriteArrayList<>();
    private final Function<EventLoop, ClientCore> coreFactory;
    private final Policy policy;
    private int activeCount = 1;
    private int currentIndex;
    private boolean closed;

    /** {@code policyFactory} receives a source of the CPU time of all threads. */
    IoThreads(Function<EventLoop, ClientCore> coreFactory, Function<LongSupplier, Policy> policyFactory) {
        this.coreFactory = coreFactory;
        policy = policyFactory.apply(this::readCpuNanos);
        addThread();
    }

    private void addThread() {
        EventLoopGroup group =
                new MultiThreadIoEventLoopGroup(1, (ThreadFactory) this::createThread, NioIoHandler.newFactory());
        threads.add(new IoThread(group, group.next(), coreFactory.apply(group.next())));
    }

    private Thread createThread(Runnable task) {
        Thread thread = threadFactory.newThread(task);
        javaThreads.add(thread);
        return thread;
    }

    private long readCpuNanos() {
        return javaThreads.stream()
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    boolean isCurrentThread() {
        return javaThreads.contains(Thread.currentThread());
    }

    synchronized int getActiveCount() {
        return activeCount;
    }

    /** Returns the thread that takes the next batch. */
    synchronized IoThread getNextThread() {
        return threads.get(currentIndex);
    }

    /**
     * Records that {@link #getNextThread} has taken a batch, and selects the thread with the fewest unfinished
     * requests. In a fixed order, a slow thread would get the most: all that arrive while the others wait for it.
     */
    synchronized void selectNextThread(int batchSize, long nowNanos) {
        activeCount = policy.recordBatch(batchSize, nowNanos);
        if (activeCount > threads.size() && !closed) {
            try {
                addThread();
            } catch (IllegalStateException _) {
                // The process has no free file descriptor for a selector.
            }
        }
        activeCount = Math.min(activeCount, threads.size());
        int firstIndex = currentIndex + 1;
        int lowestCount = Integer.MAX_VALUE;
        for (int index = firstIndex; index < firstIndex + activeCount; index++) {
            int pendingCount = threads.get(index % activeCount).core().getPendingCount();
            if (pendingCount < lowestCount) {
                lowestCount = pendingCount;
                currentIndex = index % activeCount;
            }
        }
    }

    /** Fails the pending requests and stops the threads. */
    synchronized void close() {
        closed = true;
        for (IoThread thread : threads) {
            thread.loop().execute(thread.core()::close);
            var _ = thread.group().shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
