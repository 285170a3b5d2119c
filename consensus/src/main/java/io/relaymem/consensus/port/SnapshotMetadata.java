package io.relaymem.consensus.port;

import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.log.Position;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the log established up to a snapshot's last entry, apart from the state machine's content.
 *
 * @param position the last entry that the snapshot covers; a legacy position if {@code fence} is null
 * @param timestampMs the timestamp of that entry
 * @param history not part of the encoded form, so that neither the snapshot's id nor a backup includes it
 */
public record SnapshotMetadata(
        Position position,
        long timestampMs,
        boolean raftEnabled,
        @Nullable Fence fence,
        boolean finalized,
        LeaderHistory history) {
    /** The size of the encoded form. */
    public static final int ENCODED_BYTES = 8 * Long.BYTES + 2;

    public SnapshotMetadata(
            Position position, long timestampMs, boolean raftEnabled, @Nullable Fence fence, boolean finalized) {
        this(position, timestampMs, raftEnabled, fence, finalized, LeaderHistory.INITIAL);
    }

    public SnapshotMetadata withHistory(LeaderHistory value) {
        return new SnapshotMetadata(position, timestampMs, raftEnabled, fence, finalized, value);
    }

    /** Returns the client-visible index of the last entry. */
    public long getClientIndex() {
        return fence == null ? position.index() : fence.toClientIndex(position.index());
    }

    /** Returns the last covered position of {@code layer}. Before the fence, no Raft entry is covered. */
    public Position getLastPosition(Layer layer) {
        if (layer == position.layer()) {
            return position;
        }
        return fence == null ? new Position(Layer.RAFT, 0, 0) : fence.lastLegacy();
    }

    /** Writes {@link #ENCODED_BYTES} bytes at the position of {@code output}. A fence epoch of 0 means no fence. */
    public void encode(ByteBuffer output) {
        Fence encoded = fence == null ? new Fence(Position.ORIGIN, 0, Position.ORIGIN) : fence;
        output.putLong(encoded.position().epoch())
                .putLong(encoded.position().index())
                .putLong(encoded.epoch());
        output.putLong(encoded.lastLegacy().epoch())
                .putLong(encoded.lastLegacy().index());
        output.putLong(position.epoch()).putLong(position.index()).putLong(timestampMs);
        output.put((byte) (raftEnabled ? 1 : 0)).put((byte) (finalized ? 1 : 0));
    }

    public static SnapshotMetadata decode(ByteBuffer input) {
        Fence fence = new Fence(
                new Position(Layer.RAFT, input.getLong(), input.getLong()),
                input.getLong(),
                new Position(Layer.LEGACY, input.getLong(), input.getLong()));
        boolean hasFence = fence.epoch() != 0;
        Position position = new Position(hasFence ? Layer.RAFT : Layer.LEGACY, input.getLong(), input.getLong());
        return new SnapshotMetadata(
                position, input.getLong(), input.get() != 0, hasFence ? fence : null, input.get() != 0);
    }
}
