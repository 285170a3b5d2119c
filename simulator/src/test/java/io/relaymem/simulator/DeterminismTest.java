package io.relaymem.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.random.RandomRun;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A seed determines its run, whatever the thread and whether or not the run is traced. */
class DeterminismTest {
    private static final int SEED_COUNT = 100;

    @Test
    void equalSeedsHaveEqualTracesAndDifferentSeedsDoNot() {
        long[] hashes = computeHashes(LongStream.rangeClosed(1, SEED_COUNT));

        assertThat(hashes)
                .doesNotHaveDuplicates()
                .isEqualTo(computeHashes(LongStream.rangeClosed(1, SEED_COUNT).parallel()));
    }

    @Test
    void tracingDoesNotChangeARun() {
        for (long seed = 1; seed <= 5; seed++) {
            assertThat(RandomRun.runSeed(seed, _ -> {}).traceHash())
                    .isEqualTo(RandomRun.runSeed(seed).traceHash());
        }
    }

    private static long[] computeHashes(LongStream seeds) {
        return seeds.map(seed -> RandomRun.runSeed(seed).traceHash()).toArray();
    }
}
