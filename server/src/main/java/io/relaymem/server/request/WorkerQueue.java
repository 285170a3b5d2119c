package io.relaymem.server.request;

import io.relaymem.api.parse.RequestKind;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The recalls of all loops that wait for a worker. The namespace that occupies the fewest workers goes first, and equal
 * ones take turns. One namespace never occupies all workers, so another does not wait for its scans. Thread-safe.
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

    public WorkerQueue(int workerCount, int maxWorkersPerNamespace) {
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
