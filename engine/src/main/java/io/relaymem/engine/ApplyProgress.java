package io.relaymem.engine;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What the submitting thread and the partitions' writers share. It is thread-safe. */
final class ApplyProgress {
    private final AtomicLong finishedCount = new AtomicLong();

    /** A stack of the finished tasks that are not collected, linked by {@link ApplyTask#nextFinished}. */
    private final AtomicReference<@Nullable ApplyTask> lastFinished = new AtomicReference<>();

    /** All tasks of the entries up to this index are in their partitions' queues, or finished. */
    private volatile long publishedIndex;

    /** At least the time in each UUIDv7 request id of the state and of the published tasks. */
    private volatile long latestRequestTimeMs;

    private volatile boolean canVersion2IdsShrink;

    long getPublishedIndex() {
        return publishedIndex;
    }

    void publishIndex(long index) {
        publishedIndex = index;
    }

    long getLatestRequestTimeMs() {
        return latestRequestTimeMs;
    }

    void setLatestRequestTimeMs(long timeMs) {
        latestRequestTimeMs = timeMs;
    }

    boolean canVersion2IdsShrink() {
        return canVersion2IdsShrink;
    }

    void setCanVersion2IdsShrink(boolean canShrink) {
        canVersion2IdsShrink = canShrink;
    }

    /** A partition without tasks is at the published index, so no task above that index may finish. */
    boolean canRun(ApplyTask task) {
        return task.index <= publishedIndex && task.requiredFinishedCount <= finishedCount.get();
    }

    /** Adds {@code count} tasks, which are linked from {@code last} back to {@code first}. */
    void addFinishedTasks(ApplyTask first, ApplyTask last, int count) {
        finishedCount.addAndGet(count);
        do {
            first.nextFinished = lastFinished.get();
        } while (!lastFinished.compareAndSet(first.nextFinished, last));
    }

    /** Removes all finished tasks, and returns the first. They are linked in the order of their addition. */
    @Nullable
    ApplyTask pollFinishedTasks() {
        ApplyTask first = null;
        for (ApplyTask task = lastFinished.get() == null ? null : lastFinished.getAndSet(null); task != null; ) {
            ApplyTask earlier = task.nextFinished;
            task.nextFinished = first;
            first = task;
            task = earlier;
        }
        return first;
    }
}
