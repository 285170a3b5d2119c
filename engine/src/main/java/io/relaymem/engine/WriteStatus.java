package io.relaymem.engine;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Uuid7;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The outcome of applying a write. The codes are stored and sent to peers. Only the first three are remembered. */
public enum WriteStatus {
    OK,
    NOT_FOUND,
    VERSION_MISMATCH,
    REQUEST_ID_CONFLICT,
    REQUEST_ID_EXPIRED,
    REQUEST_ID_IN_FUTURE,
    MEMORY_FULL,
    OVERLOADED,
    INVALID_COMMAND,
    /** From cluster version 2. */
    METADATA_TOO_LARGE,
    /** From cluster version 2, like the next. The count is the length of the quota's prefix. */
    QUOTA_EXCEEDED,
    TOTAL_QUOTA_EXCEEDED,
    /** From cluster version 2. The cluster does not own the slot at this index. */
    WRONG_CLUSTER,
    /** From cluster version 2. */
    FINGERPRINTS_FULL;

    /** A correct cluster clock evicts no UUIDv7 that is younger. */
    private static final int MIN_EVICTED_AGE_SECONDS = 300;

    private static final List<WriteStatus> VALUES = List.of(values());

    public static WriteStatus fromCode(int code) {
        return VALUES.get(code);
    }

    /** Returns whether the request id table keeps a result with this status. */
    public boolean isStored() {
        return this == OK || this == NOT_FOUND || this == VERSION_MISMATCH;
    }

    public int getCode() {
        return ordinal();
    }

    /** Returns the client's error for a failed {@code request}. {@code count} is that of its {@link ApplyResult}. */
    public RequestException toException(WriteRequest request, int count) {
        if ((this == NOT_FOUND || this == VERSION_MISMATCH) && !canOperationFail(request, count)) {
            // The stored result belongs to other contents with the same hash.
            return REQUEST_ID_CONFLICT.toException(request, 0);
        }
        String requestId = "request_id " + quoteText(request.requestId());
        return switch (this) {
            case OK -> throw new IllegalStateException("status OK is not an error");
            case NOT_FOUND -> new RequestException(ErrorCode.NOT_FOUND, describeFailedOperation(request, count));
            case VERSION_MISMATCH ->
                new RequestException(ErrorCode.VERSION_MISMATCH, describeFailedOperation(request, count));
            case REQUEST_ID_CONFLICT ->
                new RequestException(
                        ErrorCode.REQUEST_ID_CONFLICT, requestId + " was already used for a write with other contents");
            case REQUEST_ID_EXPIRED ->
                new RequestException(ErrorCode.REQUEST_ID_EXPIRED, requestId + describeExpiredId(request, count));
            case REQUEST_ID_IN_FUTURE ->
                new RequestException(
                        ErrorCode.INVALID_ARGUMENT,
                        requestId + " is a UUIDv7 more than 5 minutes in the future; check the client's clock");
            case MEMORY_FULL ->
                new RequestException(
                        ErrorCode.MEMORY_FULL,
                        "the write would exceed max-memory; forget memories or raise the limit"
                                + (Uuid7.parseTimeMs(request.requestId()) == Command.NO_REQUEST_TIME
                                        ? ". " + requestId
                                                + " is not a UUIDv7, so at cluster version 1 the fingerprints of such ids count too;"
                                                + " if request_ids.fingerprint_bytes in the status is large, send UUIDv7 ids"
                                        : ""));
            case FINGERPRINTS_FULL ->
                new RequestException(
                        ErrorCode.MEMORY_FULL,
                        requestId + " is not a UUIDv7, and the fingerprints of such ids have reached max-fingerprints;"
                                + " send UUIDv7 ids, raise that limit, or set a fingerprint retention");
            case QUOTA_EXCEEDED, TOTAL_QUOTA_EXCEEDED ->
                new RequestException(
                        ErrorCode.QUOTA_EXCEEDED,
                        "the write to namespace %s would exceed the %s of the quota for prefix %s; forget memories or raise the quota"
                                .formatted(
                                        quoteText(request.namespace()),
                                        this == QUOTA_EXCEEDED ? "max_bytes" : "max_total_bytes",
                                        quoteText(Arrays.copyOf(request.namespace(), count))));
            case OVERLOADED ->
                new RequestException(
                        ErrorCode.OVERLOADED,
                        "the request id table is full until its oldest entries pass their retention");
            case METADATA_TOO_LARGE ->
                RequestErrors.createTooLarge(
                        describePosition(request, count) + "the metadata after metadata_patch",
                        Limits.MAX_METADATA_BYTES,
                        "bytes");
            case WRONG_CLUSTER ->
                new RequestException(ErrorCode.WRONG_CLUSTER, "this cluster does not own the namespace's slot");
            case INVALID_COMMAND ->
                new RequestException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the write cannot be decoded; check that all nodes have the same version and dimension");
        };
    }

    private static String describeExpiredId(WriteRequest request, int ageSeconds) {
        if (Uuid7.parseTimeMs(request.requestId()) == Command.NO_REQUEST_TIME) {
            return " was used by an earlier write whose result is no longer kept; this attempt was not applied";
        }
        String cause = ageSeconds >= MIN_EVICTED_AGE_SECONDS
                ? "the client's clock is " + ageSeconds + " s behind the cluster's; correct the clock"
                : "that time was used while the cluster's clocks were ahead; send an id of another form, such as a UUIDv4";
        return " is a UUIDv7 of a time whose results are no longer kept; this attempt was not applied. If the id is new, "
                + cause;
    }

    private static boolean canOperationFail(WriteRequest request, int operationIndex) {
        return operationIndex < request.operations().size()
                && !(request.operations().get(operationIndex) instanceof Operation.ForgetAll)
                && !(request.operations().get(operationIndex) instanceof Operation.ForgetMatching);
    }

    private static String describePosition(WriteRequest request, int operationIndex) {
        return request.operations().size() > 1 ? "operations[" + operationIndex + "]: " : "";
    }

    private String describeFailedOperation(WriteRequest request, int operationIndex) {
        return describePosition(request, operationIndex)
                + switch (request.operations().get(operationIndex)) {
                    case Operation.Remember remember -> describeCondition(remember.id(), remember.ifVersion());
                    case Operation.Update update -> describeCondition(update.id(), update.ifVersion());
                    case Operation.Refresh refresh -> describeCondition(refresh.id(), refresh.ifVersion());
                    case Operation.Forget forget -> describeCondition(forget.id(), forget.ifVersion());
                    case Operation.ForgetAll _, Operation.ForgetMatching _ ->
                        throw new IllegalArgumentException("forget-all cannot fail with " + this);
                };
    }

    private String describeCondition(byte[] id, long ifVersion) {
        return "id " + quoteText(id)
                + (this == NOT_FOUND ? " does not exist" : " does not match if_version " + ifVersion);
    }

    private static String quoteText(byte[] text) {
        return "'" + new String(text, StandardCharsets.UTF_8).replaceAll("\\p{Cntrl}", "?") + "'";
    }
}
