package io.relaymem.consensus.view;

import io.relaymem.consensus.numbering.ClientNumbering;

/**
 * What any thread needs to answer probes (docs/internals/probes.md). Get it after the request has arrived, and use it only for that
 * request. The methods return client indexes, at or above the last write of their kind to the namespace.
 *
 * @param contextHash covers the origin and the leaders of the history, the voters and their generations, and the epoch of the durable end
 * @param voterMask the voters of the latest durable membership, which include this node
 * @param leader whether this node leads in that epoch, and has applied an entry of it
 * @param durableEndIndex the history index of the last durable entry
 * @param roundTripNanos the measured round trip to the peers, which affects only how long a recall waits
 */
public record ReportView(
        long contextHash,
        int voterMask,
        boolean leader,
        long durableEndIndex,
        long roundTripNanos,
        ClientNumbering numbering,
        LastWriteTable durableWrites,
        LastWriteTable committedWrites) {

    /**
     * Returns this view with {@code nodeIdMask} in its context. No node counts itself as lagging, so a report confirms no result
     * of a node in that mask, which could miss an expiry.
     */
    public ReportView withLaggingPeers(int nodeIdMask) {
        return nodeIdMask == 0
                ? this
                : new ReportView(
                        contextHash + nodeIdMask,
                        voterMask,
                        leader,
                        durableEndIndex,
                        roundTripNanos,
                        numbering,
                        durableWrites,
                        committedWrites);
    }

    public long getReportedIndex(long namespaceHash) {
        return leader ? getCommittedIndex(namespaceHash) : getDurableIndex(namespaceHash);
    }

    /** The bound can be that of a truncated entry, at an index that an idle history never reaches. */
    public long getDurableIndex(long namespaceHash) {
        return toClientIndex(Math.min(durableWrites.getBound(namespaceHash), durableEndIndex));
    }

    public long getCommittedIndex(long namespaceHash) {
        return toClientIndex(committedWrites.getBound(namespaceHash));
    }

    public boolean hasLostIndexes() {
        return !numbering.lostRanges().isEmpty();
    }

    /** Returns whether only a history that a restore discarded can have assigned {@code clientIndex}. */
    public boolean isLost(long clientIndex) {
        return numbering.isLost(clientIndex);
    }

    private long toClientIndex(long historyIndex) {
        return historyIndex + numbering.offsets().index();
    }
}
