package io.relaymem.engine;

import static io.relaymem.engine.RequestIdDriver.DAY_MS;
import static io.relaymem.engine.RequestIdDriver.FORGET;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.WriteStatus.FINGERPRINTS_FULL;
import static io.relaymem.engine.WriteStatus.OK;
import static io.relaymem.engine.WriteStatus.REQUEST_ID_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.store.DamagedStateException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From cluster version 2 on, snapshots hold the fingerprints, and the engine reads them there. */
final class FingerprintArchiveTest {
    /** A partition keeps 11 results, and writes a run of 4 fingerprints. */
    private static final EngineOptions OPTIONS = EngineOptions.of(2, 100_000).withRequestIdRetentionMs(0);

    @AutoClose
    private final RequestIdDriver driver = new RequestIdDriver(OPTIONS);

    private SnapshotCopy snapshot;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void snapshotsChangeNoResultOrDigestAndNoRetryAppliesWithinTheRetention(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long retentionMs = seed % 2 == 0 ? 5 * DAY_MS : Long.MAX_VALUE;
        Map<Integer, Long> writeTimesMs = new HashMap<>();
        SnapshotCopy openSnapshot = null;
        try (RequestIdDriver reference = new RequestIdDriver(OPTIONS)) {
            for (int step = 0; step < 15_000; step++) {
                if (step == 1_000) {
                    List.of(driver, reference).forEach(node -> {
                        node.finalizeUpgrade();
                        node.applySettings(node.log.engine.getSettings().encodeChange(null, retentionMs));
                    });
                }
                driver.log.nowMs += random.nextInt(500) == 0 ? random.nextLong(2 * DAY_MS) : 300;
                reference.log.nowMs = driver.log.nowMs;
                int number = random.nextInt(6_000);
                WriteRequest write = createWrite("n" + number % (seed <= 2 ? 1 : 50), "r" + number, FORGET);
                ApplyResult result = driver.log.applyWrite(write);
                assertThat(result).isEqualTo(reference.log.applyWrite(write));
                assertThat(driver.log.engine.getDigest()).isEqualTo(reference.log.engine.getDigest());
                Long writtenAtMs = writeTimesMs.get(number);
                if (result.status() == OK.getCode() && result.index() == driver.log.engine.getAppliedIndex()) {
                    assertThat(writtenAtMs == null || driver.log.nowMs - writtenAtMs > retentionMs)
                            .isTrue();
                    writeTimesMs.put(number, driver.log.nowMs);
                } else {
                    assertThat(writtenAtMs).isNotNull();
                }
                openSnapshot = continueSnapshot(openSnapshot, random);
            }
        }
        long fingerprintCount = driver.getStatistics().fingerprintCount();
        if (retentionMs == Long.MAX_VALUE) {
            assertThat(fingerprintCount).isEqualTo(writeTimesMs.size());
        } else {
            assertThat(fingerprintCount).isBetween(1L, writeTimesMs.size() * 3L / 4);
        }
    }

    @Test
    void storedFingerprintsLeaveRamAndAreRewrittenFewTimes() {
        driver.finalizeUpgrade();
        long writtenBytes = 0;
        for (int round = 0; round < 200; round++) {
            applyForgets("r" + round + "-", 200);
            writtenBytes += takeSnapshot().getWrittenBytes();
        }

        assertThat(driver.log.reclaimAll()).isLessThan(40_000);
        assertThat(snapshot.getTotalBytes()).isBetween(399_000L, 430_000L);
        assertThat(writtenBytes).isLessThan(15 * snapshot.getTotalBytes());
        assertThat(snapshot.parts.values())
                .filteredOn(part -> part.length > 100)
                .hasSizeLessThan(10);
        snapshot.restoreInto(driver.log.engine, 1_000);
        assertThat(driver.getStatistics().offHeapBytes()).isLessThan(40_000);
        assertThat(IntStream.range(0, 39_000).mapToObj(number -> "r" + number / 200 + "-" + number % 200))
                .map(driver::applyForget)
                .containsOnly(REQUEST_ID_EXPIRED);
    }

    @Test
    void expiredFingerprintsLeaveTheSnapshot() {
        driver.finalizeUpgrade();
        driver.applySettings(driver.log.engine.getSettings().encodeChange(null, 3 * DAY_MS));
        applyForgets("old", 5_000);
        driver.log.nowMs += 2 * DAY_MS;
        List<String> recentIds = applyForgets("recent", 1_000);
        assertThat(takeSnapshot().getTotalBytes()).isGreaterThan(59_000);
        driver.log.nowMs += 2 * DAY_MS;
        driver.evictResults(20);

        assertThat(takeSnapshot().getTotalBytes()).isLessThan(15_000);
        assertThat(recentIds).map(driver::applyForget).containsOnly(REQUEST_ID_EXPIRED);
        assertThat(driver.applyForget("old0")).isEqualTo(OK);
    }

