package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;

import io.relaymem.api.Limits;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.engine.store.EngineState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws requests over few namespaces, ids and tags, so that operations often meet existing memories. */
final class RequestGenerator {
    private static final List<String> WORDS = List.of("the", "tea", "What", "is", "Teas", "-", "café", "花生过敏");

    private final RandomGenerator random;
    private final int dimension;
    private final int namespaceCount;
    private final int idCount;
    private final List<WriteRequest> history = new ArrayList<>();
    private float[] previousVector;
    private boolean isMassExpiryEnabled;
    private boolean areWordsEnabled;
    private boolean areRefreshesEnabled;
    private List<String> namespacesOfOnePartition;

    RequestGenerator(RandomGenerator random, int dimension, int namespaceCount, int idCount) {
        this.random = random;
        this.dimension = dimension;
        this.namespaceCount = namespaceCount;
        this.idCount = idCount;
    }

    /** Gives nearly every memory a time to live, and puts the namespaces in three hash slots. */
    void enableMassExpiry() {
        isMassExpiryEnabled = true;
    }

    /** Makes the texts of words, and most recalls keyword or hybrid searches. */
    void enableWords() {
        areWordsEnabled = true;
    }

    /** Makes half of the small writes' operations refreshes. */
    void enableRefreshes() {
        areRefreshesEnabled = true;
    }

