package io.relaymem.server.request;

import io.netty.util.collection.LongObjectHashMap;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteDecision;
import io.relaymem.server.reply.ShrinkingQueue;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Makes one connection's requests on a namespace take effect in order. The unfinished requests of a namespace form a
 * linked list. Only its first run is started: consecutive recalls, which share a read barrier, or consecutive writes,
 * whose order the replica keeps. A hash collision only orders more than necessary. A listing, or any recall over a prefix, depends on
 * all of them, so it waits for every earlier request, and every later one waits for it.
 */
final class NamespaceOrder {
    /** Above this many {@link #undecidedWrites}, the requests of all namespaces are refused. */
    private static final int MAX_UNDECIDED_NAMESPACES = 64;

    private LongObjectHashMap<PendingRequest> lastRequests = new LongObjectHashMap<>();

    /** Whether {@link #lastRequests} is replaced once it is empty, because its table never shrinks. */
    private boolean hasLargeTable;

    /** The requests from a waiting listing on, or behind a started one. In the socket, their timeouts would not run. */
    private final Queue<PendingRequest> heldRequests = new ShrinkingQueue<>();

    /** The namespaces of the writes with an unknown outcome, each with its latest, in the order of their decisions. */
    private final LinkedHashMap<Long, WriteDecision> undecidedWrites = new LinkedHashMap<>();

    private boolean isListingStarted;
    private int blockedCount;
    private long lastWriteIndex;

    boolean hasBlockedRequests() {
        return blockedCount > 0 || !heldRequests.isEmpty();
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
        request.followsUnknownOutcome = followsUndecidedWrite(request);
        if (heldRequests.isEmpty() && canLink(request)) {
            return linkRequest(request);
        }
        heldRequests.add(request);
        return false;
    }

    private boolean followsUndecidedWrite(PendingRequest request) {
        while (!undecidedWrites.isEmpty()) {
            OptionalLong decidedIndex = undecidedWrites.firstEntry().getValue().findDecidedIndex();
            if (decidedIndex.isEmpty()) {
                return request.kind.hasPrefix()
                        || undecidedWrites.containsKey(request.namespaceHash)
                        || undecidedWrites.containsKey(ReadSubmission.ALL_NAMESPACES);
            }
            recordWriteIndex(decidedIndex.getAsLong());
            undecidedWrites.pollFirstEntry();
        }
        return false;
    }

    private boolean canLink(PendingRequest request) {
        return lastRequests.isEmpty() || (!isListingStarted && !request.kind.hasPrefix());
    }

    private boolean linkRequest(PendingRequest request) {
        isListingStarted = request.kind.hasPrefix();
        PendingRequest last = lastRequests.put(request.namespaceHash, request);
        hasLargeTable |= lastRequests.size() > ShrinkingQueue.MAX_RETAINED_COUNT;
        if (last != null) {
            last.successor = request;
            request.predecessor = last;
        }
        request.started = last == null || (last.started && canOverlap(last, request));
        blockedCount += request.started ? 0 : 1;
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
            if (hasLargeTable && lastRequests.isEmpty()) {
                lastRequests = new LongObjectHashMap<>();
                hasLargeTable = false;
            }
            if (!heldRequests.isEmpty()) {
                releaseHeldRequests(unblocked);
            }
        }
    }

    private void releaseHeldRequests(Collection<PendingRequest> unblocked) {
        while (!heldRequests.isEmpty() && canLink(heldRequests.element())) {
            PendingRequest request = heldRequests.remove();
            if (linkRequest(request)) {
                unblocked.add(request);
            }
        }
    }

    /** Marks the requests behind {@code write}, and those added until it is decided, so that they do not overtake it. */
    void markUnknownOutcome(PendingWrite write) {
        if (write.decision != null) {
            undecidedWrites.putLast(
                    undecidedWrites.size() < MAX_UNDECIDED_NAMESPACES
                            ? write.namespaceHash
                            : ReadSubmission.ALL_NAMESPACES,
                    write.decision);
        }
        for (PendingRequest held : heldRequests) {
            held.followsUnknownOutcome |= held.kind.hasPrefix() || held.namespaceHash == write.namespaceHash;
        }
        for (PendingRequest later = write.successor; later != null; later = later.successor) {
            later.followsUnknownOutcome = true;
        }
    }

    private void startRun(PendingRequest first, Collection<PendingRequest> unblocked) {
        PendingRequest request = first;
        do {
            request.started = true;
            blockedCount--;
            unblocked.add(request);
            request = request.successor;
        } while (request != null && canOverlap(first, request));
    }

    /** The replica does not keep the order of forwarded writes, so they run one at a time. */
    private static boolean canOverlap(PendingRequest earlier, PendingRequest later) {
        return earlier.kind.isWrite()
                ? later.kind.isWrite() && !earlier.format.isForwardable() && !later.format.isForwardable()
                : !later.kind.isWrite();
    }
}
