package io.relaymem.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CpuStarvationDetectorTest {
    private final CpuStarvationDetector detector = new CpuStarvationDetector(/* processorCount= */ 4);
    private CpuSample total = new CpuSample(0, 0, 0, 0, 0);

    /** The columns are milliseconds and wake-ups in each 100 ms. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "healthy, 0, 30, 1, 300, false, false",
        "stopped half of the time, 40, 20, 1, 150, true, true",
        "beside busy processes, 0, 20, 60, 30, true, true",
        "on a loaded machine, 6, 30, 30, 100, false, true",
        "saturated by its own work, 0, 390, 60, 30, false, true",
        "saturated beside steal time, 0, 240, 60, 30, false, true",
        "throttled at its CPU quota, 40, 390, 40, 100, false, true"
    })
    void classifiesTheProcess(
            String name,
            long pausedMs,
            long processMs,
            long waitMs,
            long waitCount,
            boolean isStarved,
            boolean isContended) {
        for (int count = 0; count < 20; count++) {
            addInterval(100, pausedMs, processMs, waitMs, waitCount);
        }

        assertThat(detector.isStarved()).isEqualTo(isStarved);
        assertThat(detector.isContended()).isEqualTo(isContended);
    }

    @Test
    void separatePausesAreNoStarvation() {
        for (int count = 0; count < 20; count++) {
            addInterval(3_000, 2_900, 30, 1, 300);
            assertThat(detector.isStarved()).isFalse();
            addInterval(200, 0, 60, 2, 600);
        }
    }

    /** A pause of {@code pausedMs} falls into one of every {@code period} intervals of 100 ms. */
    @ParameterizedTest
    @CsvSource({"15, 1, 30", "40, 5, 30", "40, 20, 30", "40, 60, 30", "6, 1, 30", "15, 1, 390"})
    void frequentShortPausesAreNoStarvation(long pausedMs, int period, long processMs) {
        for (int count = 0; count <= 120; count++) {
            addInterval(100, count % period == 0 ? pausedMs : 0, processMs, 1, 300);
        }

        assertThat(detector.isStarved()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "only consecutive windows with pauses count", withExceptions = AssertionError.class)
    void pauseOf100MsInEverySecondIsStarvation() {
        boolean wasStarved = false;
        for (int count = 0; count < 600; count++) {
            boolean isPaused = count % 10 == 0;
            addInterval(100, isPaused ? 100 : 0, isPaused ? 0 : 30, 1, 300);
            wasStarved |= detector.isStarved();
        }

        assertThat(wasStarved).isTrue();
    }

    @Test
    void threeLongWindowsAreStarvation() {
        addInterval(200, 0, 60, 2, 600);
        for (int count = 0; count < 3; count++) {
            assertThat(detector.isStarved()).isFalse();
            addInterval(700, 300, 20, 680, 10);
        }

        assertThat(detector.isStarved()).isTrue();
    }

    @Test
    void nodeIsContendedTwoWindowsBeforeItIsStarved() {
        while (!detector.isContended()) {
            addInterval(200, 80, 20, 1, 150);
        }
        addInterval(200, 80, 20, 1, 150);

        assertThat(detector.isStarved()).isFalse();
    }

    private void addInterval(long elapsedMs, long pausedMs, long processMs, long waitMs, long waitCount) {
        total = new CpuSample(
                total.elapsedNanos() + TimeUnit.MILLISECONDS.toNanos(elapsedMs),
                total.pausedNanos() + TimeUnit.MILLISECONDS.toNanos(pausedMs),
                total.processNanos() + TimeUnit.MILLISECONDS.toNanos(processMs),
                total.waitNanos() + TimeUnit.MILLISECONDS.toNanos(waitMs),
                total.waitCount() + waitCount);
        detector.addSample(total);
    }
}
