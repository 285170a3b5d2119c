package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.engine.store.Postings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recalls and forgets in a namespace that is large enough for postings, and for scans of several steps. */
final class PostingsTest {
    private static final int ID_COUNT = Postings.MIN_MEMORY_COUNT * 3 / 2;
    private static final EngineOptions OPTIONS = EngineDriver.createOptions(3);
    private static final byte[] NAMESPACE = toBytes("n");

    private final ReferenceEngine reference = new ReferenceEngine(OPTIONS);
    private SplittableRandom random = new SplittableRandom(1);

    @AutoClose
    private final EngineDriver driver = new EngineDriver(OPTIONS);

    /** Writes follow every step of a scan, and the postings are built in between. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void recallsAndForgetsAgreeWithTheReference(long seed) {
        random = new SplittableRandom(seed);
        storeMemories(ID_COUNT, Operation.NO_TTL);
        for (int round = 0; round < 300; round++) {
            RecallRequest request = nextRecall();
            Map<String, Map<String, StoredMemory>> expected = reference.copyNamespaces();
            RecallResult result = new RecallResult() {
                @Override
                public void checkDeadline() {
                    applyRandomWrite();
                }
            };
            driver.engine.recall(request, result);
            ReferenceRecalls.checkResult(expected, request, result);
            applyRandomWrite();
            if (round % 10 == 0) {
                checkAllPages(nextSelectiveFilter());
                applyWrite(new Operation.ForgetMatching(nextSelectiveFilter()));
            }
            if (round == 150) {
                new SnapshotCopy(driver.engine, null).readAll().restoreInto(driver.engine, 1 << 16);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"metadata":{"serial":77}}                                       | 1
            {"metadata":{"serial":{"in":[7.7e1,78.0,"79",-1]}}}              | 2
            {"metadata":{"status":"closed"}}                                 | 0
            {"metadata":{"status":"open","/labels":{"contains":"l\\n77"}}}   | 1
            {"or":[{"tags":{"all":["u77"]}},{"metadata":{"serial":{"eq":77}}},{"id":"m78"}]} | 2
            """)
    void selectiveFilterTakesOneStepOnceItsPostingsAreBuilt(String json, int matchCount) {
        for (int i = 0; i < ID_COUNT; i++) {
            String metadata = "{\"status\":\"open\",\"serial\":%d,\"labels\":[\"l\\n%1$d\"]}".formatted(i);
            driver.applyOperations("n", createRemember("m" + i, "", metadata, Operation.NO_TTL, "u" + i));
        }
        Filter filter = JsonRequestParser.parseFilter(toBytes(json));
        RecallRequest count = new RecallRequest.Count(NAMESPACE, List.of(), filter, RecallRequest.LINEARIZABLE);
        assertThat(countSteps(count)).isGreaterThan(50);

        driver.freeAllGarbage();

        assertThat(List.of(count, createSearch(filter, 10), createList(filter, 10, null)))
                .allSatisfy(request -> assertThat(countSteps(request)).isLessThanOrEqualTo(2));
        assertThat(driver.recall(count).matchCount).isEqualTo(matchCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forgetAllFreesThePostings(boolean isBuildComplete) {
        long[] remainingBytes = new long[2];
        for (int hasPostings = 0; hasPostings < 2; hasPostings++) {
            try (EngineDriver other = new EngineDriver(OPTIONS)) {
                for (int i = 0; i < ID_COUNT; i++) {
                    other.applyOperations("n", createRemember("m" + i, "", "{}", Operation.NO_TTL, "t", "u" + i / 3));
                }
                long bytesBefore = other.engine.getStatistics().offHeapBytes();
                if (hasPostings == 1) {
                    other.recall(new RecallRequest.Count(NAMESPACE, Requests.toTags("t"), null, 0));
                    other.engine.freeGarbage();
                    if (isBuildComplete) {
                        other.freeAllGarbage();
                    }
                    assertThat(other.engine.getStatistics().offHeapBytes()).isGreaterThan(bytesBefore);
                }
                other.applyOperations("n", new Operation.ForgetAll());
                remainingBytes[hasPostings] = other.reclaimAll();
            }
        }
        // The allocator may round the size of a remaining block up differently.
        assertThat(remainingBytes[1]).isBetween(remainingBytes[0] - 256, remainingBytes[0] + 256);
    }

    /** Large memories fit the gaps of forgotten ones only if the compactor moves the records between them. */
    @Test
    void postingsFollowMovedRecords() {
        int memoryCount = 3 * ID_COUNT;
        for (int i = 0; i < memoryCount; i++) {
            driver.applyOperations(
                    "n", createRemember("m" + i, "x".repeat(200), "{}", Operation.NO_TTL, "u" + i, "t" + i / 4));
        }
        driver.recall(new RecallRequest.Count(NAMESPACE, Requests.toTags("u0"), null, 0));
        driver.freeAllGarbage();
        for (int i = 0; i < memoryCount; i += 2) {
            driver.applyOperations("n", Requests.createForget("m" + (i + 1)));
        }
        for (int i = 0; i < 1_000; i++) {
            driver.applyOperations("n", createRemember("large" + i, "x".repeat(4_000), "{}", Operation.NO_TTL));
        }

        for (int i = 0; i < memoryCount; i += 4) {
            assertThat(driver.recall(Requests.createSearch("n", nextVector(), 9, "u" + i)).memories)
                    .map(StoredMemory::id)
                    .containsExactly("m" + i);
            assertThat(driver.recall(Requests.createSearch("n", nextVector(), 9, "t" + i / 4)).memories)
                    .map(StoredMemory::id)
                    .containsExactlyInAnyOrder("m" + i, "m" + (i + 2));
        }
    }

