package io.relaymem.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.coverage.RareState;
import io.relaymem.simulator.random.RandomRun;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs a fixed set of seeds. */
@Tag("all-cpus")
class RandomSeedsTest {
    private static final int SEED_COUNT = 10_000;

    @Test
    void fixedSeedsPassAndReachEveryRareState() {
        SimulationReport report = SeedRunner.runSeeds(
                RandomRun::runSeed, 1, SEED_COUNT, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.getFailureCount()).withFailMessage(report::formatText).isZero();
        assertThat(report.getCoverage()).doesNotContainValue(0L);
        assertThat(report.getCoverage().get(RareState.LIVENESS_CHECKED)).isGreaterThan(SEED_COUNT * 95 / 100);
    }
}
