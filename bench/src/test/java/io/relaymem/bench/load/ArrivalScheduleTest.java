package io.relaymem.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
    private static final long DURATION_NANOS = 10_000_000;

    private static PoissonArrivals createArrivals() {
        return new PoissonArrivals(new Traffic(1_000_000, 1, List.of()), 1, new SplittableRandom(1));
    }

    @Test
    void eachArrivalIsTakenOnceAndNeverEarly() {
        ArrivalSchedule schedule = new ArrivalSchedule(createArrivals(), DURATION_NANOS, 250_000);
        List<Long> taken = new ArrayList<>();
        long[] batch = new long[100];

        for (long elapsedNanos = 0; !schedule.isExhausted(); elapsedNanos = schedule.reserveTurn(elapsedNanos)) {
            long[] arrivals = Arrays.copyOf(batch, schedule.takeArrivals(elapsedNanos, batch));
            for (long arrivalNanos : arrivals) {
                assertThat(elapsedNanos - arrivalNanos).isBetween(0L, 250_000L);
                taken.add(arrivalNanos);
            }
        }

        assertThat(taken)
                .isEqualTo(LongStream.generate(createArrivals()::drawArrivalNanos)
                        .takeWhile(nanos -> nanos < DURATION_NANOS)
                        .boxed()
                        .toList());
    }

    @Test
    void turnsAreOneSendIntervalApart() {
        ArrivalSchedule schedule = new ArrivalSchedule(createArrivals(), DURATION_NANOS, 250_000);
        schedule.takeArrivals(0, new long[100]);

        for (int turn = 1; turn <= 8; turn++) {
            assertThat(schedule.reserveTurn(0)).isEqualTo(turn * 250_000L);
        }
    }
}
