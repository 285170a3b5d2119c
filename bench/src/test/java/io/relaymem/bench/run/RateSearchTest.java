package io.relaymem.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the probe sequence against systems with a known limit. */
class RateSearchTest {
    @ParameterizedTest
    @ValueSource(longs = {15_000, 200_000, 610_000, 990_000})
    void findsARateCloseBelowTheLimit(long limit) {
        assertThat(RateSearch.findHighestRate(1_000_000, rate -> rate <= limit)).isBetween(limit * 85 / 100, limit);
    }
}
