package io.relaymem.engine.snapshot;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.SummarySections;
import java.nio.ByteBuffer;

/**
 * The scalar values of a snapshot. Its {@code digest} lets a restore verify the state that it built.
 *
 * @param sections the encoded {@link SummarySections}, which fill the rest of the frame; version 1 has none
 */
record Summary(
        int dimension,
        long index,
        long digest,
        long lastTimestampMs,
        long requestIdHeadOffset,
        long evictedRequestTimeMs,
        Settings settings,
        byte[] sections) {
    private static final int FORMAT_VERSION = 2;

    static Summary of(EngineState state) {
        return new Summary(
                state.getDimension(),
                state.getAppliedIndex(),
                state.computeDigest(),
                state.getLastTimestampMs(),
                state.getRequestIds().getVersion2Ids().getHeadOffset(),
                state.getRequestIds().getVersion2Ids().getWatermarkMs(),
                state.getSettings(),
                state.getSections().encode());
    }

    static Summary decode(ByteBuffer input) {
        int version = input.getInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "snapshot format version is " + version + ", expected 1 to " + FORMAT_VERSION);
        }
        return new Summary(
                input.getInt(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                Settings.decode(input),
                Buffers.readArray(input, input.remaining()));
    }

    byte[] encode() {
        byte[] encodedSettings = settings.encode();
        return Buffers.allocate(2 * Integer.BYTES + 5 * Long.BYTES + encodedSettings.length + sections.length)
                .putInt(FORMAT_VERSION)
                .putInt(dimension)
                .putLong(index)
                .putLong(digest)
                .putLong(lastTimestampMs)
                .putLong(requestIdHeadOffset)
                .putLong(evictedRequestTimeMs)
                .put(encodedSettings)
                .put(sections)
                .array();
    }
}
