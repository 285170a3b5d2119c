package io.relaymem.server.request;

import io.netty.util.collection.LongObjectHashMap;
import java.util.Collection;

/**
 * Makes one connection's requests on a namespace take effect in order. The unfinished requests of a namespace form a
 * linked list. Only its first run is started: consecutive recalls, which share a read barrier, or consecutive writes,
 * whose order the replica keeps. A hash collision only orders more than necessary.
 */
final class NamespaceOrder {
    private final LongObjectHashMap<PendingRequest> lastRequests = new LongObjectHashMap<>();

    /** Appends {@code request}, and returns whether it may start at once. */
    boolean addRequest(PendingRequest request) {
        PendingRequest last = lastRequests.put(request.namespaceHash, request);
        if (last != null) {
            last.successor = request;
            request.predecessor = last;
        }
        request.started = last == null || (last.started && canOverlap(last, request));
        return request.started;
    }

    /** Removes the finished {@code request}, and adds the requests that may now start to {@code unblocked}. */
    void removeRequest(PendingRequest request, Collection<PendingRequest> unblocked) {
        PendingRequest predecessor = request.predecessor;
        PendingRequest successor = request.successor;
        request.predecessor = null;
        request.successor = null;
        if (predecessor != null) {
            predecessor.successor = successor;
        }
        if (successor != null) {
            successor.predecessor = predecessor;
            if (predecessor == null && !successor.started) {
                startRun(successor, unblocked);
            }
        } else if (predecessor != null) {
            lastRequests.put(request.namespaceHash, predecessor);
        } else {
            lastRequests.remove(request.namespaceHash);
        }
    }

    /** Marks the requests behind {@code write}, which may still commit, so that they do not overtake it. */
    static void markUnknownOutcome(PendingWrite write) {
        for (PendingRequest later = write.successor; later != null; later = later.successor) {
            later.followsUnknownOutcome = true;
        }
    }

    private void startRun(PendingRequest first, Collection<PendingRequest> unblocked) {
        PendingRequest request = first;
        do {
            request.started = true;
            unblocked.add(request);
            request = request.successor;
        } while (request != null && canOverlap(first, request));
    }

    /** The replica does not keep the order of forwarded writes, so they run one at a time. */
    private static boolean canOverlap(PendingRequest earlier, PendingRequest later) {
        return earlier.kind.isWrite() ? later.kind.isWrite() && !later.format.isForwardable() : !later.kind.isWrite();
    }
}
