package io.relaymem.consensus.state;

/**
 * Bounds the in-memory log while snapshots are slower than writes, or fail.
 *
 * @param isFull whether this node's committed entries above its snapshot have reached the limit
 * @param refusesWrites whether this node is full, or a majority cannot be formed without a full node
 * @param refusesEntries whether this node is so far above the limit that it ignores a leader's entries
 * @param yieldsLeadership whether this node is full, and a majority could accept writes without it
 */
public record LogPressure(boolean isFull, boolean refusesWrites, boolean refusesEntries, boolean yieldsLeadership) {
    public static final LogPressure NONE = new LogPressure(false, false, false, false);
}
