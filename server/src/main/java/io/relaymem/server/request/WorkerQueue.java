package io.relaymem.server.request;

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
    private static final class NamespaceRecalls {
        final ArrayDeque<PendingRecall> waitingRecalls = new ArrayDeque<>(1);
        int runningCount;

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
        return namespace.waitingRecalls.remove();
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
