package io.relaymem.server.request;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.consensus.request.Refusal;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** The errors with fixed messages. They are preallocated, so that refusing is much cheaper than serving. */
@SuppressWarnings("StaticAssignmentOfThrowable") // A RequestException is immutable and has no stack trace.
public final class PreallocatedErrors {
    public static final RequestException LOADING =
            new RequestException(ErrorCode.RECOVERING, "this node is loading its data; use another node");

    public static final RequestException OVERLOADED =
            new RequestException(ErrorCode.OVERLOADED, "this node has too many requests queued");
    static final RequestException NO_REPLY_MEMORY = new RequestException(
            ErrorCode.OVERLOADED,
            "this node lacks the buffer space or the time for a reply of this size; lower limit or k, or retry");
    static final RequestException REPLY_TOO_LARGE = new RequestException(
            ErrorCode.TOO_LARGE,
            "the reply exceeds the limit of " + BoundedRecall.MAX_REPLY_BYTES
                    + " bytes; lower limit or k, or use RESP");
    static final RequestException SCAN_TIMEOUT =
            new RequestException(ErrorCode.OVERLOADED, "the scan did not finish within the request's timeout");
    static final RequestException SCAN_TOO_LATE = new RequestException(
            ErrorCode.OVERLOADED, "the scan waited too long for a worker to finish within the request's timeout");
    static final RequestException CANCELLED =
            new RequestException(ErrorCode.OVERLOADED, "the recall was cancelled by CLIENT CANCEL");
    static final RequestException PREDECESSOR_UNDECIDED = new RequestException(
            ErrorCode.NO_QUORUM, "not executed, because an earlier request on this connection timed out");

    private static final Map<Refusal, RequestException> BY_REFUSAL = new EnumMap<>(Refusal.class);

    static {
        for (Refusal refusal : Refusal.values()) {
            BY_REFUSAL.put(refusal, createError(refusal, describeRefusal(refusal)));
        }
    }

    private PreallocatedErrors() {}

    public static RequestException getError(Refusal refusal) {
        return Objects.requireNonNull(BY_REFUSAL.get(refusal));
    }

    /** Returns the error of an operator's command, which has its own {@code reason}. */
    public static RequestException createError(Refusal refusal, String reason) {
        return new RequestException(ErrorCode.valueOf(refusal.name()), reason);
    }

    private static String describeRefusal(Refusal refusal) {
        return switch (refusal) {
            case NO_LEADER -> "no node accepts writes at the moment; the request was not applied";
            case NO_QUORUM -> "this node cannot reach a quorum; the request was not applied";
            case RECOVERING -> "this node is catching up after a restart, or is quarantined; use another node";
            case REPLICA_BEHIND -> "this node has not yet applied the index that the recall needs";
            case INDEX_LOST ->
                "min_index or cursor names an index that was lost when this cluster was restored from a backup; repeat the recall without it";
            case OVERLOADED -> "the replica has too many requests queued";
            case OUTCOME_UNKNOWN -> "the write may still commit; retry with the same request_id";
        };
    }
}
