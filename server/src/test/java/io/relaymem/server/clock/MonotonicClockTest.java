package io.relaymem.server.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MonotonicClockTest {
    private static final long DAY_NANOS = Duration.ofDays(1).toNanos();

    private long sourceNanos = -7;
    private final MonotonicClock clock = new MonotonicClock(() -> sourceNanos);

    @Test
    void clockEqualsASourceThatNeverDecreases() {
        for (long stepNanos : new long[] {0, 1, 19_000_000, 19_000_000, DAY_NANOS}) {
            sourceNanos += stepNanos;
            assertThat(clock.readNanos()).isEqualTo(sourceNanos);
        }
    }

    @Test
    void clockContinuesAfterEachBackwardStepOfItsSource() {
        for (int stepCount = 0; stepCount < 3; stepCount++) {
            sourceNanos += 19_000_000;
            long beforeNanos = clock.readNanos();
            sourceNanos -= DAY_NANOS;
            long afterNanos = clock.readNanos();
            sourceNanos += 1_000_000_000;

            assertThat(afterNanos - beforeNanos).isBetween(0L, 20_000_000L);
            assertThat(clock.readNanos() - afterNanos).isEqualTo(1_000_000_000);
        }
    }
}
