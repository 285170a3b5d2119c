package io.relaymem.engine;

import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RequestIds;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Sends writes with chosen request ids to the namespace {@code n}, and steps the cluster's wall clock. */
final class RequestIdDriver implements AutoCloseable {
    static final long MINUTE_MS = 60_000;
    static final long DAY_MS = 1_440 * MINUTE_MS;
    static final Operation FORGET = createForget("m");

    final EngineDriver log;

    private final SplittableRandom random = new SplittableRandom(1);
    private SnapshotCopy latestSnapshot;
    private long wallOffsetMs;

    RequestIdDriver(EngineOptions options) {
        log = new EngineDriver(options);
    }

    long getWallClockMs() {
        return log.nowMs + wallOffsetMs;
    }

    void setWallOffsetMs(long offsetMs) {
        wallOffsetMs = offsetMs;
        log.engine.applyWallOffset(log.getNextIndex(), log.nowMs, offsetMs);
    }

    /** Raises the cluster version to 2. */
    void finalizeUpgrade() {
        applySettings(log.engine.getSettings().withClusterVersion(2).encode());
    }

    void applySettings(byte[] payload) {
        log.engine.applySettings(log.getNextIndex(), ByteBuffer.wrap(payload), 0, payload.length);
    }

    String createUuid7(long timeMs) {
        return RequestIds.generateId(timeMs, random);
    }

    WriteStatus applyForget(String requestId) {
        return applyWrite(requestId, FORGET);
    }

    WriteStatus applyWrite(String requestId, Operation operation) {
        return WriteStatus.fromCode(
                log.applyWrite(createWrite("n", requestId, operation)).status());
    }

    /** Applies writes with new UUIDv7 ids of the cluster's time, requires that they succeed, and returns the ids. */
    List<String> applyNewWrites(int count) {
        List<String> requestIds = Stream.generate(() -> createUuid7(getWallClockMs()))
                .limit(count)
                .toList();
        requestIds.forEach(requestId -> assertThat(applyForget(requestId)).isEqualTo(WriteStatus.OK));
        return requestIds;
    }

    /** Lets the retention pass, and applies {@code writeCount} new writes, each of which evicts at least two results. */
    void evictResults(int writeCount) {
        log.nowMs += 11 * MINUTE_MS;
        applyNewWrites(writeCount);
    }

    /** Takes an incremental snapshot, and replaces the state with it. */
    SnapshotCopy reloadSnapshot() {
        latestSnapshot = new SnapshotCopy(log.engine, latestSnapshot).readAll();
        latestSnapshot.restoreInto(log.engine, 1_000);
        return latestSnapshot;
    }

    EngineStatistics getStatistics() {
        return log.engine.getStatistics();
    }

    @Override
    public void close() {
        log.close();
    }
}
