package io.relaymem.verification.workload;

import io.relaymem.api.RequestIds;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.Filter;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.WriteCall;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws calls from a seed. A few namespaces and ids get most of them, so that requests conflict. Single-threaded. */
final class CallGenerator {
    /** Ties are ordered by UTF-8 bytes; the non-ASCII ids sort differently as signed bytes or as UTF-16. */
    private static final List<String> IDS = Stream.concat(
                    Stream.of("m", "é", "～", "😀"), IntStream.range(0, 20).mapToObj(number -> "m" + number))
            .toList();

    /** A share of the vectors comes from this many seeds, so that searches have exact ties. */
    private static final int SHARED_VECTOR_COUNT = 3;

    private final SplittableRandom random;
    private final double writeFraction;
    private final boolean hasKeywordSearches;
    private final String namespacePrefix = "n" + Long.toString(HistoryClock.getMicros(), Character.MAX_RADIX) + "-";
    private final String reservedNamespace = namespacePrefix + "reserved";
    private final ActiveNamespace[] namespaces;
    private int namespaceCount;

    CallGenerator(WorkloadOptions options) {
        random = new SplittableRandom(options.seed());
        writeFraction = options.writeFraction();
        hasKeywordSearches = options.hasKeywordSearches();
        namespaces = new ActiveNamespace[options.getActiveNamespaceCount()];
        Arrays.setAll(namespaces, _ -> createNamespace());
    }

    /** Returns the name of every namespace used so far. */
    List<String> getNamespaceNames() {
        return Stream.concat(
                        IntStream.range(0, namespaceCount).mapToObj(number -> namespacePrefix + number),
                        Stream.of(reservedNamespace))
                .toList();
    }

    String getReservedNamespace() {
        return reservedNamespace;
    }

    ActiveNamespace drawNamespace() {
        int index = drawSkewedIndex(namespaces.length);
        if (!namespaces[index].tryAddBurst()) {
            namespaces[index] = createNamespace();
        }
        return namespaces[index];
    }

    /** Draws a call; {@code highestIndex} is the highest acknowledged index, which recalls use as {@code min_index}. */
    Call drawCall(ActiveNamespace namespace, long highestIndex) {
        if (drawBoolean(writeFraction)) {
            return new WriteCall(namespace.getName(), RequestIds.generateId(), drawMutations(namespace));
        }
        // An index that is not committed yet forces even the leader to wait or refuse.
        long minIndex = drawBoolean(0.2) ? highestIndex + (drawBoolean(0.05) ? 2 : 0) : 0;
        if (drawBoolean(0.01)) {
            String prefix = namespacePrefix + (drawBoolean(0.5) ? "" : random.nextInt(10));
            return new RecallCall(prefix, new Query.Namespaces(random.nextInt(1, 20), null), minIndex, false);
        }
        Query query = drawQuery(namespace);
        return new RecallCall(
                namespace.getName(), query, minIndex, !(query instanceof Query.Count) && drawBoolean(0.25));
    }

    /** Returns a write with the request id of {@code original} and other contents. */
    static WriteCall createConflict(WriteCall original) {
        Mutation mutation = new Mutation(Mutation.Kind.REMEMBER, "conflict", 1, 0, 0, 0, 0, null);
        return new WriteCall(original.namespace(), original.requestId(), List.of(mutation));
    }

    private ActiveNamespace createNamespace() {
        return new ActiveNamespace(namespacePrefix + namespaceCount++);
    }

    private List<Mutation> drawMutations(ActiveNamespace namespace) {
        if (drawBoolean(0.01)) {
            return List.of(Mutation.createForgetAll());
        }
        if (drawBoolean(0.02)) {
            return List.of(drawForgetMatching(namespace));
        }
        if (drawBoolean(0.85)) {
            return List.of(drawMutation(namespace, drawId()));
        }
        return Stream.generate(this::drawId)
                .distinct()
                .limit(random.nextInt(2, 6))
                .map(id -> drawMutation(namespace, id))
                .toList();
    }

