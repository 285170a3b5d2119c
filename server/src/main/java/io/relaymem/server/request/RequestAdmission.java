package io.relaymem.server.request;

import io.relaymem.api.NamespaceHash;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestKind;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts the unfinished requests of one loop, and decides whether to accept another. */
final class RequestAdmission {
    private static final long BACKLOG_REFUSAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The node's total lags by less than this for each loop, which spares most requests an atomic instruction. */
    private static final long MAX_UNPUBLISHED_BYTES = 128 << 10;

    private final ClientBudget budget;
    private final AdmissionController writeController;
    private final AdmissionController recallController;
    private final long maxInFlightBytes;
    private long inFlightBytes;
    private long publishedBytes;
    private int activeConnectionCount;

    RequestAdmission(ClientBudget budget, long nowNanos) {
        this.budget = budget;
        maxInFlightBytes = budget.getMaxRequestBytes();
        writeController = new AdmissionController(nowNanos);
        recallController = new AdmissionController(nowNanos);
    }

    @Nullable
    RequestException findRefusal(ClientSession session, RequestKind kind, byte[] namespace, long nowNanos) {
        if (nowNanos - session.refuseUntilNanos < 0) {
            return PreallocatedErrors.OVERLOADED;
        }
        // The last quarter of the memory is reserved for connections that have nothing in flight.
        if (computeNodeBytes() >= (session.inFlightCount == 0 ? maxInFlightBytes : maxInFlightBytes / 4 * 3)) {
            return PreallocatedErrors.OVERLOADED;
        }
        AdmissionController controller = getController(kind);
        boolean admitted = !controller.isOverLimit(nowNanos)
                || controller.admitRequest(
                        NamespaceHash.computeHash(namespace), session.inFlightCount, activeConnectionCount, nowNanos);
        return admitted ? null : PreallocatedErrors.OVERLOADED;
    }

    /** Returns whether half of the memory is in use, and {@code session} has at least an equal share of its loop's part of that half. */
    boolean exceedsMemoryShare(ClientSession session) {
        long nodeBytes = computeNodeBytes();
        return nodeBytes >= maxInFlightBytes / 2
                && session.inFlightBytes * activeConnectionCount >= maxInFlightBytes / 2 * inFlightBytes / nodeBytes;
    }

    boolean isEmpty() {
        return inFlightBytes == 0 && !hasOpenRequests() && writeController.isEmpty() && recallController.isEmpty();
    }

    boolean hasOpenRequests() {
        return activeConnectionCount > 0;
    }

    void addRequest(PendingRequest request) {
        getController(request.kind).addRequest(request.namespaceHash);
        addBytes(request.heapBytes);
        request.session.inFlightBytes += request.heapBytes;
        if (request.session.inFlightCount++ == 0) {
            activeConnectionCount++;
        }
    }

    void removeRequest(PendingRequest request) {
        getController(request.kind).removeRequest(request.namespaceHash);
        addBytes(-request.heapBytes);
        request.session.inFlightBytes -= request.heapBytes;
        if (--request.session.inFlightCount == 0) {
            activeConnectionCount--;
        }
    }

    void recordDelay(RequestKind kind, long delayNanos, long nowNanos) {
        getController(kind).recordDelay(delayNanos, nowNanos);
    }

    void recordUnknownOutcome(PendingWrite write, long nowNanos) {
        writeController.recordTimeout(nowNanos - write.queuedNanos, nowNanos);
    }

    /**
     * Records that the replica refused {@code request}. If its connection is not being read, the requests in the socket
     * have waited as long, so they are refused at once instead of getting a new deadline each. They do not get
     * this request's error, which the node's view may contradict by then.
     */
    void recordReplicaRefusal(PendingRequest request, long nowNanos) {
        if (request.session.transport.isInputPaused()
                && nowNanos - request.receivedNanos >= RequestTimeout.BACKLOG_TIMEOUT_NANOS) {
            request.session.refuseUntilNanos = nowNanos + BACKLOG_REFUSAL_NANOS;
        }
    }

    private void addBytes(long byteCount) {
        inFlightBytes += byteCount;
        long unpublishedBytes = inFlightBytes - publishedBytes;
        if (Math.abs(unpublishedBytes) >= MAX_UNPUBLISHED_BYTES) {
            budget.addRequestBytes(unpublishedBytes);
            publishedBytes = inFlightBytes;
        }
    }

    private long computeNodeBytes() {
        return budget.getRequestBytes() + inFlightBytes - publishedBytes;
    }

    private AdmissionController getController(RequestKind kind) {
        return kind.isWrite() ? writeController : recallController;
    }
}
