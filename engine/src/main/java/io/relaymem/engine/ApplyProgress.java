package io.relaymem.engine;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the submitting thread and the partitions' writers share. It is thread-safe. */
final class ApplyProgress {
    private final AtomicLong finishedCount = new AtomicLong();
    private final Queue<List<ApplyTask>> finishedTasks = new ConcurrentLinkedQueue<>();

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
        return task.index <= publishedIndex
                && task.requiredFinishedCount <= finishedCount.get()
                && (task.totalCheck == null || task.totalCheck.canRun());
    }

    /** Lets the tasks that wait for these run. */
    void addFinishedCount(int count) {
        finishedCount.addAndGet(count);
    }

    /** Passes finished tasks to the submitting thread. */
    void addFinishedTasks(List<ApplyTask> tasks) {
        finishedTasks.add(tasks);
    }

    @Nullable
    List<ApplyTask> pollFinishedTasks() {
        return finishedTasks.poll();
    }
}
