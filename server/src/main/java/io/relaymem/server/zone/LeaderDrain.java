package io.relaymem.server.zone;

import io.relaymem.config.NodeAddress;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.status.StatusSource;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader in a drained zone pass on its leadership, also when it won an election after the drain. */
public final class LeaderDrain {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderDrain.class);

    /** A transfer holds writes, so one that keeps failing must not be repeated at once. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final StatusSource statusSource;
    private final ReplicaGateway replica;
    private volatile long nextAttemptNanos = MonotonicClock.getNanos();

    public LeaderDrain(StatusSource statusSource, ReplicaGateway replica) {
        this.statusSource = statusSource;
        this.replica = replica;
    }

    /** Called periodically, from one thread. It does nothing while no node outside the drained zones is available. */
    public void transferIfDrained() {
        Zones zones = statusSource.getZoneStore().getZones();
        ClusterView view = statusSource.getView();
        if (MonotonicClock.getNanos() - nextAttemptNanos < 0
                || !view.acceptsWrites()
                || !zones.isDrained(statusSource.getConfig().nodeId())) {
            return;
        }
        List<Integer> candidateIds = statusSource.getConfig().nodes().stream()
                .map(NodeAddress::id)
                .filter(nodeId -> !zones.isDrained(nodeId) && (view.unavailableNodeMask() & (1 << nodeId)) == 0)
                .toList();
        if (!candidateIds.isEmpty()) {
            // A random choice spreads a fleet's leaders, and does not insist on a node that lags.
            int targetId = candidateIds.get(ThreadLocalRandom.current().nextInt(candidateIds.size()));
            nextAttemptNanos = MonotonicClock.getNanos() + RETRY_INTERVAL_NANOS;
            replica.getLoop()
                    .execute(() -> replica.requestTransfer(targetId, outcome -> recordOutcome(targetId, outcome)));
        }
    }

    private void recordOutcome(int targetId, MaintenanceOutcome outcome) {
        LOGGER.info("Transfer out of a drained zone to node {}: {}", targetId, outcome);
        if (outcome instanceof MaintenanceOutcome.Done) {
            nextAttemptNanos = MonotonicClock.getNanos();
        }
    }
}