    /** Each memory has 60 unique values, whose postings take five times its size. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void postingsBeyondAQuarterOfMaxMemoryAreFreed(boolean isRequestedFirst) {
        RecallRequest count = new RecallRequest.Count(
                NAMESPACE,
                List.of(),
                JsonRequestParser.parseFilter(toBytes("{\"metadata\":{\"a\":{\"contains\":61}}}")),
                0);
        try (EngineDriver limited = new EngineDriver(EngineOptions.of(3, 8 << 20))) {
            for (int i = 0; i < Postings.MIN_MEMORY_COUNT; i++) {
                limited.applyOperations("n", createRemember("empty" + i, "", "{}", Operation.NO_TTL));
            }
            long emptyBytes = limited.reclaimAll();
            long maxBytes = 0;
            for (int i = 0; i < 3_000; i++) {
                if (i == (isRequestedFirst ? 0 : 2_999) || i % 500 == 499) {
                    limited.recall(isRequestedFirst || i == 2_999 ? count : Requests.createGet("n", "m0"));
                    limited.freeAllGarbage();
                }
                String metadata =
                        "{\"a\":" + IntStream.range(60 * i, 60 * i + 60).boxed().toList() + "}";
                limited.applyOperations("n", createRemember("m" + i, "", metadata.replace(" ", ""), Operation.NO_TTL));
                maxBytes = Math.max(maxBytes, limited.engine.getStatistics().offHeapBytes() - emptyBytes);
            }

            assertThat(limited.recall(count).matchCount).isEqualTo(1);
            long memoryBytes = limited.reclaimAll() - emptyBytes;
            assertThat(memoryBytes).isLessThan(3_000 * 700);
            assertThat(maxBytes).isLessThan(memoryBytes + (8 << 20) / 4);
        }
    }

    @Test
    void listAndCountSkipPagesOfExpiredMemories() {
        applyWrite(createRemember("permanent", "", "{}", Operation.NO_TTL));
        storeMemories(ID_COUNT, 10);
        driver.nowMs += 10;
        driver.expireDueSlots();
        RecallRequest list = createList(null, 10, null);
        RecallRequest count = new RecallRequest.Count(NAMESPACE, List.of(), Filter.ALL, RecallRequest.LINEARIZABLE);

        assertThat(driver.recall(list).memories).map(StoredMemory::id).containsExactly("permanent");
        assertThat(driver.recall(count).matchCount).isEqualTo(1);
        assertThat(List.of(countSteps(list), countSteps(count))).containsOnly(1);
    }

    private int countSteps(RecallRequest request) {
        int[] stepCount = {1};
        driver.engine.recall(request, new RecallResult() {
            @Override
            public void checkDeadline() {
                stepCount[0]++;
            }
        });
        return stepCount[0];
    }

    private void checkAllPages(Filter filter) {
        List<StoredMemory> memories = new ArrayList<>();
        byte[] cursor = null;
        do {
            RecallResult page = driver.recall(createList(filter, 3, cursor));
            memories.addAll(page.memories);
            cursor = page.cursor;
        } while (cursor != null);
        assertThat(memories)
                .isEqualTo(ReferenceRecalls.listMemories(
                        ReferenceFilter.applyFilter(reference.copyNamespaces().get("n"), filter), List.of()));
    }

    private RecallRequest nextRecall() {
        Filter filter = switch (random.nextInt(10)) {
            case 0 -> null;
            case 1, 2, 3 -> new FilterGenerator(random).nextFilter();
            default -> nextSelectiveFilter();
        };
        return switch (random.nextInt(3)) {
            case 0 -> createList(filter, 1 << random.nextInt(10), null);
            case 1 -> createSearch(filter, 1 << random.nextInt(8));
            default -> new RecallRequest.Count(NAMESPACE, List.of(), filter, RecallRequest.LINEARIZABLE);
        };
    }

    private Filter nextSelectiveFilter() {
        return new FilterGenerator(random).nextIndexedFilter();
    }

    private void storeMemories(int count, long ttlMs) {
        for (int first = 0; first < count; first += 256) {
            applyWrite(IntStream.range(first, first + 256)
                    .mapToObj(number -> nextRemember("m" + number, ttlMs))
                    .toArray(Operation[]::new));
        }
    }

    private void applyRandomWrite() {
        String id = "m" + random.nextInt(1 << random.nextInt(13));
        driver.nowMs++;
        applyWrite(
                random.nextInt(4) == 0
                        ? Requests.createForget(id)
                        : nextRemember(id, random.nextInt(8) == 0 ? 100 : Operation.NO_TTL));
        if (random.nextInt(4) == 0) {
            driver.engine.freeGarbage();
        }
    }

    private Operation nextRemember(String id, long ttlMs) {
        String metadata = switch (random.nextInt(200)) {
            case 0 -> "{\"a\":[" + "\"x\",".repeat(70) + "1]}";
            default -> random.nextInt(5) == 0 ? new FilterGenerator(random).nextMetadata() : "{\"z\":1}";
        };
        return createRemember(id, "", metadata, ttlMs, "t" + random.nextInt(100), "t" + random.nextInt(100));
    }

    private Operation createRemember(String id, String text, String metadata, long ttlMs, String... tags) {
        return new Operation.Remember(
                toBytes(id),
                toBytes(text),
                Requests.toTags(tags),
                nextVector(),
                toBytes(metadata),
                ttlMs,
                Operation.ANY_VERSION);
    }

    private RecallRequest createSearch(Filter filter, int k) {
        return new RecallRequest.Search(
                NAMESPACE,
                nextVector(),
                k,
                List.of(),
                filter,
                Double.NEGATIVE_INFINITY,
                RecallRequest.LINEARIZABLE,
                true);
    }

    private static RecallRequest createList(Filter filter, int limit, byte[] cursor) {
        return new RecallRequest.ListByTags(
                NAMESPACE, List.of(), filter, limit, cursor, RecallRequest.LINEARIZABLE, true);
    }

    private float[] nextVector() {
        return new float[] {(float) random.nextGaussian(), (float) random.nextGaussian(), (float) random.nextGaussian()
        };
    }

    private void applyWrite(Operation... operations) {
        WriteRequest write = Requests.createWrite("n", "r" + driver.getNextIndex(), operations);
        ApplyResult expected = reference.applyWrite(EngineDriver.EPOCH, driver.getNextIndex(), driver.nowMs, write);
        assertThat(driver.applyWrite(write)).isEqualTo(expected);
    }
}
