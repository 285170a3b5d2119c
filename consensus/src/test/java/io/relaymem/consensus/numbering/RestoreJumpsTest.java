package io.relaymem.consensus.numbering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreJumpsTest {
    private static final long BACKUP_TIME_MS = 1_800_000_000_000L;
    private static final long YEAR_MS = 365L * 86_400_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(longs = {1_000, 86_400_000, 30 * YEAR_MS})
    void laterRestoreExceedsAMillionEntriesAndAHundredEpochsPerSecond(long elapsedMs) {
        long firstTimeMs = BACKUP_TIME_MS + 60_000;
        IndexJump first = RestoreJumps.chooseJump(7, 1, BACKUP_TIME_MS, firstTimeMs, random);

        for (IndexJump second : List.of(
                RestoreJumps.chooseJump(7, 1, BACKUP_TIME_MS, firstTimeMs + elapsedMs, random),
                RestoreJumps.chooseJump(900, 3, BACKUP_TIME_MS + 50_000, firstTimeMs + elapsedMs, random),
                RestoreJumps.chooseJump(
                        first.minIndex(), first.minEpoch(), firstTimeMs, firstTimeMs + elapsedMs, random))) {
            assertThat(second.minIndex()).isGreaterThan(first.minIndex() + 1_000 * elapsedMs);
            assertThat(second.minEpoch()).isGreaterThan(first.minEpoch() + elapsedMs / 10);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, BACKUP_TIME_MS - 1, BACKUP_TIME_MS, BACKUP_TIME_MS + 500 * YEAR_MS})
    void restoresWithAnImplausibleClockAreFarApart(long wallClockMs) {
        long[] indexes = LongStream.generate(() -> RestoreJumps.chooseJump(7, 1, BACKUP_TIME_MS, wallClockMs, random)
                        .minIndex())
                .limit(20)
                .sorted()
                .toArray();

        assertThat(indexes[0]).isGreaterThan(1L << 48);
        for (int i = 1; i < indexes.length; i++) {
            assertThat(indexes[i] - indexes[i - 1]).isGreaterThan(1_000_000_000);
        }
    }

    @Test
    void chainOfRestoresStaysBelowTheLimitAndKeepsEveryLostIndexInBoundedSpace() {
        ClientNumbering numbering = ClientNumbering.INITIAL;
        List<Long> lostIndexes = new ArrayList<>();
        for (long historyIndex = 10; historyIndex <= 5_000; historyIndex += 10) {
            long index = historyIndex + numbering.offsets().index();
            IndexJump jump =
                    RestoreJumps.chooseJump(index, 1 + numbering.offsets().epoch(), BACKUP_TIME_MS, 0, random);
            assertThat(jump.minIndex()).isBetween(index + 100_000_000_000L, IndexJump.LIMIT - 100_000_000_000L);
            numbering = numbering.withOrigin(new HistoryOrigin(index, 1)).withJump(jump, historyIndex + 1, 1);
            lostIndexes.addAll(List.of(index + 1, jump.minIndex() - 1));
            assertThat(List.of(index, jump.minIndex())).noneMatch(numbering::isLost);
        }

        assertThat(lostIndexes).allMatch(numbering::isLost);
        assertThat(numbering.lostRanges()).hasSize(ClientNumbering.MAX_LOST_RANGE_COUNT);
    }
}
