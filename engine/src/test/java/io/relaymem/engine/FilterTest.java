package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.FilterJson;
import io.relaymem.api.parse.JsonRequestParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the operators, which {@link ReferenceFilter} shares with the engine, and numbers beyond its range. */
final class FilterTest {
    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    @ParameterizedTest
    @CsvSource({
        "9007199254740993, 9007199254740992, gt gte",
        "-18446744073709551617, -18446744073709551616, lt lte",
        "1200, 1.2e3, eq gte lte",
        "0.00120, 12E-4, eq gte lte",
        "-0.0, 0e7, eq gte lte",
        "99.9, 100, lt lte",
        "0.1000000000000000000000001, 0.1, gt gte",
        "1e+99999999999999999999999, 9e999999999, gt gte",
        "1e-99999999999999999999999, 1e-999999999, lt lte",
        "1e-99999999999999999999999, 0, gt gte",
        "\"2026-10-01\", \"2026-09-30\", gt gte",
        "\"1\", 1, ''",
        "[1], 1, ''"
    })
    void comparesMetadataExactly(String value, String operand, String expectedOperators) {
        rememberMetadata("m", "{\"n\":" + value + "}");

        assertThat(findMatchingOperators(operator -> "{\"metadata\":{\"n\":{\"" + operator + "\":" + operand + "}}}"))
                .isEqualTo(expectedOperators);
    }

    @ParameterizedTest
    @CsvSource({
        "created_at_ms, 100, eq gte lte",
        "updated_at_ms, 100, gt gte",
        "updated_at_ms, 101, eq gte lte",
        "created_at_ms, 9223372036854775807, lt lte",
        "created_at_ms, -9223372036854775808, gt gte"
    })
    void comparesTimes(String field, long operand, String expectedOperators) {
        for (driver.nowMs = 100; driver.nowMs <= 101; driver.nowMs++) {
            rememberMetadata("m", "{}");
        }

        assertThat(findMatchingOperators(operator -> "{\"" + field + "\":{\"" + operator + "\":" + operand + "}}"))
                .isEqualTo(expectedOperators);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomFiltersAgreeWithTheReferenceAlsoAfterEncoding(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        FilterGenerator generator = new FilterGenerator(random);
        for (int i = 0; i < 100; i++, driver.nowMs += 5) {
            rememberMetadata("m" + i, generator.nextMetadata());
        }
        Map<String, StoredMemory> memories =
                driver.listAll("n", 1000).stream().collect(toMap(StoredMemory::id, memory -> memory));
        int partialMatchCount = 0;

        for (int i = 0; i < 1_000; i++) {
            Filter filter = generator.nextFilter();
            String json = Requests.toText(FilterJson.encodeFilter(filter));
            int expectedCount = ReferenceFilter.applyFilter(memories, filter).size();
            assertThat(driver.recall(createCount(json)).matchCount).as(json).isEqualTo(expectedCount);
            partialMatchCount += expectedCount % memories.size() == 0 ? 0 : 1;
        }

        assertThat(partialMatchCount).isGreaterThan(150);
    }

    @Test
    void loggedFilterWithATimeInMicrosecondsStillApplies() {
        rememberMetadata("m", "{}");
        byte[] json = toBytes("{\"created_at_ms\":{\"lt\":1796986102373560}}");

        driver.applyOperations("n", new Operation.ForgetMatching(JsonRequestParser.parseLoggedFilter(json)));

        assertThat(driver.listAll("n", 10)).isEmpty();
    }

    @Test
    void skipsStringsAndContainersAtEveryAlignment() {
        int memoryCount = 3 * Long.BYTES;
        for (int length = 1; length <= memoryCount; length++) {
            String metadata = "{'a':'#\\',é}\\\\','b':[#,{'n':2,'ݻ#]':[[#]]},'[{'],'n':1}";
            rememberMetadata(
                    "m" + length, metadata.replace("#", "7".repeat(length)).replace('\'', '"'));
        }

        assertThat(driver.recall(createCount("{\"metadata\":{\"n\":1}}")).matchCount)
                .isEqualTo(memoryCount);
        assertThat(driver.recall(createCount("{\"metadata\":{\"n\":2}}")).matchCount)
                .isZero();
    }

    @Test
    void longScanIsExpensiveAndEndsAtItsDeadline() {
        RecallRequest request = createCount("{\"metadata\":{\"n\":1}}");
        rememberMetadata("m", "{\"n\":1}");
        assertThat(driver.isExpensive(request)).isFalse();
        for (int i = 0; i < 5_000; i++) {
            rememberMetadata("m" + i, "{\"n\":1}");
        }
        RecallSink expiredSink = new RecallResult() {
            @Override
            public void checkDeadline() {
                throw new IllegalStateException("expired");
            }
        };

        assertThat(driver.isExpensive(request)).isTrue();
        assertThatIllegalStateException()
                .isThrownBy(() -> driver.engine.recall(request, expiredSink))
                .withMessage("expired");
        assertThat(driver.recall(request).matchCount).isEqualTo(5_001);
    }

    private String findMatchingOperators(Function<String, String> filterByOperator) {
        List<String> operators = new ArrayList<>(List.of("eq", "gt", "gte", "lt", "lte"));
        operators.removeIf(operator -> driver.recall(createCount(filterByOperator.apply(operator))).matchCount == 0);
        return String.join(" ", operators);
    }

    private static RecallRequest createCount(String filter) {
        return new RecallRequest.Count(
                toBytes("n"), List.of(), JsonRequestParser.parseFilter(toBytes(filter)), RecallRequest.LINEARIZABLE);
    }

    private void rememberMetadata(String id, String metadata) {
        driver.applyOperations(
                "n",
                new Operation.Remember(
                        toBytes(id),
                        toBytes("text"),
                        List.of(),
                        null,
                        toBytes(metadata),
                        Operation.NO_TTL,
                        Operation.ANY_VERSION));
    }
}
