package io.relaymem.simulator.random;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Network;
import io.relaymem.simulator.network.NodeMasks;
import io.relaymem.simulator.network.Packet;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Faults that leave a node running and connected: it lacks CPU, loses packets, downloads slowly, or clients cannot reach it. */
final class GrayFaults implements ClusterObserver {
    /** Below the rate at which {@link #requireCatchUp} extends the log. A snapshot above twice this size gets a higher one. */
    private static final long DOWNLOAD_BYTES_PER_SECOND = 4_000;

    /** The invariants list at most 1,000 memories of a namespace. */
    private static final int NAMESPACE_COUNT = 4;

    private final Script script;
    private final SimulatedCluster cluster;
    private final Network network;
    private final SeededRandom random;
    private final Timeouts timeouts;
    private final Schedule schedule;
    private final Workload workload;
    private final DiskFaultBound bound;
    private final Set<SimulatedNode> starvedNodes = new HashSet<>();
    private final Map<Integer, Long> downloadRatesByNodeId = new HashMap<>();

    GrayFaults(Script script, Schedule schedule, Workload workload, DiskFaultBound bound) {
        this.script = script;
        this.cluster = script.getCluster();
        this.network = cluster.getNetwork();
        this.random = cluster.getRandom();
        this.timeouts = cluster.getSettings().timeouts();
        this.schedule = schedule;
        this.workload = workload;
        this.bound = bound;
    }

    @Override
    public void onDelivered(Packet packet) {
        if (packet.message() instanceof Message.SnapshotOffer offer
                && downloadRatesByNodeId.containsKey(packet.receiver())) {
            network.limitBulkRate(
                    packet.receiver(),
                    downloadRatesByNodeId.merge(
                            packet.receiver(), offer.snapshot().byteCount() / 2, Math::max));
        }
    }

    /** The fault lasts for up to several election timeouts. */
    void injectFault(SimulatedNode node) {
        List<Consumer<SimulatedNode>> faults =
                List.of(this::starveNode, this::dropPackets, this::hideFromClients, this::slowDownloads);
        random.drawElement(faults).accept(node);
        if (random.nextBoolean()) {
            schedule.runAfterFaultDuration(() -> resignLeadership(node));
        }
        schedule.runLater(random.drawDuration(4 * timeouts.electionNanos()), () -> endFaults(node));
    }

    void endFaults() {
        cluster.getMachines().forEach(this::endFaults);
    }

    /** Requires progress through the other nodes beside a slow or lossy one, often the leader, and then a slow catch-up under writes. */
    void requireProgress(LivenessCheck check) {
        List<SimulatedNode> healthyNodes = new ArrayList<>(cluster.getNodes());
        SimulatedNode impaired =
                random.nextBoolean() ? schedule.drawWriteAuthority() : random.drawElement(healthyNodes);
        healthyNodes.remove(impaired);
        if (random.nextBoolean()) {
            starveNode(impaired);
        } else {
            dropPackets(impaired);
        }
        check.requireProgress(healthyNodes);
        schedule.cancelActions();
        endFaults();
        check.endFaults().requireProgress();
        requireCatchUp(random.drawElement(cluster.getNodes()));
    }

    private void requireCatchUp(SimulatedNode node) {
        script.replicateLogs();
        // A compaction ends a download on purpose, and a run's compactions are more frequent than its downloads are
        // long.
        if (cluster.getSettings().logLimits().snapshots().compactionIntervalMs() > 0
                || !bound.permitsWipe(node)
                || !bound.keepsQuorum(node, DiskStatus.STALE)) {
            return;
        }
        cluster.getNodes().forEach(member -> member.getDisk().setFreeBytes(1L << 30));
        slowDownloads(node);
        node.getDisk().wipeData();
        node.startProcess();
        schedule.runRepeatedly(
                timeouts.heartbeatNanos() / 3,
                () -> cluster.submitWrite(
                        schedule.drawWriteAuthority().getId(),
                        script.createWrite("n" + random.nextInt(NAMESPACE_COUNT)),
                        true));
        script.runUntil(
                node + " catches up under writes",
                () -> node.isRunning() && node.getLowestStatus() == DiskStatus.CURRENT);
        schedule.cancelActions();
        endFaults(node);
    }

    /** The node runs for about a fifth of the time. */
    private void starveNode(SimulatedNode node) {
        node.reportAction("lacks CPU");
        if (starvedNodes.add(node)) {
            stallRepeatedly(node, timeouts.heartbeatNanos() / random.drawChoice(1, 4, 16));
        }
    }

    private void stallRepeatedly(SimulatedNode node, long meanNanos) {
        if (!starvedNodes.contains(node)) {
            return;
        }
        // A node that another fault has paused stays so.
        boolean wasPaused = node.isPaused();
        node.pauseProcess();
        schedule.runLater(random.drawDuration(meanNanos), () -> {
            if (!wasPaused) {
                node.resumeProcess();
            }
            schedule.runLater(random.drawDuration(meanNanos / 4), () -> stallRepeatedly(node, meanNanos));
        });
    }

    private void dropPackets(SimulatedNode node) {
        int lossRate = random.drawChoice(10, 50, 200);
        node.reportAction("loses " + lossRate + " of 1,000 packets");
        network.setLossRate(node.getId(), lossRate);
    }

    private void hideFromClients(SimulatedNode node) {
        node.reportAction("unreachable from clients");
        workload.setUnreachableMask(NodeMasks.toMask(
                schedule.drawGroup(node, random.nextInt(1, cluster.getNodes().size()))));
    }

    private void slowDownloads(SimulatedNode node) {
        node.reportAction("downloads slowly");
        downloadRatesByNodeId.put(node.getId(), DOWNLOAD_BYTES_PER_SECOND);
        network.limitBulkRate(node.getId(), DOWNLOAD_BYTES_PER_SECOND);
    }

    /** Does what the server's health monitor does once it has found the node impaired. */
    private void resignLeadership(SimulatedNode node) {
        node.callReplica(replica -> {
            replica.setHint(Envelope.IMPAIRED, true);
            if (replica.getState().isLeader(Layer.RAFT) || replica.getState().isLeader(Layer.LEGACY)) {
                replica.requestTransfer(ClusterView.NO_NODE, outcome -> node.reportAction("resignation: " + outcome));
            }
        });
    }

    private void endFaults(SimulatedNode node) {
        starvedNodes.remove(node);
        downloadRatesByNodeId.remove(node.getId());
        network.setLossRate(node.getId(), 0);
        network.limitBulkRate(node.getId(), 0);
        workload.setUnreachableMask(0);
        node.callReplica(replica -> replica.setHint(Envelope.IMPAIRED, false));
    }
}
