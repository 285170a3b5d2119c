package io.relaymem.server.health;

import io.relaymem.consensus.view.ClusterView;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Decides when an impaired leader may resign, so that a fault of all nodes does not make leadership cycle. Every node sees
 * which leaders were impaired, so all double the holdoff together. See journal/resigning-leaders.md.
 */
final class ResignationPolicy {
    static final long MIN_HOLDOFF_NANOS = TimeUnit.SECONDS.toNanos(5);
    static final long MAX_HOLDOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** A new leader compiles code and catches up first, and its evidence must come from its own term. */
    static final long MIN_TENURE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final int nodeId;
    private int leaderId = ClusterView.NO_NODE;
    private boolean isAttemptCounted;
    private long tenureStartNanos;
    private long holdoffNanos;
    private long holdoffStartNanos;

    /** Since then the leader has been unimpaired, and the holdoff unchanged. */
    private long healthySinceNanos;

    ResignationPolicy(int nodeId) {
        this.nodeId = nodeId;
    }

    /** {@code currentLeaderId} may be this node or {@link ClusterView#NO_NODE}. {@code isImpaired} has each node's report, which outlasts its leadership. */
    void observeLeader(int currentLeaderId, IntPredicate isImpaired, long nowNanos) {
        if (currentLeaderId == ClusterView.NO_NODE) {
            return;
        }
        if (currentLeaderId != leaderId) {
            if (leaderId != ClusterView.NO_NODE && isImpaired.test(leaderId) && !isAttemptCounted) {
                doubleHoldoff(nowNanos);
            }
            leaderId = currentLeaderId;
            isAttemptCounted = false;
            tenureStartNanos = nowNanos;
        }
        if (isImpaired.test(leaderId)) {
            healthySinceNanos = nowNanos;
        } else if (holdoffNanos > 0 && nowNanos - healthySinceNanos >= holdoffNanos) {
            holdoffNanos = holdoffNanos > MIN_HOLDOFF_NANOS ? Math.max(MIN_HOLDOFF_NANOS, holdoffNanos / 2) : 0;
            healthySinceNanos = nowNanos;
        }
    }

    /** Returns whether this node, which is impaired and has a successor, should start a transfer now. */
    boolean tryResign(long nowNanos) {
        boolean isDue = leaderId == nodeId
                && nowNanos - tenureStartNanos >= MIN_TENURE_NANOS
                && (holdoffNanos == 0 || nowNanos - holdoffStartNanos >= holdoffNanos);
        if (isDue) {
            // A transfer that fails holds writes too, so it counts.
            doubleHoldoff(nowNanos);
            isAttemptCounted = true;
        }
        return isDue;
    }

    private void doubleHoldoff(long nowNanos) {
        holdoffNanos = Math.clamp(2 * holdoffNanos, MIN_HOLDOFF_NANOS, MAX_HOLDOFF_NANOS);
        holdoffStartNanos = nowNanos;
        healthySinceNanos = nowNanos;
    }
}