    private Mutation drawForgetMatching(ActiveNamespace namespace) {
        Filter filter = drawFilter(namespace, /* updatedSinceMs= */ 0);
        boolean hasCondition =
                (filter.allTagMask() | filter.anyTagMask() | filter.noneTagMask() | filter.metadataSeed()) != 0;
        return Mutation.createForgetAll(
                hasCondition && drawBoolean(0.7) ? 0 : drawSingleTagMask(), hasCondition ? filter : null);
    }

    private Mutation drawMutation(ActiveNamespace namespace, String id) {
        Long ifVersion = null;
        if (drawBoolean(0.2)) {
            ifVersion = drawBoolean(0.8) ? namespace.getLastVersion(id) : 0;
        }
        if (drawBoolean(0.15)) {
            return Mutation.createForget(id, ifVersion);
        }
        boolean update = drawBoolean(0.25);
        double fieldProbability = update ? 0.4 : 0.8;
        int tagMask = drawBoolean(fieldProbability) ? drawTagMask() : 0;
        int vectorSeed = drawBoolean(fieldProbability) ? drawVectorSeed() : 0;
        int metadataSeed = drawBoolean(0.3) ? drawSeed() : 0;
        int ttlMs = drawBoolean(0.1) ? random.nextInt(50, drawBoolean(0.5) ? 500 : 5000) : 0;
        boolean keepsText = update && (tagMask | vectorSeed | metadataSeed | ttlMs) != 0 && random.nextBoolean();
        Mutation.Kind kind = update ? Mutation.Kind.UPDATE : Mutation.Kind.REMEMBER;
        return new Mutation(kind, id, keepsText ? 0 : drawSeed(), tagMask, vectorSeed, metadataSeed, ttlMs, ifVersion);
    }

    private Query drawQuery(ActiveNamespace namespace) {
        if (drawBoolean(0.5)) {
            return new Query.ById(drawId());
        }
        int tagMask = drawBoolean(0.5) ? 0 : drawSingleTagMask() | (drawBoolean(0.3) ? 1 : 0);
        long updatedSinceMs = drawBoolean(0.3) ? HistoryClock.getMicros() / 1000 - random.nextInt(2000) : 0;
        Filter filter = drawBoolean(0.3) ? drawFilter(namespace, updatedSinceMs) : null;
        if (drawBoolean(0.2)) {
            return new Query.Count(tagMask, filter);
        }
        int limit = drawBoolean(0.1) ? IDS.size() : random.nextInt(1, 6);
        if (drawBoolean(0.5)) {
            return new Query.ByTags(tagMask, limit, null, filter);
        }
        if (hasKeywordSearches && drawBoolean(0.4)) {
            String text = namespace.getLastTextSeed()
                    + (drawBoolean(0.7) ? " " + Contents.REPEATED_WORD : "")
                    + (drawBoolean(0.3) ? " " + Contents.COMMON_WORD : "");
            return new Query.ByText(text, tagMask, limit, filter);
        }
        return new Query.ByVector(
                drawVectorSeed(), tagMask, limit, drawBoolean(0.25) ? random.nextInt(-10, 20) / 100.0 : null, filter);
    }

    private Filter drawFilter(ActiveNamespace namespace, long updatedSinceMs) {
        Filter.Operator[] operators = Filter.Operator.values();
        return new Filter(
                drawBoolean(0.2) ? drawSingleTagMask() : 0,
                drawBoolean(0.4) ? drawTagMask() : 0,
                drawBoolean(0.4) ? drawSingleTagMask() : 0,
                operators[random.nextInt(operators.length)],
                drawBoolean(0.4) ? namespace.getLastMetadataSeed() : 0,
                updatedSinceMs);
    }

    private String drawId() {
        return IDS.get(drawSkewedIndex(IDS.size()));
    }

    private int drawSingleTagMask() {
        return 1 << random.nextInt(Contents.TAGS.size());
    }

    private int drawTagMask() {
        return random.nextInt(1 << Contents.TAGS.size());
    }

    private int drawVectorSeed() {
        return drawBoolean(0.25) ? 1 + random.nextInt(SHARED_VECTOR_COUNT) : drawSeed();
    }

    private int drawSeed() {
        return random.nextInt(1, Integer.MAX_VALUE);
    }

    private int drawSkewedIndex(int size) {
        double uniform = random.nextDouble();
        return (int) (uniform * uniform * uniform * size);
    }

    private boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }
}
