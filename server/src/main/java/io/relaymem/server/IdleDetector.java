package io.relaymem.server;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.view.ClusterView;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the replica's periodic timers may be postponed to one wake-up in each {@link #WAKEUP_INTERVAL_NANOS}:
 * while no request is open, the view is stable and every leader is heard from. No timer affects safety. See
 * journal/idle-cpu.md.
 */
final class IdleDetector {
    /** An idle leader sends its heartbeats at this interval, which is a third of the election timeout. */
    static final long WAKEUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Every request has been answered after this time. */
    static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After one missed heartbeat, timers are exact again, so that the followers do not campaign at the same instant. */
    static final long MAX_LEADER_SILENCE_NANOS = WAKEUP_INTERVAL_NANOS * 3 / 2;

    /** A shorter wait may be for something other than the periodic timers. */
    static final long MIN_POSTPONED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    private final long[] contactNanosByNodeId = new long[ClusterLimits.MAX_NODE_COUNT + 1];
    private int senderMask;
    private boolean hasNewRequest = true;
    private long viewVersion;
    private long activityNanos;

    void recordRequest() {
        hasNewRequest = true;
    }

    void recordMessage(int senderId) {
        senderMask |= 1 << senderId;
    }

    /** Returns whether node {@code nodeId} may sleep for longer than the {@code waitNanos} that its replica asks for. */
    boolean canPostponeTimers(int nodeId, ClusterView view, long waitNanos, long nowNanos) {
        if (hasNewRequest || view.version() != viewVersion) {
            hasNewRequest = false;
            viewVersion = view.version();
            activityNanos = nowNanos;
        }
        for (; senderMask != 0; senderMask &= senderMask - 1) {
            contactNanosByNodeId[Integer.numberOfTrailingZeros(senderMask)] = nowNanos;
        }
        return nowNanos - activityNanos >= IDLE_DELAY_NANOS
                && waitNanos >= MIN_POSTPONED_WAIT_NANOS
                && view.servesRecalls()
                && view.leader() != ClusterView.NO_NODE
                && !isLeaderSilent(view.layers().legacyLeader(), nodeId, nowNanos)
                && !isLeaderSilent(view.layers().raftLeader(), nodeId, nowNanos);
    }

    private boolean isLeaderSilent(int leaderId, int nodeId, long nowNanos) {
        return leaderId != ClusterView.NO_NODE
                && leaderId != nodeId
                && nowNanos - contactNanosByNodeId[leaderId] > MAX_LEADER_SILENCE_NANOS;
    }
}
