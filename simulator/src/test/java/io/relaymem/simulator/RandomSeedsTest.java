package io.relaymem.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.coverage.RareState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Runs a fixed set of seeds, and every seed that has ever failed. */
class RandomSeedsTest {
    private static final int SEED_COUNT = 10_000;

    @Test
    void fixedSeedsPassAndReachEveryRareState() {
        SimulationReport report =
                SeedRunner.runSeeds(1, SEED_COUNT, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.getFailureCount()).withFailMessage(report::formatText).isZero();
        assertThat(report.getCoverage()).doesNotContainValue(0L);
        assertThat(report.getCoverage().get(RareState.LIVENESS_CHECKED)).isGreaterThan(SEED_COUNT * 95 / 100);
    }

    @ParameterizedTest(name = "seed {0}: {1}")
    @CsvFileSource(resources = "failed-seeds.csv")
    void seedThatOnceFailedPasses(long seed, String earlierFailure) {
        SimulationReport report = SeedRunner.runSeeds(seed, 1, 1, _ -> {});

        assertThat(report.getFailureCount())
                .as(earlierFailure)
                .withFailMessage(report::formatText)
                .isZero();
    }
}
