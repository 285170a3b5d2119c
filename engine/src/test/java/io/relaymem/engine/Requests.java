package io.relaymem.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.util.Arrays;
import java.util.List;

/** Short constructors of requests. */
final class Requests {
    private Requests() {}

    static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }

    static String toText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    static List<byte[]> toTags(String... tags) {
        return Arrays.stream(tags).map(Requests::toBytes).toList();
    }

    static WriteRequest createWrite(String namespace, String requestId, Operation... operations) {
        return new WriteRequest(toBytes(namespace), toBytes(requestId), List.of(operations));
    }

    static Operation createRemember(String id, String text, float[] vector, String... tags) {
        return new Operation.Remember(
                toBytes(id), toBytes(text), toTags(tags), vector, null, Operation.NO_TTL, Operation.ANY_VERSION);
    }

    static Operation createForget(String id) {
        return new Operation.Forget(toBytes(id), Operation.ANY_VERSION);
    }

    static RecallRequest createGet(String namespace, String id) {
        return new RecallRequest.Get(toBytes(namespace), toBytes(id), RecallRequest.LINEARIZABLE, true);
    }

    static RecallRequest createList(String namespace, int limit, byte[] cursor, String... tags) {
        return new RecallRequest.ListByTags(
                toBytes(namespace), toTags(tags), limit, cursor, RecallRequest.LINEARIZABLE, true);
    }

    static RecallRequest createSearch(String namespace, float[] vector, int k, String... tags) {
        return new RecallRequest.Search(
                toBytes(namespace),
                vector,
                k,
                toTags(tags),
                Double.NEGATIVE_INFINITY,
                RecallRequest.LINEARIZABLE,
                true);
    }
}
