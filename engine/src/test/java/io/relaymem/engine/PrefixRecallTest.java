package io.relaymem.engine;

import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests recalls across namespaces, and lists by time. Closing the engine waits for all pins, so a leaked one makes a test time out. */
final class PrefixRecallTest {
    private static final float[] VECTOR = {1, 0};

    private final EngineOptions options = EngineDriver.createOptions(VECTOR.length);

    @AutoClose
    private final EngineDriver driver = new EngineDriver(options);

    @ParameterizedTest(name = "seed {0}, {1} namespaces, {2} ids, mass expiry {3}, refreshes {4}")
    @CsvSource({
        "1, 3, 8, false, false",
        "2, 300, 4, false, false",
        "3, 12, 1500, false, false",
        "4, 30, 300, true, false",
        "5, 2, 8, false, true"
    })
    void matchesReference(long seed, int namespaceCount, int idCount, boolean hasMassExpiry, boolean hasRefreshes) {
        SplittableRandom random = new SplittableRandom(seed);
        ReferenceEngine reference = new ReferenceEngine(options);
        RequestGenerator generator = new RequestGenerator(random, VECTOR.length, namespaceCount, idCount);
        if (hasMassExpiry) {
            generator.enableMassExpiry();
        }
        if (hasRefreshes) {
            generator.enableRefreshes();
        }
        int resultCount = 0;
        for (int step = 0; step < 500; step++) {
            driver.nowMs += random.nextInt(3) / 2 * 5L;
            int[] dueSlots = reference.findDueSlots(driver.nowMs);
            if (dueSlots.length > 0) {
                reference.applyExpiry(driver.nowMs, dueSlots);
                driver.applyExpiry(dueSlots);
            }
            WriteRequest write = generator.nextWrite(reference.copyNamespaces());
            var _ = reference.applyWrite(EngineDriver.EPOCH, driver.getNextIndex(), driver.nowMs, write);
            var _ = driver.applyWrite(write);

            String namespace = generator.nextNamespace();
            var request = new RecallRequest.AcrossNamespaces(
                    toBytes(namespace.substring(0, random.nextInt(namespace.length() + 1))),
                    random.nextBoolean() ? null : generator.nextVector(),
                    Math.min(1_000, 1 << random.nextInt(11)),
                    random.nextInt(4) == 0 ? Requests.toTags("t0") : List.of(),
                    generator.nextFilter(),
                    random.nextInt(4) == 0 ? 0.5 : Double.NEGATIVE_INFINITY,
                    RecallRequest.LINEARIZABLE,
                    true);
            RecallResult result = driver.recall(request);
            ReferenceRecalls.checkResult(reference.copyNamespaces(), request, result);
            resultCount += result.memories.size();

            RecallRequest list = new RecallRequest.ListByTime(
                    toBytes(namespace), request.tags(), request.filter(), request.limit(), request.minIndex(), true);
            ReferenceRecalls.checkResult(reference.copyNamespaces(), list, driver.recall(list));
        }
        assertThat(resultCount).isGreaterThan(500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachNamespaceHasOneStateWhileAllAreRewritten(boolean isSearch) {
        List<String> names = List.of("a/1", "a/2", "a/3");
        names.forEach(name -> rewriteNamespace(name, 330));
        RecallResult result = new RecallResult() {
            @Override
            public void checkDeadline() {
                names.forEach(name -> rewriteNamespace(name, 330));
                driver.freeAllGarbage();
            }
        };

        driver.engine.recall(createRequest("a/", isSearch, 1_000), result);

        Map<String, List<Long>> versions = new HashMap<>();
        for (int row = 0; row < result.memories.size(); row++) {
            versions.computeIfAbsent(result.memoryNamespaces.get(row), _ -> new ArrayList<>())
                    .add(result.memories.get(row).version());
        }
        assertThat(versions)
                .containsOnlyKeys(names)
                .allSatisfy((_, found) -> assertThat(found).hasSize(330).containsOnly(found.getFirst()));
        assertThat(versions.values().stream().map(List::getFirst)).allMatch(version -> version > result.index);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void refreshChangesNoRankAmongEqualUpdateTimes(int limit) {
        rewriteNamespace("a/1", 3);
        driver.applyOperations("a/1", createRemember("newest", "text", null));

        driver.applyOperations("a/1", new Operation.Refresh(toBytes("m2"), 60_000, Operation.ANY_VERSION));

        assertThat(driver.recall(createRequest("a/", false, limit)).getIds())
                .isEqualTo(List.of("newest", "m0", "m1", "m2").subList(0, limit));
    }

    @Test
    void onlyAFewSmallNamespacesOfOneSlotAreReadInline() {
        IntStream.range(0, 400).forEach(number -> rewriteNamespace("{a}" + number + "/", 2));

        assertThat(driver.isExpensive(createRequest("{a}7/", true, 10))).isFalse();
        assertThat(driver.isExpensive(createRequest("{a}", true, 10))).isTrue();
        assertThat(driver.isExpensive(createRequest("{", true, 10))).isTrue();
        assertThat(driver.recall(createRequest("{a}", true, 1_000)).memories).hasSize(800);
    }

    @Test
    void deadlineEndsTheRecallWithoutAResult() {
        IntStream.range(0, 20).forEach(number -> rewriteNamespace("a/" + number, 1));
        RecallResult result = new RecallResult() {
            private int checkCount;

            @Override
            public void checkDeadline() {
                if (++checkCount == 15) {
                    throw new IllegalStateException("timeout");
                }
            }
        };

        assertThatThrownBy(() -> driver.engine.recall(createRequest("a/", false, 10), result))
                .hasMessage("timeout");
        assertThat(result.memories).isEmpty();
    }

    private void rewriteNamespace(String name, int memoryCount) {
        Operation[] operations = IntStream.range(0, memoryCount)
                .mapToObj(number -> createRemember("m" + number, "text", new float[] {1, number}))
                .toArray(Operation[]::new);
        assertThat(driver.applyOperations(name, operations)).isEqualTo(WriteStatus.OK);
    }

    private static RecallRequest createRequest(String prefix, boolean isSearch, int limit) {
        return new RecallRequest.AcrossNamespaces(
                toBytes(prefix),
                isSearch ? VECTOR : null,
                limit,
                List.of(),
                null,
                Double.NEGATIVE_INFINITY,
                RecallRequest.LINEARIZABLE,
                false);
    }
}
