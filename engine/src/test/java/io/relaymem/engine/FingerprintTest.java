package io.relaymem.engine;

import static io.relaymem.engine.RequestIdDriver.DAY_MS;
import static io.relaymem.engine.RequestIdDriver.FORGET;
import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.Requests.toBytes;
import static io.relaymem.engine.WriteStatus.MEMORY_FULL;
import static io.relaymem.engine.WriteStatus.OK;
import static io.relaymem.engine.WriteStatus.REQUEST_ID_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Settings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Request ids without a time stay known after their results are evicted, and count towards max-memory at cluster version 1. */
final class FingerprintTest {
    /** A partition keeps one result beyond the retention. */
    private static final int MAX_MEMORY_BYTES = 16_000;

    @AutoClose
    private final RequestIdDriver driver = new RequestIdDriver(EngineOptions.of(2, MAX_MEMORY_BYTES));

    @ParameterizedTest
    @ValueSource(strings = {"r1", "0b9e7c3a-51f2-4d6e-9a47-3c1de0f8b265", "01a3185c50007000800000000000000a"})
    void lateRetryNeitherRestoresNorDeletesMemories(String requestId) {
        Operation remember = createRemember("m", "tea", null);
        driver.applyWrite(requestId, remember);
        driver.applyWrite("forget-all", new Operation.ForgetAll());
        driver.applyWrite("newer", createRemember("newer", "coffee", null));
        driver.evictResults(10);
        driver.reloadSnapshot();
        driver.log.nowMs += 3_650 * DAY_MS;
        driver.evictResults(10);
        driver.reloadSnapshot();

        assertThat(driver.applyWrite(requestId, remember)).isEqualTo(REQUEST_ID_EXPIRED);
        assertThat(driver.applyWrite("forget-all", new Operation.ForgetAll())).isEqualTo(REQUEST_ID_EXPIRED);
        assertThat(driver.log.listAll("n", 10)).map(StoredMemory::id).containsExactly("newer");
        assertThat(driver.log
                        .applyWrite(createWrite("{n}other", requestId, remember))
                        .status())
                .isEqualTo(OK.getCode());
    }

    @Test
    void fullStateAcceptsOnlyWritesThatNeedNoSpace() {
        driver.applyWrite("r", createRemember("kept", "tea", null));
        int acceptedCount = 1;
        while (acceptedCount < MAX_MEMORY_BYTES && driver.applyForget("r" + acceptedCount) == OK) {
            acceptedCount++;
        }
        EngineStatistics full = driver.getStatistics();
        assertThat(full.fingerprintBytes()).isEqualTo(8L * acceptedCount);
        assertThat(full.logicalBytes() + full.fingerprintBytes())
                .isBetween(MAX_MEMORY_BYTES - 7L, (long) MAX_MEMORY_BYTES);

        assertThat(driver.applyWrite("failing", new Operation.Forget(toBytes("kept"), 7)))
                .isEqualTo(MEMORY_FULL);
        assertThat(driver.log.applyOperations("empty", new Operation.ForgetAll()))
                .isEqualTo(MEMORY_FULL);
        driver.evictResults(acceptedCount);
        assertThat(driver.getStatistics().fingerprintBytes()).isEqualTo(full.fingerprintBytes());
        assertThat(driver.applyWrite("freeing", createForget("kept"))).isEqualTo(OK);
        assertThat(driver.applyForget("r" + acceptedCount)).isEqualTo(OK);
    }

