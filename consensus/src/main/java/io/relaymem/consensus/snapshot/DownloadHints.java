package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaState;

/** Tells a leader without a quorum whether waiting for a peer's download is the fastest way to get one. */
final class DownloadHints {
    private final ReplicaState state;
    private final PeerTable peers;

    DownloadHints(ReplicaState state, PeerTable peers) {
        this.state = state;
        this.peers = peers;
    }

    void updateHints(boolean isDownloadAdvancing, long nowNanos) {
        peers.setOwnHint(Envelope.DOWNLOADING, isDownloadAdvancing);
        peers.setOwnHint(Envelope.BYPASSES_DOWNLOADS, hasQuorumWithoutDownloads(nowNanos));
    }

    private boolean hasQuorumWithoutDownloads(long nowNanos) {
        int downloadingMask = peers.findNodesWithHint(Envelope.DOWNLOADING, nowNanos);
        if (downloadingMask == 0) {
            return false;
        }
        Quorum quorum = peers.countReachable(state.getApplied().hasFence() ? Layer.RAFT : Layer.LEGACY, nowNanos);
        for (int mask = downloadingMask; mask != 0; mask &= mask - 1) {
            quorum.remove(Integer.numberOfTrailingZeros(mask));
        }
        return quorum.hasCurrentMajority();
    }
}
