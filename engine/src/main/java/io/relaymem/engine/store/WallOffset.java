package io.relaymem.engine.store;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.StableHash;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * The nodes' median wall clock minus the entries' timestamps, which count elapsed time. It is 0 until the wall clocks are
 * stepped. TTLs and retentions use timestamps; times that clients see or send are converted with this offset.
 */
public final class WallOffset implements SummarySection {
    /** An offset that has lasted this long is no longer expected to be reverted. */
    private static final long STABLE_AFTER_MS = Duration.ofHours(1).toMillis();

    private volatile long offsetMs;
    private long previousStableOffsetMs;
    private long changeTimestampMs;

    /** Any thread may call this. */
    public long getOffsetMs() {
        return offsetMs;
    }

    /** Returns the last offset that had lasted for {@link #STABLE_AFTER_MS} at {@code timestampMs}, or 0. */
    public long getStableOffsetMs(long timestampMs) {
        return timestampMs - changeTimestampMs >= STABLE_AFTER_MS ? offsetMs : previousStableOffsetMs;
    }

    public void setOffsetMs(long newOffsetMs, long timestampMs) {
        previousStableOffsetMs = getStableOffsetMs(timestampMs);
        changeTimestampMs = timestampMs;
        offsetMs = newOffsetMs;
    }

    /** Returns the cluster's wall clock at {@code timestampMs}. Unlike a timestamp, it can decrease along the log. */
    public long toWallClockMs(long timestampMs) {
        return Math.max(0, timestampMs + offsetMs);
    }

    /** Like {@link #toWallClockMs}, but without a recent backward step, which the clients' clocks may not have made. */
    public long toLatestWallClockMs(long timestampMs) {
        return timestampMs + Math.max(offsetMs, getStableOffsetMs(timestampMs));
    }

    @Override
    public byte[] encodeSection() {
        return Buffers.allocate(3 * Long.BYTES)
                .putLong(offsetMs)
                .putLong(previousStableOffsetMs)
                .putLong(changeTimestampMs)
                .array();
    }

    @Override
    public void restoreSection(ByteBuffer input) {
        offsetMs = input.getLong();
        previousStableOffsetMs = input.getLong();
        changeTimestampMs = input.getLong();
    }

    @Override
    public long getSectionDigest() {
        return (offsetMs | previousStableOffsetMs | changeTimestampMs) == 0
                ? 0
                : StableHash.HASHER.hashLongLongLongToLong(offsetMs, previousStableOffsetMs, changeTimestampMs);
    }
}
