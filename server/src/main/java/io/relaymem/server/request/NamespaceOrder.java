package io.relaymem.server.request;

import io.netty.util.collection.LongObjectHashMap;
import io.relaymem.api.parse.RequestKind;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Makes one connection's requests on a namespace take effect in order. The unfinished requests of a namespace form a
 * linked list. Only its first run is started: consecutive recalls, which share a read barrier, or consecutive writes,
 * whose order the replica keeps. A hash collision only orders more than necessary. A listing of namespaces depends on
 * all of them, so it waits for every earlier request; the connection reads no later one meanwhile.
 */
final class NamespaceOrder {
    private final LongObjectHashMap<PendingRequest> lastRequests = new LongObjectHashMap<>();
    private @Nullable PendingRequest blockedListing;
    private int blockedCount;
    private long lastWriteIndex;

    boolean hasBlockedRequests() {
        return blockedCount > 0;
    }

    /** Returns the highest index of an answered write. This node may not have applied it, if it forwarded the write. */
    long getLastWriteIndex() {
        return lastWriteIndex;
    }

    void recordWriteIndex(long index) {
        lastWriteIndex = Math.max(lastWriteIndex, index);
    }

    /** Appends {@code request}, and returns whether it may start at once. */
    boolean addRequest(PendingRequest request) {
        if (request.kind == RequestKind.NAMESPACES && !lastRequests.isEmpty()) {
            blockedListing = request;
            return false;
        }
        PendingRequest last = lastRequests.put(request.namespaceHash, request);
        if (last != null) {
            request.followRequest(last);
        }
        request.started = last == null || (last.started && canOverlap(last, request));
        blockedCount += request.started ? 0 : 1;
        return request.started;
    }

    /** Removes the finished {@code request}, and adds the requests that may now start to {@code unblocked}. */
    void removeRequest(PendingRequest request, Collection<PendingRequest> unblocked) {
        PendingRequest predecessor = request.predecessor;
        PendingRequest successor = request.successor;
        request.leavePipeline();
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
            if (blockedListing != null) {
                advanceListing(blockedListing, request, unblocked);
            }
        }
    }

    private void advanceListing(PendingRequest listing, PendingRequest finished, Collection<PendingRequest> unblocked) {
        // The listing has waited through the pipeline delay that postponed the deadline of the finished request.
        if (finished.deadlineNanos - listing.deadlineNanos > 0) {
            listing.deadlineNanos = finished.deadlineNanos;
        }
        if (lastRequests.isEmpty()) {
            blockedListing = null;
            addRequest(listing);
            unblocked.add(listing);
        }
    }

    /** Marks the requests behind {@code write}, which may still commit, so that they do not overtake it. */
    void markUnknownOutcome(PendingWrite write) {
        if (blockedListing != null) {
            blockedListing.followsUnknownOutcome = true;
        }
        for (PendingRequest later = write.successor; later != null; later = later.successor) {
            later.followsUnknownOutcome = true;
        }
    }

    private void startRun(PendingRequest first, Collection<PendingRequest> unblocked) {
        PendingRequest request = first;
        do {
            request.started = true;
            request.excludePipelineDelay();
            blockedCount--;
            unblocked.add(request);
            request = request.successor;
        } while (request != null && canOverlap(first, request));
    }

    /** The replica does not keep the order of forwarded writes, so they run one at a time. */
    private static boolean canOverlap(PendingRequest earlier, PendingRequest later) {
        return earlier.kind.isWrite() ? later.kind.isWrite() && !later.format.isForwardable() : !later.kind.isWrite();
    }
}