    @Test
    void limitRefusesTheLastWritesInLogOrderAndLosesNothing() {
        driver.finalizeUpgrade();
        setLimit(20);
        MemoryEngine engine = driver.log.engine;
        long firstIndex = driver.log.getNextIndex();
        List<ApplyResult> results = new ArrayList<>();
        for (int number = 0; number < 40; number++) {
            byte[] command = WriteCodec.encode(createWrite("n" + number, "r", createRemember("m", "tea", null)));
            engine.submitWrite(
                    1,
                    firstIndex + number,
                    driver.log.nowMs,
                    ByteBuffer.wrap(command),
                    0,
                    command.length,
                    results::add);
        }
        engine.applyPendingEntries();

        results.sort(Comparator.comparingLong(ApplyResult::index));
        assertThat(results.subList(0, 20)).allMatch(result -> result.status() == OK.getCode());
        assertThat(results.subList(20, 40)).allMatch(result -> result.status() == FINGERPRINTS_FULL.getCode());
        assertThat(driver.getStatistics().memoryCount()).isEqualTo(20);
        assertThat(driver.log.applyWrite(createWrite("n0", "r", createRemember("m", "tea", null))))
                .isEqualTo(results.getFirst());
        assertThat(FINGERPRINTS_FULL.toException(createWrite("n", "r", FORGET), 0))
                .hasMessageContaining("max-fingerprints");
        driver.applyNewWrites(1);
        driver.reloadSnapshot();
        assertThat(driver.applyForget("late")).isEqualTo(FINGERPRINTS_FULL);
        setLimit(21);
        assertThat(driver.applyForget("late")).isEqualTo(OK);
    }

    @Test
    void retryOfAStoredFingerprintIsStrippedAndCountsAsDiskReads() {
        driver.finalizeUpgrade();
        Operation remember = createRemember("m", "erased text", null);
        driver.applyWrite("first", remember);
        applyForgets("r", 100);
        takeSnapshot();
        byte[] retry = WriteCodec.encode(createWrite("n", "first", remember));
        byte[] timed = WriteCodec.encode(createWrite("n", driver.createUuid7(driver.log.nowMs), remember));

        assertThat(driver.log.engine.stripRepeatedCommand(retry)).hasSizeLessThan(retry.length);
        assertThat(driver.log.engine.estimateRewrittenBytes(retry)).isGreaterThan(1 << 20);
        assertThat(driver.log.engine.estimateRewrittenBytes(timed)).isZero();
    }

    @Test
    void damagedRunStopsOnlyAWriteThatReadsIt() {
        driver.finalizeUpgrade();
        applyForgets("r", 100);
        byte[] run = List.copyOf(takeSnapshot().parts.values()).getLast();
        run[run.length - 5] ^= 1;

        driver.applyNewWrites(10);
        assertThatThrownBy(() -> applyForgets("r", 2)).isInstanceOf(DamagedStateException.class);
    }

    /** Advances, aborts, commits or loads a snapshot of {@link #driver}. Returns the one that is open. */
    private SnapshotCopy continueSnapshot(SnapshotCopy openSnapshot, SplittableRandom random) {
        if (random.nextInt(5) == 0) {
            driver.log.engine.freeGarbage();
        }
        if (openSnapshot == null) {
            if (random.nextInt(300) == 0) {
                takeSnapshot().restoreInto(driver.log.engine, 1 + random.nextInt(5_000));
            }
            return random.nextInt(30) == 0 ? new SnapshotCopy(driver.log.engine, snapshot) : null;
        }
        if (random.nextInt(100) == 0) {
            openSnapshot.snapshot.abort();
            return null;
        }
        if (!openSnapshot.readChunk(1 + random.nextInt(8_000))) {
            return openSnapshot;
        }
        snapshot = openSnapshot;
        return null;
    }

    private SnapshotCopy takeSnapshot() {
        snapshot = new SnapshotCopy(driver.log.engine, snapshot).readAll();
        driver.log.freeAllGarbage();
        return snapshot;
    }

    private void setLimit(long fingerprintCount) {
        driver.applySettings(driver.log.engine.getSettings().encodeChange(null, null, null, fingerprintCount));
    }

    private List<String> applyForgets(String prefix, int count) {
        List<String> requestIds =
                IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
        for (String requestId : requestIds) {
            driver.log.nowMs += 1_000;
            assertThat(driver.applyForget(requestId)).isEqualTo(OK);
        }
        return requestIds;
    }
}
