package io.relaymem.api.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.FilterJson;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times and durations that are not in milliseconds. */
class TimeUnitTest {
    private static final List<String> OPERATORS = List.of("eq", "gt", "gte", "lt", "lte", "ne");

    @ParameterizedTest
    @CsvSource({
        "2027, the digits of a date",
        "202701, the digits of a date",
        "20270110, the digits of a date",
        "20271231, the digits of a date",
        "19700101, the digits of a date",
        "99991231, the digits of a date",
        "202701101540, the digits of a date",
        "20270110154000, the digits of a date",
        "1796986102, seconds",
        "946684800, seconds",
        "-795013898, seconds",
        "1796986102373560, microseconds",
        "-2590203013897627, microseconds",
        "1796986102373560123, nanoseconds"
    })
    void refusesEveryTimeInAnotherUnit(long time, String unit) {
        String[] message = {"milliseconds since the Unix epoch, got " + time, "looks like " + unit};
        for (String field : List.of("created_at_ms", "updated_at_ms")) {
            for (String operator : OPERATORS) {
                assertRefused(() -> parseFilter("{'%s':{'%s':%d}}".formatted(field, operator, time)), message);
            }
            assertRefused(() -> parseFilter("{'not':{'%s':{'in':[0,%d]}}}".formatted(field, time)), message);
        }
        for (String field : List.of("created_at_ms", "updated_at_ms", "expires_at_ms")) {
            assertRefused(() -> parseMemory(field, time), message);
        }
    }

    @ParameterizedTest
    @ValueSource(
            longs = {
                Long.MIN_VALUE,
                -62_135_596_800_000L,
                -1,
                0,
                1000,
                2000,
                3_600_000,
                315_532_800_000L,
                1_796_986_102_373L,
                253_402_300_799_999L,
                (1L << 48) - 1,
                8_640_000_000_000_000L,
                (1L << 53) - 1,
                Long.MAX_VALUE
            })
    void acceptsMillisecondsAndOpenBoundsAlsoAsAClientEncodesThem(long timeMs) {
        for (String operator : OPERATORS) {
            Filter filter = parseFilter("{'created_at_ms':{'%s':%d}}".formatted(operator, timeMs));

            assertThat(JsonRequestParser.parseFilter(FilterJson.encodeFilter(filter)))
                    .isEqualTo(filter);
        }
    }

    @Test
    void refusesATimeOrNanosecondsAsATimeToLive() {
        long centuryMs = Duration.ofDays(36_500).toMillis();

        assertRefused(() -> parseMemory("ttl_ms", System.currentTimeMillis() + 60_000), "give that as expires_at_ms");
        assertRefused(() -> parseMemory("ttl_ms", Duration.ofDays(1).toNanos()), "milliseconds, got");
        assertThat(parseMemory("ttl_ms", centuryMs).memory().ttlMs()).isEqualTo(centuryMs);
    }

    private static Filter parseFilter(String json) {
        return JsonRequestParser.parseFilter(json.replace('\'', '"').getBytes(UTF_8));
    }

    private static MemoryLine parseMemory(String field, long value) {
        String json = "{\"namespace\":\"n\",\"id\":\"m\",\"text\":\"\",\"%s\":%d}".formatted(field, value);
        return MemoryLine.parseLine(json.getBytes(UTF_8), 2, null);
    }

    private static void assertRefused(ThrowingCallable parse, String... expectedMessageParts) {
        assertThatThrownBy(parse)
                .hasMessageContainingAll(expectedMessageParts)
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
    }
}
