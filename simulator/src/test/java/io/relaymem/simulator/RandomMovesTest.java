package io.relaymem.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.invariant.FleetHistory;
import io.relaymem.simulator.random.RandomMoves;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs fixed seeds of {@link RandomMoves}. {@code -Dmoves.seeds=N} runs more, and {@code -Dmoves.first=N} others. */
class RandomMovesTest {
    @Test
    void fixedSeedsPassAndMoveRequestIds() {
        long firstSeed = Long.getLong("moves.first", 1);
        long seedCount = Long.getLong("moves.seeds", 40);

        List<long[]> counts = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(RandomMovesTest::runSeed)
                .map(history -> new long[] {history.getFenceCount(), history.getMovedRetryCount()})
                .toList();

        assertThat(counts.stream().mapToLong(count -> count[0]).sum()).isGreaterThan(2 * seedCount);
        assertThat(counts.stream().mapToLong(count -> count[1]).sum()).isGreaterThan(seedCount / 4);
    }

    private static FleetHistory runSeed(long seed) {
        try {
            return RandomMoves.runSeed(seed, _ -> {});
        } catch (RuntimeException | AssertionError error) {
            throw new AssertionError("seed " + seed + " failed", error);
        }
    }
}
