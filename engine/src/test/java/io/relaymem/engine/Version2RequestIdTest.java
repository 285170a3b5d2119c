package io.relaymem.engine;

import static io.relaymem.engine.RequestIdDriver.DAY_MS;
import static io.relaymem.engine.RequestIdDriver.FORGET;
import static io.relaymem.engine.RequestIdDriver.MINUTE_MS;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.WriteStatus.OK;
import static io.relaymem.engine.WriteStatus.REQUEST_ID_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.engine.compat.CommandRules;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Version 2 commands keep their rules, and their request ids stay effective for current commands. */
final class Version2RequestIdTest {
    @AutoClose
    private final RequestIdDriver driver = new RequestIdDriver(EngineOptions.of(2, 16_800));

    private final List<String> uuids = new ArrayList<>();

    /** Leaves the last 31 results in the table, and a watermark. */
    @BeforeEach
    void applyVersion2History() {
        for (int number = 0; number < 50; number++) {
            driver.log.nowMs += MINUTE_MS;
            uuids.add(driver.createUuid7(driver.getWallClockMs()));
            applyVersion2Forget(uuids.getLast());
            applyVersion2Forget("r" + number);
        }
    }

    @Test
    void replayReachesTheResultsAndTheDigestOfRelease() {
        assertThat(applyVersion2Forget("r49").index()).isEqualTo(100);
        assertThat(applyVersion2Forget("r0")).isEqualTo(new ApplyResult(OK.getCode(), EngineDriver.EPOCH, 102, 0));
        assertThat(applyVersion2Forget(uuids.getFirst()).status()).isEqualTo(REQUEST_ID_EXPIRED.getCode());

        // Release 0.1.0 computed this value from the same commands.
        assertThat(driver.log.engine.getDigest()).isEqualTo(6833275103525775045L);
    }

    @Test
    void resultsStayUntilCurrentWritesDisplaceThemAndAreThenExpired() {
        driver.reloadSnapshot();
        driver.evictResults(2);
        assertThat(driver.log.applyWrite(createWrite("n", "r49", FORGET)).index())
                .isEqualTo(100);

        driver.evictResults(40);
        driver.reloadSnapshot();
        assertThat(driver.applyForget("r49")).isEqualTo(REQUEST_ID_EXPIRED);
        assertThat(uuids).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
        assertThat(driver.getStatistics().fingerprintCount()).isEqualTo(16);
    }

    @Test
    @ExpectedToFail(value = "Release 0.1.0 kept no trace of an evicted id", withExceptions = AssertionError.class)
    void idThatTheReleaseEvictedIsExpired() {
        assertThat(driver.applyForget("r0")).isEqualTo(REQUEST_ID_EXPIRED);
    }

    @Test
    void watermarkInTheFutureRefusesOnlyOldIds() {
        driver.setWallOffsetMs(-DAY_MS);

        assertThat(driver.applyForget(driver.createUuid7(driver.getWallClockMs() - MINUTE_MS)))
                .isEqualTo(OK);
        assertThat(driver.applyForget(driver.createUuid7(driver.getWallClockMs() - 6 * MINUTE_MS)))
                .isEqualTo(REQUEST_ID_EXPIRED);
        assertThat(driver.applyForget(uuids.getFirst())).isEqualTo(REQUEST_ID_EXPIRED);
    }

    private ApplyResult applyVersion2Forget(String requestId) {
        byte[] command = WriteCodec.encode(createWrite("n", requestId, FORGET));
        command[0] = CommandRules.VERSION_2;
        return driver.log.applyCommand(command);
    }
}
