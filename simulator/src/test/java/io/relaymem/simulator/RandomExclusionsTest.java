package io.relaymem.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.random.ExclusionRun;
import io.relaymem.simulator.trace.TracePrinter;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs fixed seeds of {@link ExclusionRun}. {@code -Dexclusions.seeds=N} runs more, and {@code -Dexclusions.first=N} others. */
class RandomExclusionsTest {
    @Test
    void fixedSeedsPassAndMostKeepAQuorum() {
        long firstSeed = Long.getLong("exclusions.first", 1);
        long seedCount = Long.getLong("exclusions.seeds", 100);

        long checkedCount = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .filter(RandomExclusionsTest::runSeed)
                .count();

        assertThat(checkedCount).isGreaterThanOrEqualTo(seedCount * 9 / 10);
    }

    private static boolean runSeed(long seed) {
        try {
            return ExclusionRun.runSeed(seed, cluster -> {
                if (Boolean.getBoolean("simulator.trace")) {
                    cluster.addObserver(new TracePrinter(cluster, System.out::println));
                }
            });
        } catch (RuntimeException | AssertionError error) {
            throw new AssertionError("seed " + seed + " failed", error);
        }
    }
}
