package io.relaymem.simulator.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;

/** Creates simple requests from text. */
public final class Requests {
    private static final int UUID_LENGTH = 36;

    private Requests() {}

    public static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }

    public static WriteRequest createWrite(String namespace, String requestId, Operation... operations) {
        return new WriteRequest(toBytes(namespace), toBytes(requestId), List.of(operations));
    }

    /** Returns the second of a request id that is a UUID. The simulated clients create no other version than 7. */
    public static OptionalLong parseUuid7Second(WriteRequest request) {
        if (request.requestId().length != UUID_LENGTH) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(
                (UUID.fromString(Memory.toText(request.requestId())).getMostSignificantBits() >>> 16) / 1000);
    }

    public static Operation createRemember(String id, String text, long ttlMs) {
        return new Operation.Remember(toBytes(id), toBytes(text), List.of(), null, null, ttlMs, Operation.ANY_VERSION);
    }

    /** Returns a recall of the whole namespace. */
    public static RecallRequest createList(String namespace, long minIndex) {
        return new RecallRequest.ListByTags(
                toBytes(namespace), List.of(), Limits.MAX_RESULT_COUNT, null, minIndex, true);
    }

    /** Returns a listing of all namespaces. */
    public static RecallRequest createNamespaceListing(long minIndex) {
        return new RecallRequest.ListNamespaces(new byte[0], Limits.MAX_RESULT_COUNT, null, minIndex);
    }
}
