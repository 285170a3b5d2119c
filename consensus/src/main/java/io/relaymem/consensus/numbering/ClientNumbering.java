package io.relaymem.consensus.numbering;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Maps the history's consecutive indexes, and its epochs, to those that clients see. They are equal until an {@link
 * IndexJump} is applied. Logs and replication never see a jump.
 *
 * @param offsets the offsets of the last applied entry
 * @param fenceOffsets the offsets with which the fence was applied, so that later jumps do not move it
 * @param lostRanges the client indexes that restores skipped, in ascending order
 */
public record ClientNumbering(
        HistoryOrigin origin, Offsets offsets, Offsets fenceOffsets, List<IndexRange> lostRanges) {
    public static final ClientNumbering INITIAL =
            new ClientNumbering(HistoryOrigin.EMPTY, new Offsets(0, 0), new Offsets(0, 0), List.of());

    /** Beyond this count, the two oldest ranges are merged, which also refuses the valid indexes between them. */
    static final int MAX_LOST_RANGE_COUNT = 100;

    /** A node that lags behind a jump names later leaders under the old offset. No entry may have those epochs. */
    private static final long MIN_EPOCH_JUMP = 1024;

    /** What is added to an entry's history index and history epoch. */
    public record Offsets(long index, long epoch) {}

    public ClientNumbering {
        lostRanges = List.copyOf(lostRanges);
    }

    /** Returns whether the entry at {@code historyIndex} ends the restored backup, so that a jump must follow it. */
    public boolean isEndOfBackup(long historyIndex) {
        return origin.isBackup() && historyIndex + offsets.index == origin.backupIndex();
    }

    /** Returns whether only a history that a restore discarded can have assigned {@code clientIndex}. */
    public boolean isLost(long clientIndex) {
        for (int i = lostRanges.size() - 1;
                i >= 0 && clientIndex <= lostRanges.get(i).last();
                i--) {
            if (lostRanges.get(i).contains(clientIndex)) {
                return true;
            }
        }
        return false;
    }

    public ClientNumbering withOrigin(HistoryOrigin newOrigin) {
        return new ClientNumbering(newOrigin, offsets, fenceOffsets, lostRanges);
    }

    /** Returns the numbering from the fence on. */
    public ClientNumbering withFence() {
        return new ClientNumbering(origin, offsets, offsets, lostRanges);
    }

    /**
     * Returns the numbering from the entry of {@code jump} on. Only the jump of a restore loses the skipped indexes: after
     * any other, they stand for writes whose effects the state includes.
     */
    public ClientNumbering withJump(IndexJump jump, long historyIndex, long historyEpoch) {
        Offsets raised = new Offsets(
                Math.max(offsets.index, jump.minIndex() - historyIndex),
                Math.max(offsets.epoch + MIN_EPOCH_JUMP, jump.minEpoch() - historyEpoch));
        List<IndexRange> ranges = new ArrayList<>(lostRanges);
        if (isEndOfBackup(historyIndex - 1)) {
            ranges.add(new IndexRange(historyIndex + offsets.index, historyIndex + raised.index - 1));
        }
        if (ranges.size() > MAX_LOST_RANGE_COUNT) {
            IndexRange oldest = ranges.removeFirst();
            ranges.set(0, new IndexRange(oldest.first(), ranges.getFirst().last()));
        }
        return new ClientNumbering(origin, raised, fenceOffsets, ranges);
    }

    public int getEncodedSize() {
        return (origin.isBackup() ? HistoryOrigin.MAX_ENCODED_BYTES : 1) + 1 + (4 + 2 * lostRanges.size()) * Long.BYTES;
    }

    public void encode(ByteBuffer output) {
        origin.encode(output);
        output.putLong(offsets.index).putLong(offsets.epoch);
        output.putLong(fenceOffsets.index).putLong(fenceOffsets.epoch);
        output.put((byte) lostRanges.size());
        lostRanges.forEach(range -> output.putLong(range.first()).putLong(range.last()));
    }

    public static ClientNumbering decode(ByteBuffer input) {
        HistoryOrigin origin = HistoryOrigin.decode(input);
        Offsets offsets = new Offsets(input.getLong(), input.getLong());
        Offsets fenceOffsets = new Offsets(input.getLong(), input.getLong());
        List<IndexRange> ranges = new ArrayList<>();
        for (int remaining = input.get(); remaining > 0; remaining--) {
            ranges.add(new IndexRange(input.getLong(), input.getLong()));
        }
        return new ClientNumbering(origin, offsets, fenceOffsets, ranges);
    }
}
