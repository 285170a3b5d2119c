package io.relaymem.bench.relaymem;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Creates requests of one kind and size over a fixed set of memories. */
final class OperationRequests {
    static final int MEMORY_COUNT = 5_000;

    private static final int NAMESPACE_COUNT = 20;

    /** In the order of measurement, which deletes last. */
    enum Kind {
        REMEMBER,
        UPDATE,
        BATCH,
        GET,
        LIST,
        SEARCH,
        FORGET,
        FORGET_ALL
    }

    private final SplittableRandom random = new SplittableRandom();
    private final boolean large;
    private final byte[] text;
    private final byte @Nullable [] metadata;
    private final List<byte[]> tags;

    OperationRequests(boolean large) {
        this.large = large;
        text = "café \"au\" lait ".repeat(large ? 512 : 4).getBytes(UTF_8);
        metadata = large ? ("{\"values\":[" + "1234567,".repeat(127) + "0]}").getBytes(UTF_8) : null;
        tags = IntStream.range(0, large ? 32 : 1)
                .mapToObj(OperationRequests::createName)
                .toList();
    }

    Request createRequest(Kind kind, long number) {
        byte[] namespace = createName(number % NAMESPACE_COUNT);
        long key = number / NAMESPACE_COUNT;
        int resultCount = large ? 50 : 5;
        return switch (kind) {
            case REMEMBER -> createWrite(namespace, List.of(createRemember(key)));
            case UPDATE ->
                createWrite(
                        namespace,
                        List.of(new Operation.Update(
                                createId(key), text, null, null, null, Operation.NO_TTL, Operation.ANY_VERSION)));
            case BATCH ->
                createWrite(
                        namespace,
                        LongStream.range(key, key + 10)
                                .mapToObj(this::createRemember)
                                .toList());
            case GET -> new RecallRequest.Get(namespace, createId(key), RecallRequest.LINEARIZABLE, large);
            case LIST ->
                new RecallRequest.ListByTags(
                        namespace, tags.subList(0, 1), resultCount, null, RecallRequest.LINEARIZABLE, large);
            case SEARCH ->
                new RecallRequest.Search(
                        namespace,
                        createVector(),
                        resultCount,
                        List.of(),
                        Double.NEGATIVE_INFINITY,
                        RecallRequest.LINEARIZABLE,
                        large);
            // Every second request is a remember, so that each deletion has something to delete.
            case FORGET ->
                createWrite(
                        namespace,
                        List.of(
                                key % 2 == 0
                                        ? createRemember(key)
                                        : new Operation.Forget(createId(key - 1), Operation.ANY_VERSION)));
            case FORGET_ALL ->
                createWrite(namespace, List.of(key % 2 == 0 ? createRemember(key) : new Operation.ForgetAll()));
        };
    }

    private Operation createRemember(long key) {
        return new Operation.Remember(
                createId(key), text, tags, createVector(), metadata, Operation.NO_TTL, Operation.ANY_VERSION);
    }

    private float[] createVector() {
        float[] vector = new float[Limits.DEFAULT_DIMENSION];
        for (int index = 0; index < vector.length; index++) {
            vector[index] = random.nextFloat(-1, 1);
        }
        return vector;
    }

    private static Request createWrite(byte[] namespace, List<Operation> operations) {
        return new WriteRequest(namespace, RequestIds.generateIdBytes(), operations);
    }

    private static byte[] createId(long key) {
        return createName(key % (MEMORY_COUNT / NAMESPACE_COUNT));
    }

    private static byte[] createName(long number) {
        return ("n" + number).getBytes(UTF_8);
    }
}
