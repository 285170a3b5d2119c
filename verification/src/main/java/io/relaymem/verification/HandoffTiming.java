package io.relaymem.verification;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.LocalCluster;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Times a fault to fall inside a handoff, which lasts only milliseconds. */
public final class HandoffTiming {
    private static final long SEAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The usual time from the request to the fence, including the move of Raft's leadership. */
    private static final long HANDOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private HandoffTiming() {}

    /** Returns a node that regards itself as the Raft layer's leader. */
    public static int waitForRaftLeader(LocalCluster cluster) {
        return Polling.waitForValue("a Raft leader", CheckedRun.RECOVERY_TIMEOUT, () -> findRaftLeader(cluster));
    }

    private static Optional<Integer> findRaftLeader(LocalCluster cluster) {
        return cluster.getStatuses().stream()
                .filter(status -> status.json().at("/layers/raft/leader").asInt() == status.node())
                .map(NodeStatus::node)
                .findFirst();
    }

    /**
     * Called right after a handoff was requested. Returns up to 40 ms later, or up to 3 ms after the Raft
     * leader has left the phase shadow, depending on {@code random}. The result is the phase that it last reported.
     */
    public static Phase waitForRandomStep(LocalCluster cluster, int raftLeaderId, RandomGenerator random) {
        if (random.nextInt(3) == 0) {
            LockSupport.parkNanos(random.nextLong(HANDOFF_NANOS));
            return Phase.SHADOW;
        }
        long deadlineNanos = System.nanoTime() + SEAL_TIMEOUT_NANOS;
        Phase phase = Phase.SHADOW;
        while (phase == Phase.SHADOW && System.nanoTime() < deadlineNanos) {
            phase = cluster.getAdmin(raftLeaderId)
                    .findStatus()
                    .map(NodeStatus::phase)
                    .orElse(phase);
        }
        LockSupport.parkNanos(random.nextBoolean() ? 0 : random.nextLong(3_000_000));
        return phase;
    }
}
