package io.relaymem.engine.snapshot;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;

/** The scalar values of a snapshot. Its {@code digest} lets a restore verify the state that it built. */
record Summary(
        int dimension,
        long index,
        long digest,
        long lastTimestampMs,
        long requestIdHeadOffset,
        long evictedRequestTimeMs,
        Settings settings) {
    private static final int FORMAT_VERSION = 1;

    static Summary of(EngineState state) {
        return new Summary(
                state.getDimension(),
                state.getMemories().getAppliedIndex(),
                state.computeDigest(),
                state.getLastTimestampMs(),
                state.getRequestIds().getEntries().getHeadOffset(),
                state.getRequestIds().getEvictedRequestTimeMs(),
                state.getSettings());
    }

    static Summary decode(ByteBuffer input) {
        int version = input.getInt();
        if (version != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "snapshot format version is " + version + ", expected " + FORMAT_VERSION);
        }
        return new Summary(
                input.getInt(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                Settings.decode(input));
    }

    byte[] encode() {
        return Buffers.allocate(2 * Integer.BYTES + 5 * Long.BYTES + Settings.ENCODED_BYTES)
                .putInt(FORMAT_VERSION)
                .putInt(dimension)
                .putLong(index)
                .putLong(digest)
                .putLong(lastTimestampMs)
                .putLong(requestIdHeadOffset)
                .putLong(evictedRequestTimeMs)
                .put(settings.encode())
                .array();
    }
}