    @Test
    void finiteRetentionFreesOnlyOlderFingerprintsAlsoOfPartitionWithoutWrites() {
        applyForgets("old", 1_000);
        driver.evictResults(600);
        driver.log.nowMs += 2 * DAY_MS;
        List<String> recentIds = applyForgets("recent", 10);
        driver.evictResults(600);
        driver.reloadSnapshot();
        byte[] change = Settings.decode(Buffers.wrap(driver.log.engine.encodeSettings()))
                .encodeChange((long) MAX_MEMORY_BYTES, DAY_MS);
        driver.log.engine.applySettings(driver.log.getNextIndex(), ByteBuffer.wrap(change), 0, change.length);
        for (int i = 0; i < 600; i++) {
            driver.log.applyWrite(createWrite("other", driver.createUuid7(driver.getWallClockMs()), FORGET));
        }
        driver.reloadSnapshot();

        assertThat(driver.getStatistics().fingerprintCount()).isEqualTo(recentIds.size());
        assertThat(recentIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
        assertThat(driver.applyForget("old0")).isEqualTo(OK);
    }

    @Test
    void fingerprintsLeaveMaxMemoryToWritesWithUuid7() {
        applyForgets("r", MAX_MEMORY_BYTES / Long.BYTES);
        Operation remember = createRemember("m", "x".repeat(MAX_MEMORY_BYTES - 100), null);
        byte[] releasedCommand = WriteCodec.encode(createWrite("n", driver.createUuid7(driver.log.nowMs), remember));
        releasedCommand[0] = CommandRules.VERSION_3;

        assertThat(driver.log.applyCommand(releasedCommand).status()).isEqualTo(MEMORY_FULL.getCode());
        assertThat(driver.applyWrite("other", remember)).isEqualTo(MEMORY_FULL);
        assertThat(driver.applyWrite(driver.createUuid7(driver.log.nowMs), remember))
                .isEqualTo(OK);
        assertThat(driver.applyWrite(driver.createUuid7(driver.log.nowMs), createRemember("n", "x".repeat(100), null)))
                .isEqualTo(MEMORY_FULL);
        assertThat(driver.applyWrite("freeing", createForget("m"))).isEqualTo(OK);
    }

    @Test
    void idsWithoutATimeDoNotFillMaxMemory() {
        driver.finalizeUpgrade();
        Operation remember = createRemember("m", "tea", null);
        for (int number = 0; number < 2 * MAX_MEMORY_BYTES / Long.BYTES; number++) {
            driver.log.nowMs += DAY_MS;

            assertThat(driver.applyWrite("r" + number, remember))
                    .as("write %d of the only memory", number)
                    .isEqualTo(OK);
        }
    }

    @Test
    void finiteRetentionFreesIdsWhoseResultsFit() {
        byte[] change = Settings.decode(Buffers.wrap(driver.log.engine.encodeSettings()))
                .encodeChange(200L << 20, DAY_MS);
        driver.log.engine.applyControl(driver.log.getNextIndex());
        driver.log.engine.applySettings(driver.log.getNextIndex(), ByteBuffer.wrap(change), 0, change.length);
        applyForgets("r", 100);
        driver.evictResults(100);
        assertThat(driver.getStatistics().fingerprintCount()).isEqualTo(100);

        driver.log.nowMs += 2 * DAY_MS;
        driver.evictResults(100);

        assertThat(driver.getStatistics().fingerprintCount()).isZero();
    }

    @Test
    void snapshotsBetweenForcedEvictionsChangeNoResultOrDigest() {
        try (RequestIdDriver reference = new RequestIdDriver(EngineOptions.of(2, MAX_MEMORY_BYTES))) {
            byte[] change = Settings.decode(Buffers.wrap(driver.log.engine.encodeSettings()))
                    .encodeChange(200L << 20, DAY_MS);
            for (EngineDriver log : List.of(driver.log, reference.log)) {
                log.engine.applyControl(log.getNextIndex());
                log.engine.applySettings(log.getNextIndex(), ByteBuffer.wrap(change), 0, change.length);
            }
            SplittableRandom random = new SplittableRandom(1);
            for (int step = 0; step < 5_000; step++) {
                driver.log.nowMs += random.nextInt(100) == 0 ? random.nextLong(2 * DAY_MS) : 1;
                reference.log.nowMs = driver.log.nowMs;
                String requestId =
                        random.nextInt(4) == 0 ? driver.createUuid7(driver.log.nowMs) : "r" + random.nextInt(500);
                WriteRequest write = createWrite("n" + random.nextInt(3), requestId, FORGET);
                assertThat(driver.log.applyWrite(write)).isEqualTo(reference.log.applyWrite(write));
                if (random.nextInt(25) == 0) {
                    driver.reloadSnapshot();
                }
                assertThat(driver.log.engine.getDigest()).isEqualTo(reference.log.engine.getDigest());
            }
            assertThat(driver.getStatistics().fingerprintCount()).isBetween(1L, 500L);
        }
    }

    @Test
    void snapshotsWriteEachFingerprintOnce() {
        List<String> requestIds = applyForgets("r", 1_900);
        driver.evictResults(1_000);
        driver.reloadSnapshot();
        applyForgets("later", 2);
        driver.evictResults(2);

        assertThat(driver.reloadSnapshot().getWrittenBytes()).isLessThan(1_000);
        assertThat(requestIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
    }

    private List<String> applyForgets(String prefix, int count) {
        List<String> requestIds =
                IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
        assertThat(requestIds).map(driver::applyForget).containsOnly(OK);
        return requestIds;
    }
}
