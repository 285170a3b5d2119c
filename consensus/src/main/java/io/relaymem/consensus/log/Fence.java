package io.relaymem.consensus.log;

/**
 * The entry that passes write ownership to Raft.
 *
 * @param position the position of the entry in the Raft log
 * @param epoch E, the history epoch of the entry
 * @param lastLegacy the last legacy entry of the history; its index is F
 */
public record Fence(Position position, long epoch, Position lastLegacy) {
    /** Returns the history index of the Raft entry at {@code raftIndex}. */
    public long toHistoryIndex(long raftIndex) {
        return lastLegacy.index() + 1 + (raftIndex - position.index());
    }

    /** Returns the history epoch of a Raft entry of {@code term}. */
    public long toHistoryEpoch(long term) {
        return epoch + (term - position.epoch());
    }
}