    void useOnePartition() {
        namespacesOfOnePartition = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "n" + number)
                .filter(name -> EngineState.computePartition(toBytes(name)) == 0)
                .limit(namespaceCount)
                .toList();
    }

    /** Returns a new write, a retry, or a write that reuses a request id. */
    WriteRequest nextWrite(Map<String, Map<String, StoredMemory>> namespaces) {
        if (!history.isEmpty() && random.nextInt(15) == 0) {
            WriteRequest earlier = history.get(random.nextInt(history.size()));
            Operation other = Requests.createForget("conflict-" + random.nextLong());
            return random.nextBoolean()
                    ? earlier
                    : new WriteRequest(earlier.namespace(), earlier.requestId(), List.of(other));
        }
        String namespace = nextNamespace();
        history.add(new WriteRequest(
                toBytes(namespace),
                toBytes("r" + history.size()),
                nextOperations(namespaces.getOrDefault(namespace, Map.of()))));
        return history.getLast();
    }

    RecallRequest nextRecall() {
        byte[] namespace = toBytes(nextNamespace());
        int count = random.nextInt(8) == 0 ? Limits.MAX_RESULT_COUNT : random.nextInt(1, 20);
        double minScore = random.nextInt(4) == 0 ? random.nextDouble(-1, 1) : Double.NEGATIVE_INFINITY;
        if (areWordsEnabled && random.nextInt(8) > 0) {
            return new RecallRequest.Search(
                    namespace,
                    nextWords(random.nextInt(1, 6)),
                    random.nextBoolean() ? nextVector() : new float[0],
                    count,
                    nextTags(1),
                    nextFilter(),
                    minScore / 2,
                    RecallRequest.LINEARIZABLE,
                    true);
        }
        return switch (random.nextInt(7)) {
            case 0 -> new RecallRequest.Get(namespace, toBytes(nextId()), RecallRequest.LINEARIZABLE, true);
            case 1, 2 ->
                new RecallRequest.ListByTags(
                        namespace, nextTags(2), nextFilter(), count, null, RecallRequest.LINEARIZABLE, true);
            case 3 -> new RecallRequest.Count(namespace, nextTags(1), nextFilter(), RecallRequest.LINEARIZABLE);
            case 4 -> nextNamespaceListing();
            default ->
                new RecallRequest.Search(
                        namespace,
                        nextVector(),
                        count,
                        nextTags(1),
                        nextFilter(),
                        minScore,
                        RecallRequest.LINEARIZABLE,
                        true);
        };
    }

    RecallRequest.ListNamespaces nextNamespaceListing() {
        return new RecallRequest.ListNamespaces(
                toBytes(nextNamespace().substring(0, random.nextInt(3))),
                1 << random.nextInt(10),
                random.nextBoolean() ? null : toBytes(nextNamespace()),
                RecallRequest.LINEARIZABLE);
    }

    /** Returns null half of the time. */
    Filter nextFilter() {
        return random.nextBoolean() ? null : new FilterGenerator(random).nextFilter();
    }

    String nextNamespace() {
        int number = random.nextInt(namespaceCount);
        if (namespacesOfOnePartition != null) {
            return namespacesOfOnePartition.get(number);
        }
        return "n" + number + (isMassExpiryEnabled ? "{" + number % 3 + "}" : "");
    }

    /** Returns an independent vector, a duplicate or a near-duplicate. */
    float[] nextVector() {
        double noise = previousVector == null || random.nextBoolean() ? 1 : random.nextInt(2) * 0.01;
        float[] vector = noise == 1 ? new float[dimension] : previousVector.clone();
        for (int i = 0; i < dimension; i++) {
            vector[i] += (float) (noise * random.nextGaussian());
        }
        previousVector = vector;
        return vector;
    }

    private List<Operation> nextOperations(Map<String, StoredMemory> memories) {
        if (random.nextInt(100 + idCount / 4) == 0) {
            return List.of(new Operation.ForgetAll());
        }
        if (random.nextInt(30 + idCount / 10) == 0) {
            return List.of(new Operation.ForgetMatching(new FilterGenerator(random).nextFilter()));
        }
        if (random.nextInt(10) == 0) {
            int forgetPercent = random.nextInt(4) == 0 ? 90 : 5;
            return IntStream.rangeClosed(0, random.nextInt(Math.min(idCount, Limits.MAX_BATCH_OPERATIONS)))
                    .mapToObj(_ -> random.nextInt(100) < forgetPercent
                            ? Requests.createForget(nextId())
                            : nextRemember(nextId(), Operation.ANY_VERSION))
                    .toList();
        }
        String repeatedId = nextId();
        return IntStream.range(0, random.nextInt(4) == 0 ? 3 : 1)
                .mapToObj(_ -> nextOperation(random.nextBoolean() ? repeatedId : nextId(), memories))
                .toList();
    }

    private Operation nextOperation(String id, Map<String, StoredMemory> memories) {
        long ifVersion = switch (random.nextInt(12)) {
            case 0 -> 0;
            case 1, 2 -> memories.containsKey(id) ? memories.get(id).version() : 1;
            default -> Operation.ANY_VERSION;
        };
        if (areRefreshesEnabled && random.nextBoolean()) {
            return new Operation.Refresh(toBytes(id), random.nextInt(1, 2000), ifVersion);
        }
        return switch (random.nextInt(4)) {
            case 0 -> new Operation.Forget(toBytes(id), ifVersion);
            case 1 -> nextUpdate(id, ifVersion);
            default -> nextRemember(id, ifVersion);
        };
    }

    private Operation nextUpdate(String id, long ifVersion) {
        byte[] metadata = nextMetadata();
        return new Operation.Update(
                toBytes(id),
                omitRandomly(nextText()),
                omitRandomly(nextTags(3)),
                omitRandomly(nextVector()),
                metadata,
                nextTtlMs(),
                ifVersion,
                MemoryTimes.NONE,
                metadata != null && random.nextBoolean());
    }

    private Operation nextRemember(String id, long ifVersion) {
        List<byte[]> tags = nextTags(random.nextInt(20) == 0 ? Limits.MAX_TAG_COUNT : 3);
        long ttlMs = nextTtlMs();
        MemoryTimes times = new MemoryTimes(
                nextTimeMs(), nextTimeMs(), ttlMs == Operation.NO_TTL ? nextTimeMs() : MemoryTimes.NOT_GIVEN);
        return new Operation.Remember(
                toBytes(id), nextText(), tags, omitRandomly(nextVector()), nextMetadata(), ttlMs, ifVersion, times);
    }

    private long nextTimeMs() {
        return random.nextInt(10) == 0 ? EngineDriver.START_MS + 5L * random.nextInt(1000) : MemoryTimes.NOT_GIVEN;
    }

    private String nextId() {
        int number = random.nextInt(idCount);
        return (number % 5 == 0 ? "é" : "m") + number;
    }

    /** Low word numbers are common, and high ones rare. */
    private byte[] nextWords(int count) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < count; i++) {
            int number = random.nextInt(1 << random.nextInt(12));
            text.append(number < WORDS.size() ? WORDS.get(number) : (number % 8 == 0 ? "ORD-" : "") + number);
            text.append(random.nextInt(9) == 0 ? ",\n" : " ");
        }
        return toBytes(text.toString());
    }

    private byte[] nextText() {
        if (areWordsEnabled) {
            return nextWords(random.nextInt(random.nextInt(30) == 0 ? 300 : 12));
        }
        return toBytes(
                Integer.toString(random.nextInt(1000)).repeat(random.nextInt(random.nextInt(30) == 0 ? 700 : 12)));
    }

    /** Low tag numbers are common, and high ones rare. */
    private List<byte[]> nextTags(int maxCount) {
        return IntStream.range(0, random.nextInt(maxCount + 1))
                .mapToObj(_ -> toBytes("t" + random.nextInt(1 << random.nextInt(8))))
                .toList();
    }

    private byte[] nextMetadata() {
        return omitRandomly(toBytes(new FilterGenerator(random).nextMetadata()));
    }

    private long nextTtlMs() {
        if (isMassExpiryEnabled) {
            return random.nextInt(3 * idCount) == 0 ? Operation.NO_TTL : random.nextInt(1, 400);
        }
        return random.nextInt(4) == 0 ? random.nextInt(1, 5) * 200L : Operation.NO_TTL;
    }

    private <T> T omitRandomly(T value) {
        return random.nextInt(5) == 0 ? null : value;
    }
}
