package io.relaymem.server.request;

import io.relaymem.api.parse.RequestKind;
import io.relaymem.engine.query.SharedWork;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The recalls of all loops that wait for a worker. The namespace that occupies the fewest workers goes first, and equal
 * ones take turns. One namespace never occupies all workers, so another does not wait for its scans. Idle workers help a long scan, and leave it when a recall needs them. Thread-safe.
 */
public final class WorkerQueue {
    /** Each finished recall lowers the expected time of the next by at most this fraction. */
    private static final int ESTIMATE_DECAY_DIVISOR = 8;

    private static final class NamespaceRecalls {
        final ArrayDeque<PendingRecall> waitingRecalls = new ArrayDeque<>(1);
        int runningCount;

        /** By request kind, the longest recent time on a worker. */
        final long[] workerNanosByKind = new long[RequestKind.values().length];

        boolean isIdle() {
            return runningCount == 0 && waitingRecalls.isEmpty();
        }
    }

    /** By namespace hash, in the order of their turns. */
    private final LinkedHashMap<Long, NamespaceRecalls> namespaces = new LinkedHashMap<>();

    private final int maxWorkersPerNamespace;
    private int freeWorkerCount;

    /** Helpers may use only the free workers beyond this number. */
    private final int reservedWorkerCount;

    private int helperCount;

    /** Creates a queue whose workers never help a scan. */
    public WorkerQueue(int workerCount, int maxWorkersPerNamespace) {
        this(workerCount, maxWorkersPerNamespace, 0);
    }

    /** Workers help a scan only while at most {@code maxBusyWorkerCount} are then busy. */
    public WorkerQueue(int workerCount, int maxWorkersPerNamespace, int maxBusyWorkerCount) {
        reservedWorkerCount = Math.max(0, workerCount - maxBusyWorkerCount);
        freeWorkerCount = workerCount;
        this.maxWorkersPerNamespace = maxWorkersPerNamespace;
    }

    /** Returns whether no recall waits for a worker or occupies one. */
    public synchronized boolean isIdle() {
        return namespaces.isEmpty();
    }

    synchronized void addRecall(PendingRecall recall) {
        namespaces
                .computeIfAbsent(recall.namespaceHash, _ -> new NamespaceRecalls())
                .waitingRecalls
                .add(recall);
    }

    /** Calls {@code filter} once for each waiting recall. */
    synchronized void removeIf(Predicate<PendingRecall> filter) {
        namespaces.values().removeIf(namespace -> namespace.waitingRecalls.removeIf(filter) && namespace.isIdle());
    }

    /** Returns the next recall that may start, or null. It occupies a worker until {@link #releaseWorker}. */
    synchronized @Nullable PendingRecall assignWorker() {
        NamespaceRecalls namespace = freeWorkerCount == 0 ? null : selectNamespace();
        if (namespace == null) {
            return null;
        }
        freeWorkerCount--;
        namespace.runningCount++;
        PendingRecall recall = namespace.waitingRecalls.remove();
        recall.expectedWorkerNanos = namespace.workerNanosByKind[recall.kind.ordinal()];
        return recall;
    }

    /** Records that {@code recall}, which still occupies its worker, ran for {@code elapsedNanos}. */
    synchronized void recordWorkerTime(PendingRecall recall, long elapsedNanos) {
        long[] estimates = Objects.requireNonNull(namespaces.get(recall.namespaceHash)).workerNanosByKind;
        long previousNanos = estimates[recall.kind.ordinal()];
        estimates[recall.kind.ordinal()] =
                Math.max(elapsedNanos, previousNanos - previousNanos / ESTIMATE_DECAY_DIVISOR);
    }

    synchronized void releaseWorker(PendingRecall recall) {
        NamespaceRecalls namespace = Objects.requireNonNull(namespaces.remove(recall.namespaceHash));
        freeWorkerCount++;
        namespace.runningCount--;
        if (!namespace.isIdle()) {
            namespaces.putLast(recall.namespaceHash, namespace);
        }
    }

    /** Runs {@code work} on each worker that may help. A helper still counts as free, since it leaves within one step. */
    void startHelpers(SharedWork work, Executor workers) {
        for (int count = addHelpers(); count > 0; count--) {
            Helper helper = new Helper();
            workers.execute(() -> {
                work.runSteps(helper::leaveIfNeeded);
                helper.leave();
            });
        }
    }

    private synchronized int addHelpers() {
        int addedCount = Math.max(0, freeWorkerCount - reservedWorkerCount - helperCount);
        helperCount += addedCount;
        return addedCount;
    }

    /** One worker's part in {@link #helperCount}. */
    private final class Helper {
        private boolean hasLeft;

        boolean leaveIfNeeded() {
            synchronized (WorkerQueue.this) {
                if (helperCount > freeWorkerCount - reservedWorkerCount) {
                    leave();
                }
                return hasLeft;
            }
        }

        void leave() {
            synchronized (WorkerQueue.this) {
                helperCount -= hasLeft ? 0 : 1;
                hasLeft = true;
            }
        }
    }

    private @Nullable NamespaceRecalls selectNamespace() {
        NamespaceRecalls selected = null;
        int minRunningCount = maxWorkersPerNamespace;
        for (NamespaceRecalls namespace : namespaces.values()) {
            if (namespace.runningCount == 0) {
                return namespace;
            }
            if (namespace.runningCount < minRunningCount && !namespace.waitingRecalls.isEmpty()) {
                selected = namespace;
                minRunningCount = namespace.runningCount;
            }
        }
        return selected;
    }
}
