package io.relaymem.consensus.read;

import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;

/**
 * Tells the leaders whether this node needs each commit at once. Probed recalls and those with {@code min_index} do. A barrier gets
 * the commit position with the leader's reply.
 */
public final class CommitDemand {
    private static final int HOLD_CONTACT_COUNT = 4;

    private final ReplicaContext context;
    private final PeerTable peers;
    private volatile boolean hasNewDemand;
    private long demandEndNanos;

    public CommitDemand(ReplicaContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
        this.demandEndNanos = context.getNowNanos();
    }

    /** Any thread may call this. */
    public void recordDemand() {
        if (!hasNewDemand) {
            hasNewDemand = true;
        }
    }

    public void updateHint(long nowNanos) {
        // While the demand is recent, the flag stays set, so that the client loops only read its cache line.
        long holdNanos = HOLD_CONTACT_COUNT * context.getTimeouts().getContactNanos();
        if (demandEndNanos - nowNanos < holdNanos / 2 && hasNewDemand) {
            hasNewDemand = false;
            demandEndNanos = nowNanos + holdNanos;
        }
        peers.setOwnHint(Envelope.ACCEPTS_LATE_COMMITS, nowNanos - demandEndNanos >= 0);
    }
}
