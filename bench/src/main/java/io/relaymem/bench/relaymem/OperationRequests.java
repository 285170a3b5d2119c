package io.relaymem.bench.relaymem;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Creates requests of one kind and size over a fixed set of memories. */
final class OperationRequests {
    static final int MEMORY_COUNT = 5_000;

    /** Holds the large memories at the largest dimension. */
    static final long MAX_DATA_BYTES = 400L << 20;

    /** Matches every memory, by the last key of its metadata. */
    private static final Filter FILTER =
            JsonRequestParser.parseFilter("{\"metadata\":{\"rank\":{\"gte\":1}}}".getBytes(UTF_8));

    /** The sizes of memories and results; see docs/internals/benchmarking.md. */
    enum InputSize {
        SMALL,
        LARGE
    }

    private static final int NAMESPACE_COUNT = 20;

    /** In the order of measurement, which deletes last. */
    enum Kind {
        REMEMBER,
        UPDATE,
        BATCH,
        GET,
        LIST,
        SEARCH,
        COUNT,
        FILTERED_LIST,
        FILTERED_SEARCH,
        FILTERED_COUNT,
        NAMESPACES,
        FORGET,
        FILTERED_FORGET,
        FORGET_ALL
    }

    private final SplittableRandom random = new SplittableRandom();
    private final boolean large;
    private final int dimension;
    private final byte[] text;
    private final byte[] metadata;
    private final List<byte[]> tags;

    OperationRequests(InputSize inputSize, int dimension) {
        large = inputSize == InputSize.LARGE;
        this.dimension = dimension;
        text = "café \"au\" lait ".repeat(large ? 512 : 4).getBytes(UTF_8);
        metadata = ("{\"values\":[" + "1234567,".repeat(large ? 125 : 0) + "0],\"rank\":1}").getBytes(UTF_8);
        tags = IntStream.range(0, large ? 32 : 1)
                .mapToObj(OperationRequests::createName)
                .toList();
    }

    Request createRequest(Kind kind, long number) {
        byte[] namespace = createName(number % NAMESPACE_COUNT);
        long key = number / NAMESPACE_COUNT;
        int resultCount = large ? 50 : 5;
        Filter filter = kind == Kind.FILTERED_LIST || kind == Kind.FILTERED_SEARCH || kind == Kind.FILTERED_COUNT
                ? FILTER
                : null;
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
            case LIST, FILTERED_LIST ->
                new RecallRequest.ListByTags(
                        namespace, tags.subList(0, 1), filter, resultCount, null, RecallRequest.LINEARIZABLE, large);
            case SEARCH, FILTERED_SEARCH ->
                new RecallRequest.Search(
                        namespace,
                        createVector(),
                        resultCount,
                        List.of(),
                        filter,
                        Double.NEGATIVE_INFINITY,
                        RecallRequest.LINEARIZABLE,
                        large);
            case COUNT, FILTERED_COUNT ->
                new RecallRequest.Count(namespace, List.of(), filter, RecallRequest.LINEARIZABLE);
            case NAMESPACES ->
                new RecallRequest.ListNamespaces(new byte[0], resultCount, null, RecallRequest.LINEARIZABLE);
            // Every second request is a remember, so that each deletion has something to delete.
            case FORGET ->
                createWrite(
                        namespace,
                        List.of(
                                key % 2 == 0
                                        ? createRemember(key)
                                        : new Operation.Forget(createId(key - 1), Operation.ANY_VERSION)));
            case FILTERED_FORGET ->
                createWrite(
                        namespace, List.of(key % 2 == 0 ? createRemember(key) : new Operation.ForgetMatching(FILTER)));
            case FORGET_ALL ->
                createWrite(namespace, List.of(key % 2 == 0 ? createRemember(key) : new Operation.ForgetAll()));
        };
    }

    private Operation createRemember(long key) {
        return new Operation.Remember(
                createId(key), text, tags, createVector(), metadata, Operation.NO_TTL, Operation.ANY_VERSION);
    }

    private float[] createVector() {
        float[] vector = new float[dimension];
        // The length is about 1, as that of an embedding, which decides the length of the components in JSON.
        double bound = Math.sqrt(3.0 / dimension);
        for (int index = 0; index < vector.length; index++) {
            vector[index] = (float) random.nextDouble(-bound, bound);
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
