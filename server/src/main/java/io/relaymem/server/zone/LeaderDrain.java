package io.relaymem.server.zone;

import io.relaymem.consensus.view.ClusterView;
import io.relaymem.server.config.NodeAddress;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.status.StatusSource;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader in a drained zone pass on its leadership, also when it won an election after the drain. */
public record LeaderDrain(StatusSource statusSource, ReplicaGateway replica) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderDrain.class);

    /** Called periodically, from any thread. It does nothing while no node outside the drained zones is available. */
    public void transferIfDrained() {
        Zones zones = statusSource.getZoneStore().getZones();
        ClusterView view = statusSource.getView();
        if (!view.acceptsWrites() || !zones.isDrained(statusSource.getConfig().nodeId())) {
            return;
        }
        List<Integer> candidateIds = statusSource.getConfig().nodes().stream()
                .map(NodeAddress::id)
                .filter(nodeId -> !zones.isDrained(nodeId) && (view.unavailableNodeMask() & (1 << nodeId)) == 0)
                .toList();
        if (!candidateIds.isEmpty()) {
            // A random choice spreads a fleet's leaders, and does not insist on a node that lags.
            int targetId = candidateIds.get(ThreadLocalRandom.current().nextInt(candidateIds.size()));
            replica.getLoop()
                    .execute(() -> replica.requestTransfer(
                            targetId,
                            outcome ->
                                    LOGGER.info("Transfer out of a drained zone to node {}: {}", targetId, outcome)));
        }
    }
}
