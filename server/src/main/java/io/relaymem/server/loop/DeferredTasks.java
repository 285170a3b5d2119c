package io.relaymem.server.loop;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One loop's work that arrives in bursts and that other clients must not wait for, such as closing connections. It gets
 * a time slice in each iteration. Callers bound the number of their tasks. See journal/security.md.
 */
final class DeferredTasks {
    private static final long MIN_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final LongSupplier nanoClock;
    private boolean hasBacklog;
    private long lastSliceEndNanos;
    private long lastOtherWorkNanos;

    DeferredTasks(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void addTask(Runnable task) {
        tasks.add(task);
    }

    /** Returns whether a task ran. A backlog gets a third of the loop's time, so that a busy loop keeps up with it. */
    boolean runSlice() {
        if (tasks.isEmpty()) {
            return false;
        }
        long startNanos = nanoClock.getAsLong();
        long otherWorkNanos = hasBacklog ? startNanos - lastSliceEndNanos : 0;
        // The shorter of two iterations counts, so that a single pause is not followed by a long slice.
        long sliceNanos =
                Math.clamp(Math.min(otherWorkNanos, lastOtherWorkNanos) / 2, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        lastOtherWorkNanos = otherWorkNanos;
        do {
            tasks.remove().run();
            lastSliceEndNanos = nanoClock.getAsLong();
            hasBacklog = !tasks.isEmpty();
        } while (hasBacklog && lastSliceEndNanos - startNanos < sliceNanos);
        return true;
    }
}
