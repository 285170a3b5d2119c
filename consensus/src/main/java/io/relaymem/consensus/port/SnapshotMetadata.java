package io.relaymem.consensus.port;

import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the log established up to a snapshot's last entry, apart from the state machine's content.
 *
 * @param position the last entry that the snapshot covers; a legacy position if {@code fence} is null
 * @param timestampMs the timestamp of that entry
 * @param wallOffsetMs what converts {@code timestampMs} to the wall clock
 * @param membership null while the cluster has its initial one
 * @param history not part of the encoded form, so that neither the snapshot's id nor a backup includes it
 */
public record SnapshotMetadata(
        Position position,
        long timestampMs,
        boolean raftEnabled,
        @Nullable Fence fence,
        boolean finalized,
        long wallOffsetMs,
        ClientNumbering numbering,
        int clusterVersion,
        @Nullable Membership membership,
        LeaderHistory history) {
    private static final int VERSION_1_BYTES = 8 * Long.BYTES + 2;

    /** Starts version 2, which adds the wall offset and the numbering. Version 1 starts with a Raft term, which is never negative. */
    private static final long VERSION_2_TAG = Long.MIN_VALUE + 2;

    /** Precedes a cluster version above the first. Version 1 or 2 follows that. */
    private static final long CLUSTER_VERSION_TAG = Long.MIN_VALUE + 3;

    /** Precedes a changed membership, which follows the cluster version. */
    private static final long MEMBERSHIP_TAG = Long.MIN_VALUE + 4;

    public SnapshotMetadata(
            Position position, long timestampMs, boolean raftEnabled, @Nullable Fence fence, boolean finalized) {
        this(
                position,
                timestampMs,
                raftEnabled,
                fence,
                finalized,
                0,
                ClientNumbering.INITIAL,
                NodeVersions.FIRST_VERSION,
                null,
                LeaderHistory.INITIAL);
    }

    public SnapshotMetadata withHistory(LeaderHistory value) {
        return new SnapshotMetadata(
                position,
                timestampMs,
                raftEnabled,
                fence,
                finalized,
                wallOffsetMs,
                numbering,
                clusterVersion,
                membership,
                value);
    }

    /**
     * Returns the metadata with which a cluster starts from the backup {@code backupId}. Before the fence, Raft is disabled
     * again, so that no fence can precede the jump. The membership is the new cluster's.
     */
    public SnapshotMetadata toRestored(long backupId) {
        ClientNumbering restored = numbering.withOrigin(new HistoryOrigin(getClientIndex(), backupId));
        return new SnapshotMetadata(
                position,
                timestampMs,
                fence != null,
                fence,
                finalized,
                wallOffsetMs,
                restored,
                clusterVersion,
                null,
                LeaderHistory.INITIAL);
    }

    /** Returns the time of the last entry on the cluster's wall clock. */
    public long getWallClockMs() {
        return timestampMs + wallOffsetMs;
    }

    /** Returns the client-visible index of the last entry. */
    public long getClientIndex() {
        return getHistoryIndex() + numbering.offsets().index();
    }

    /** Returns the number of entries of the history that the snapshot covers. */
    public long getHistoryIndex() {
        return fence == null ? position.index() : fence.toHistoryIndex(position.index());
    }

    /** Returns the last covered position of {@code layer}. Before the fence, no Raft entry is covered. */
    public Position getLastPosition(Layer layer) {
        if (layer == position.layer()) {
            return position;
        }
        return fence == null ? new Position(Layer.RAFT, 0, 0) : fence.lastLegacy();
    }

    public int getEncodedSize() {
        return VERSION_1_BYTES
                + (clusterVersion == NodeVersions.FIRST_VERSION ? 0 : Long.BYTES + 1)
                + (membership == null ? 0 : Long.BYTES + Membership.ENCODED_BYTES)
                + (fitsVersion1() ? 0 : 2 * Long.BYTES + numbering.getEncodedSize());
    }

    /** Writes {@link #getEncodedSize} bytes at the position of {@code output}. A fence epoch of 0 means no fence. */
    public void encode(ByteBuffer output) {
        if (clusterVersion != NodeVersions.FIRST_VERSION) {
            output.putLong(CLUSTER_VERSION_TAG).put((byte) clusterVersion);
        }
        if (membership != null) {
            membership.encode(output.putLong(MEMBERSHIP_TAG));
        }
        if (!fitsVersion1()) {
            numbering.encode(output.putLong(VERSION_2_TAG).putLong(wallOffsetMs));
        }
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
        int clusterVersion = skipTag(input, CLUSTER_VERSION_TAG) ? input.get() : NodeVersions.FIRST_VERSION;
        Membership membership = skipTag(input, MEMBERSHIP_TAG) ? Membership.decode(input) : null;
        long wallOffsetMs = 0;
        ClientNumbering numbering = ClientNumbering.INITIAL;
        if (skipTag(input, VERSION_2_TAG)) {
            wallOffsetMs = input.getLong();
            numbering = ClientNumbering.decode(input);
        }
        Fence fence = new Fence(
                new Position(Layer.RAFT, input.getLong(), input.getLong()),
                input.getLong(),
                new Position(Layer.LEGACY, input.getLong(), input.getLong()));
        boolean hasFence = fence.epoch() != 0;
        Position position = new Position(hasFence ? Layer.RAFT : Layer.LEGACY, input.getLong(), input.getLong());
        return new SnapshotMetadata(
                position,
                input.getLong(),
                input.get() != 0,
                hasFence ? fence : null,
                input.get() != 0,
                wallOffsetMs,
                numbering,
                clusterVersion,
                membership,
                LeaderHistory.INITIAL);
    }

    /** Version 1 is written whenever it suffices, because a snapshot's id is a hash of the encoded form. */
    private boolean fitsVersion1() {
        return wallOffsetMs == 0 && numbering.equals(ClientNumbering.INITIAL);
    }

    private static boolean skipTag(ByteBuffer input, long tag) {
        boolean isPresent = input.mark().getLong() == tag;
        if (!isPresent) {
            input.reset();
        }
        return isPresent;
    }
}
