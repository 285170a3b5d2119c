package io.relaymem.engine;

import static io.relaymem.engine.RequestIdDriver.DAY_MS;
import static io.relaymem.engine.RequestIdDriver.FORGET;
import static io.relaymem.engine.RequestIdDriver.MINUTE_MS;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.WriteStatus.OK;
import static io.relaymem.engine.WriteStatus.REQUEST_ID_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An evicted UUIDv7 never applies again, and wrong clocks do not make the engine refuse the ids of correct ones. */
final class EvictedUuidTest {
    /** After this long, the engine takes a stepped wall clock as correct. */
    private static final long TRUSTED_STEP_AGE_MS = 60 * MINUTE_MS;

    /** With these limits, every result past its retention is evicted, and only a future time is deferred. */
    @AutoClose
    private final RequestIdDriver driver =
            new RequestIdDriver(EngineOptions.of(2, 0).withMaxRequestIdCount(100));

    @Test
    void refusesOnlyTimesWithinEvictedIntervalsOfTheSlot() {
        long startMs = driver.getWallClockMs();
        List<String> evictedIds = new ArrayList<>(driver.applyNewWrites(3));
        driver.log.nowMs += DAY_MS;
        evictedIds.addAll(driver.applyNewWrites(3));
        driver.evictResults(3);
        driver.reloadSnapshot();

        assertThat(evictedIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
        assertThat(driver.applyForget(driver.createUuid7(startMs + 999).toUpperCase(Locale.ROOT)))
                .isEqualTo(REQUEST_ID_EXPIRED);
        assertThat(List.of(startMs - 1, startMs + 1_000, startMs + DAY_MS - 1, startMs + DAY_MS + 1_000, 0L))
                .map(timeMs -> driver.applyForget(driver.createUuid7(timeMs)))
                .containsOnly(OK);
        for (int number = 0; number < 50; number++) {
            WriteRequest write = createWrite("other" + number, driver.createUuid7(startMs), FORGET);
            assertThat(driver.log.applyWrite(write).status()).isEqualTo(OK.getCode());
        }
    }

    @Test
    void errorTellsHowFarTheClientClockIsBehind() {
        WriteRequest write = createWrite("n", driver.createUuid7(driver.getWallClockMs()), FORGET);
        driver.applyNewWrites(1);
        driver.evictResults(1);
        ApplyResult result = driver.log.applyWrite(write);

        assertThat(WriteStatus.fromCode(result.status()).toException(write, result.count()))
                .hasMessageContaining("the client's clock is 660 s behind");
    }

    @Test
    void boundsIntervalsWithoutForgettingAnId() {
        List<String> evictedIds = applyWeeklyWrites(500);
        driver.evictResults(1);

        assertThat(driver.reloadSnapshot().getTotalBytes()).isLessThan(600);
        assertThat(evictedIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
    }

    @Test
    void keepsTheGapWithTheTrueTimeOpenAlthoughItIsTheShortest() {
        applyWeeklyWrites(20);
        driver.setWallOffsetMs(DAY_MS);
        driver.log.nowMs += TRUSTED_STEP_AGE_MS;
        driver.applyNewWrites(3);
        driver.evictResults(3);
        driver.setWallOffsetMs(0);

        assertThat(driver.applyForget(driver.createUuid7(driver.getWallClockMs())))
                .isEqualTo(OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idsOfAShortClockStepRefuseNoNewIdWhenTheirTimeComes(boolean isEvictedDuringStep) {
        driver.setWallOffsetMs(DAY_MS);
        long wrongTimeMs = driver.getWallClockMs();
        List<String> futureIds = driver.applyNewWrites(50);
        if (isEvictedDuringStep) {
            driver.evictResults(50);
        }
        driver.setWallOffsetMs(0);
        driver.evictResults(50);
        driver.reloadSnapshot();
        driver.log.nowMs = wrongTimeMs;

        driver.applyNewWrites(100);
        assertThat(futureIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
        driver.log.nowMs += 20 * MINUTE_MS;
        assertThat(futureIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
        assertThat(driver.getStatistics().requestIdBytes()).isZero();
    }

    @Test
    void boundsDeferredIdsWithoutForgettingOne() {
        List<String> futureIds = new ArrayList<>();
        for (int dayCount = 10; dayCount > 0; dayCount--) {
            driver.setWallOffsetMs(dayCount * DAY_MS);
            driver.log.nowMs += 11 * MINUTE_MS;
            futureIds.addAll(driver.applyNewWrites(100));
        }
        driver.setWallOffsetMs(0);
        driver.evictResults(100);

        assertThat(driver.getStatistics().requestIdBytes()).isEqualTo(100 * (56 + 32));
        assertThat(futureIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
    }

    @Test
    void lastIdsOfALongClockStepRefuseNoNewIdWhenTheirTimeComes() {
        try (RequestIdDriver small = new RequestIdDriver(EngineOptions.of(2, 1 << 20))) {
            small.setWallOffsetMs(DAY_MS);
            small.log.nowMs += TRUSTED_STEP_AGE_MS;
            long wrongTimeMs = small.getWallClockMs();
            List<String> futureIds = small.applyNewWrites(3_000);
            small.evictResults(3_000);
            small.setWallOffsetMs(0);
            small.reloadSnapshot();
            small.applyNewWrites(20_000);
            small.evictResults(20_000);
            small.log.nowMs = wrongTimeMs;

            small.applyNewWrites(100);
            assertThat(futureIds).map(small::applyForget).containsOnly(REQUEST_ID_EXPIRED);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Beyond the deferred ids, an interval refuses its time",
            withExceptions = AssertionError.class)
    void allIdsOfALongClockStepRefuseNoNewIdWhenTheirTimeComes() {
        driver.setWallOffsetMs(DAY_MS);
        driver.log.nowMs += TRUSTED_STEP_AGE_MS;
        long wrongTimeMs = driver.getWallClockMs();
        driver.applyNewWrites(10);
        driver.evictResults(10);
        driver.setWallOffsetMs(0);
        driver.log.nowMs = wrongTimeMs;

        assertThat(driver.applyForget(driver.createUuid7(wrongTimeMs))).isEqualTo(OK);
    }

    private List<String> applyWeeklyWrites(int count) {
        List<String> requestIds = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            driver.log.nowMs += 7 * DAY_MS;
            requestIds.addAll(driver.applyNewWrites(1));
        }
        return requestIds;
    }
}
