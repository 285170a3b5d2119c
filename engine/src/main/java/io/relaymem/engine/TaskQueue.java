package io.relaymem.engine;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The FIFO of one partition's tasks. The submitting thread adds, the partition's writer removes, and any thread peeks. The
 * tasks are the links, and no operation needs an atomic instruction, which would wait for the cache misses of earlier stores.
 */
final class TaskQueue {
    private static final VarHandle NEXT = findHandle(QueueNode.class, "next");
    private static final VarHandle HEAD = findHandle(TaskQueue.class, "head");

    static class QueueNode {
        /** It refers to this node once that has left the queue, so that an old object retains no young one. */
        private volatile @Nullable QueueNode next;
    }

    /** The last removed node. */
    private volatile QueueNode head = new QueueNode();

    private QueueNode tail = head;

    void addTask(ApplyTask task) {
        NEXT.setRelease(tail, (QueueNode) task);
        tail = task;
    }

    @SuppressWarnings("ReferenceEquality")
    @Nullable
    ApplyTask peekTask() {
        while (true) {
            QueueNode removed = head;
            QueueNode first = removed.next;
            if (first != removed) {
                return (ApplyTask) first;
            }
        }
    }

    /** Returns the successor of a queued task. Only the partition's writer may call this. */
    static @Nullable ApplyTask getNextTask(QueueNode task) {
        return (ApplyTask) task.next;
    }

    void removeTask() {
        QueueNode removed = head;
        HEAD.setRelease(this, removed.next);
        NEXT.setRelease(removed, removed);
    }

    private static VarHandle findHandle(Class<?> owner, String fieldName) {
        try {
            return MethodHandles.lookup().findVarHandle(owner, fieldName, QueueNode.class);
        } catch (ReflectiveOperationException cause) {
            throw new LinkageError(owner + " has no field " + fieldName, cause);
        }
    }
}
