package io.relaymem.engine;

import static io.relaymem.engine.EngineDriver.waitUntil;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.approximate.ApproximateIndexes;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares approximate searches with exact ones of the same state. */
@Timeout(600)
final class ApproximateSearchTest {
    private static final int DIMENSION = 200;
    private static final int ID_COUNT = 24_000;
    private static final int BATCH_SIZE = 500;
    private static final int K = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<float[]> topics =
            Stream.generate(() -> addNoise(new float[DIMENSION], 1)).limit(150).toList();
    private VectorType type = VectorType.FLOAT32;

    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(DIMENSION));

    private final ApproximateIndexes indexes = driver.engine.getState().getApproximateIndexes();

    @ParameterizedTest
    @EnumSource(names = {"FLOAT32", "INT8"})
    void findsMostOfTheNearestInFewerStepsWithAndWithoutFilters(VectorType vectorType) {
        type = vectorType;
        applyBatches(0, ID_COUNT, this::createRemember);
        RecallRequest.Search search = createSearch(createVector(), K, null);
        RecallResult expected = driver.recall(toExact(search));
        assertThat(indexes.isIndexing()).isFalse();
        assertThat(indexes.getByteCount()).isZero();

        assertThat(driver.recall(search).memories).isEqualTo(expected.memories);
        waitUntil(() -> !indexes.isIndexing());

        assertThat(indexes.getByteCount()).isBetween(100L * ID_COUNT, 150L * ID_COUNT);
        assertThat(countSteps(search)).isLessThan(countSteps(toExact(search)) / 2);
        for (String filter :
                new String[] {null, "{\"tags\":{\"any\":[\"t1\"]}}", "{\"metadata\":{\"n\":{\"lt\":9000}}}"}) {
            assertThat(measureRecall(filter)).as(filter).isGreaterThan(0.97);
        }
        assertThat(measureRecall("{\"metadata\":{\"n\":{\"lt\":12}}}")).isEqualTo(1);
        assertThat(driver.recall(createSearch(createVector(), K, "{\"metadata\":{\"n\":{\"lt\":0}}}")).memories)
                .isEmpty();
    }

    /** The copies of the query are the nearest memories, so a search that sees the right state cannot miss them. */
    @Test
    void returnsTheStateAtItsIndexDuringWritesAndIndexing() {
        buildIndex();
        for (int iteration = 0; iteration < 30; iteration++) {
            float[] vector = createVector();
            int first = iteration * 100;
            applyBatches(
                    first,
                    first + 40,
                    number -> createRemember(number, number < first + K + 2 ? addNoise(vector, 0.1) : createVector()));
            RecallRequest.Search search =
                    createSearch(vector, K, iteration % 3 == 0 ? "{\"metadata\":{\"x\":{\"exists\":false}}}" : null);
            if (iteration % 2 == 0) {
                driver.recall(search);
                waitUntil(() -> !indexes.isIndexing());
            }
            applyWrite(List.of(Requests.createForget("m" + first), createRemember(first + 1)));
            RecallResult expected = driver.recall(toExact(search));
            AtomicInteger nextNumber = new AtomicInteger(first + 2);

            RecallResult result = recallWithAction(search, () -> {
                applyWrite(List.of(
                        Requests.createForget("m" + nextNumber.getAndIncrement()),
                        createRemember(nextNumber.getAndIncrement(), vector)));
                driver.freeAllGarbage();
            });

            assertThat(nextNumber).hasValueGreaterThan(first + 2);
            assertThat(result.memories).isEqualTo(expected.memories);
            assertThat(result.scores).isEqualTo(expected.scores);
        }
    }

    @Test
    void rebuildsAfterRewritesAndFreesTheIndexOfADroppedNamespace() {
        buildIndex();
        long initialBytes = indexes.getByteCount();
        for (int round = 0; round < 2; round++) {
            topics.forEach(topic -> System.arraycopy(addNoise(new float[DIMENSION], 1), 0, topic, 0, DIMENSION));
            applyBatches(0, ID_COUNT, this::createRemember);
            // The centroids fit none of the new vectors. Without the list of outliers, the recall is 0.69.
            assertThat(measureRecall(null)).isGreaterThan(0.9);
            waitUntil(() -> !indexes.isIndexing());
            assertThat(measureRecall(null)).isGreaterThan(0.97);
        }
        assertThat(indexes.getByteCount()).isLessThan(initialBytes * 5 / 4);

        RecallRequest.Search search = createSearch(createVector(), 1_000, null);
        RecallResult expected = driver.recall(toExact(search));
        RecallResult result = recallWithAction(search, () -> {
            applyWrite(List.of(new Operation.ForgetAll()));
            waitUntil(() -> indexes.getByteCount() == 0);
        });
        assertThat(result.memories).isEqualTo(expected.memories);
    }

    @Test
    void indexesEqualVectorsAndEvictsOnlyAnUnusedIndex() {
        float[] vector = createVector();
        applyBatches(0, ID_COUNT, number -> createRemember(number, vector));
        RecallRequest.Search search = createSearch(vector, K, null);
        for (int interval = 0; interval < 2; interval++) {
            assertThat(driver.recall(search).scores).hasSize(K).containsOnly(1.0);
            indexes.evictUnusedIndexes();
            waitUntil(() -> !indexes.isIndexing());
            assertThat(indexes.getByteCount()).isPositive();
        }

        indexes.evictUnusedIndexes();

        waitUntil(() -> indexes.getByteCount() == 0);
    }

    @Test
    void omitsExpiredMemoriesAndFreesTheIndexOfAnExpiredNamespace() {
        applyBatches(0, ID_COUNT, number -> createRemember(number, createVector(), number % 2 == 0 ? 10_000 : 20_000));
        driver.recall(createSearch(createVector(), K, null));
        waitUntil(() -> !indexes.isIndexing());
        driver.nowMs += 10_000;
        driver.expireDueSlots();
        assertThat(measureRecall(null)).isGreaterThan(0.95);

        // Half of the entries are then stale, so the search starts a build.
        applyBatches(0, ID_COUNT, number -> createRemember(number, createVector(), 10_000));
        driver.recall(createSearch(createVector(), K, null));
        driver.nowMs += 10_000;
        driver.expireDueSlots();

        waitUntil(() -> {
            driver.reclaimAll();
            return indexes.getByteCount() == 0;
        });
    }

    @Test
    void closingTheEngineEndsABuild() {
        applyBatches(0, ID_COUNT, this::createRemember);
        driver.recall(createSearch(createVector(), K, null));
        waitUntil(() -> indexes.getByteCount() > 0);

        driver.engine.close();

        waitUntil(() -> indexes.getByteCount() == 0);
    }

    private void buildIndex() {
        applyBatches(0, ID_COUNT, this::createRemember);
        driver.recall(createSearch(createVector(), K, null));
        waitUntil(() -> !indexes.isIndexing());
    }

    /** Also checks that each result is among the nearest 1,000, with the content and score that an exact search gives it. */
    private double measureRecall(String filter) {
        int foundCount = 0;
        int queryCount = 30;
        for (int query = 0; query < queryCount; query++) {
            float[] vector = createVector();
            RecallResult expected = driver.recall(toExact(createSearch(vector, 1_000, filter)));
            RecallResult result = driver.recall(createSearch(vector, K, filter));
            List<Integer> ranks =
                    result.memories.stream().map(expected.memories::indexOf).toList();
            assertThat(ranks)
                    .hasSize(K)
                    .doesNotContain(-1)
                    .doesNotHaveDuplicates()
                    .isSorted();
            assertThat(result.scores)
                    .isEqualTo(ranks.stream().map(expected.scores::get).toList());
            foundCount += (int) ranks.stream().filter(rank -> rank < K).count();
        }
        return (double) foundCount / (K * queryCount);
    }

    private int countSteps(RecallRequest search) {
        AtomicInteger stepCount = new AtomicInteger();
        recallWithAction(search, stepCount::incrementAndGet);
        return stepCount.get();
    }

    /** Runs {@code action} between the steps. */
    private RecallResult recallWithAction(RecallRequest search, Runnable action) {
        RecallResult result = new RecallResult() {
            @Override
            public void checkDeadline() {
                action.run();
            }
        };
        driver.engine.recall(search, result);
        return result;
    }

    private static RecallRequest.Search createSearch(float[] vector, int k, String filterJson) {
        Filter filter = filterJson == null ? null : JsonRequestParser.parseFilter(toBytes(filterJson));
        return new RecallRequest.Search(
                toBytes("n"), null, vector, k, List.of(), filter, Double.NEGATIVE_INFINITY, 0, false, false);
    }

    private static RecallRequest toExact(RecallRequest.Search search) {
        return new RecallRequest.Search(
                search.namespace(), search.vector(), search.k(), List.of(), search.filter(), -1, 0, false);
    }

    private float[] createVector() {
        return addNoise(topics.get(random.nextInt(topics.size())), 1.5);
    }

    private float[] addNoise(float[] base, double amplitude) {
        float[] vector = base.clone();
        for (int i = 0; i < vector.length; i++) {
            vector[i] += (float) (amplitude * random.nextDouble(-1, 1));
        }
        return vector;
    }

    private Operation createRemember(int number) {
        return createRemember(number, createVector());
    }

    private static Operation createRemember(int number, float[] vector) {
        return createRemember(number, vector, Operation.NO_TTL);
    }

    private static Operation createRemember(int number, float[] vector, long ttlMs) {
        return new Operation.Remember(
                toBytes("m" + number),
                new byte[0],
                Requests.toTags("t" + number % 4),
                vector,
                toBytes("{\"n\":" + number + "}"),
                ttlMs,
                Operation.ANY_VERSION);
    }

    private void applyBatches(int start, int end, IntFunction<Operation> operations) {
        for (int first = start; first < end; first += BATCH_SIZE) {
            applyWrite(IntStream.range(first, Math.min(end, first + BATCH_SIZE))
                    .mapToObj(operations)
                    .toList());
        }
    }

    private void applyWrite(List<Operation> operations) {
        driver.applyCommand(WriteCodec.encode(
                new WriteRequest(toBytes("n"), toBytes("r" + driver.getNextIndex()), operations), type));
    }
}
