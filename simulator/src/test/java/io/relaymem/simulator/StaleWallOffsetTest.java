package io.relaymem.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.random.RandomRun;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader that resumes from a suspension after a step of the wall clocks, while two of five nodes have one-way links. */
class StaleWallOffsetTest {
    /** A change to the simulated schedule can make this seed pass without a fix. */
    private static final long STALE_WALL_OFFSET_SEED = 115_047;

    @Test
    @ExpectedToFail(
            value = "The leader commits its own wall offset, and then never adopts its followers' cluster time",
            withExceptions = AssertionError.class)
    void leaderThatResumesAfterAClockStepAcceptsWritesWithABareMajority() {
        assertThat(RandomRun.runSeed(STALE_WALL_OFFSET_SEED).failure()).isNull();
    }
}
