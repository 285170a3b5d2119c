package io.relaymem.simulator.random;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Layer;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Network;
import io.relaymem.simulator.network.NodeMasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The catalogue of faults. Each run gives every kind its own weight, often zero, because a few kinds in high concentration
 * reach states that a uniform mix does not. Each fault ends by itself, and stopped nodes are restarted.
 */
final class Faults implements ClusterObserver {
    /** The rate at which a fault is injected although it leaves too few qualified nodes for any progress. */
    private static final int QUORUM_LOSS_RATE = 30;

    private final SimulatedCluster cluster;
    private final Network network;
    private final SeededRandom random;
    private final Schedule schedule;
    private final DiskFaultBound bound;
    private final Map<Integer, List<DiskImage>> imagesByNodeId = new HashMap<>();
    private final List<Consumer<SimulatedNode>> storageFaults = new ArrayList<>();
    private final List<Consumer<SimulatedNode>> allFaults = new ArrayList<>();

    Faults(SimulatedCluster cluster, Schedule schedule, DiskFaultBound bound) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.random = cluster.getRandom();
        this.schedule = schedule;
        this.bound = bound;
        addWithRandomWeights(
                storageFaults,
                List.of(
                        this::crashNode,
                        this::crashInsideDiskOperation,
                        this::crashInsideStart,
                        this::wipeDisk,
                        this::restoreOldDisk),
                6);
        addWithRandomWeights(
                storageFaults,
                List.of(
                        _ -> crashAllNodes(),
                        node -> node.getDisk().failNextSync(),
                        this::fillDisk,
                        this::flipBit,
                        this::stallDisk),
                2);
        storageFaults.add(this::crashNode);
        allFaults.addAll(storageFaults);
        addWithRandomWeights(allFaults, List.of(this::partitionNetwork, this::partitionNetwork, this::pauseNode), 12);
        addWithRandomWeights(
                allFaults,
                List.of(
                        this::partitionOneWay,
                        _ -> blockRandomLinks(),
                        this::skewClock,
                        this::stallDisk,
                        SimulatedNode::closeConnections,
                        this::forceElection,
                        this::transferLeadership),
                4);
    }

    @Override
    public void onStopped(SimulatedNode node) {
        schedule.runAfterFaultDuration(node::startProcess);
    }

    void addMaintenanceFaults(MaintenanceFaults maintenance) {
        storageFaults.addAll(Collections.nCopies(storageFaults.size(), maintenance::replaceMachine));
        allFaults.addAll(Collections.nCopies(allFaults.size() / 3 + 1, maintenance::replaceMachine));
        addWithRandomWeights(allFaults, List.of(maintenance::stopGracefully, maintenance::requestTransfer), 6);
    }

    void addUpgradeFaults(UpgradeFaults upgrade) {
        for (List<Consumer<SimulatedNode>> target : List.of(storageFaults, allFaults)) {
            int weight = target.size() / 4 + 1;
            target.addAll(Collections.nCopies(weight, upgrade::requestFinalization));
            target.addAll(Collections.nCopies(random.drawChoice(0, weight / 3, weight), upgrade::changeBuild));
        }
    }

    void addGrayFaults(GrayFaults gray) {
        storageFaults.addAll(Collections.nCopies(storageFaults.size() / 3 + 1, gray::injectFault));
        allFaults.addAll(Collections.nCopies(allFaults.size() / 2 + 1, gray::injectFault));
    }

    void addHostFaults(HostFaults hosts) {
        storageFaults.addAll(Collections.nCopies(2 * storageFaults.size(), hosts::injectFault));
        allFaults.addAll(Collections.nCopies(allFaults.size(), hosts::injectFault));
    }

    void injectFault(SimulatedNode node) {
        random.drawElement(allFaults).accept(node);
    }

    /** Injects a crash or a disk fault. */
    void injectStorageFault(SimulatedNode node) {
        random.drawElement(storageFaults).accept(node);
    }

    /** Stops, pauses or half disconnects {@code node}, or stalls or fills its disk. A node that still sends can disturb the others. */
    void makeUnavailable(SimulatedNode node) {
        switch (random.nextInt(7)) {
            case 0 -> node.crashProcess(CrashKind.PROCESS);
            case 1 -> node.pauseProcess();
            case 2, 3 -> node.setDiskStalled(true);
            case 4 -> node.getDisk().setFull(true);
            default -> blockOneDirection(node);
        }
    }

    /** Keeps a copy of the node's disk, which a later fault can restore. */
    void saveDiskImage(SimulatedNode node) {
        getImages(node).add(node.getDisk().copyImage());
    }

    /** Reboots {@code node} with the last copy of its disk, and may wipe or restore that of another, within the bound. */
    void loseRecentPromises(SimulatedNode node) {
        if (!getImages(node).isEmpty() && bound.permitsAlteration(node)) {
            rebootNode(node, true);
        }
        if (random.nextBoolean()) {
            SimulatedNode other = schedule.drawNode();
            if (random.nextBoolean()) {
                wipeDisk(other);
            } else {
                restoreOldDisk(other);
            }
        }
    }

    /** Reboots {@code node}; if {@code hasOldDisk} and the bound permits it, with the last copy of its disk. */
    void rebootNode(SimulatedNode node, boolean hasOldDisk) {
        if (hasOldDisk && bound.permitsAlteration(node)) {
            node.getDisk().restoreImage(getImages(node).getLast());
        }
        node.restartProcess(CrashKind.REBOOT);
    }

    /** Cuts off a minority that includes {@code node}. */
    void partitionNetwork(SimulatedNode node) {
        int[] minority =
                schedule.drawGroup(node, random.nextInt(1, cluster.getSettings().getMajority()));
        replaceBlockedLinks("partition " + Arrays.toString(minority));
        network.isolateNodes(minority);
    }

    private void addWithRandomWeights(
            List<Consumer<SimulatedNode>> target, List<Consumer<SimulatedNode>> kinds, int maxWeight) {
        for (Consumer<SimulatedNode> kind : kinds) {
            target.addAll(Collections.nCopies(random.drawChoice(0, 0, 1, maxWeight), kind));
        }
    }

    private void partitionOneWay(SimulatedNode node) {
        replaceBlockedLinks("one-way partition");
        blockOneDirection(node);
    }

    private void blockOneDirection(SimulatedNode node) {
        boolean outgoing = random.nextBoolean();
        node.reportAction(outgoing ? "cannot send" : "cannot receive");
        for (SimulatedNode peer : cluster.getNodes()) {
            network.blockLink((outgoing ? node : peer).getId(), (outgoing ? peer : node).getId());
        }
    }

    private void blockRandomLinks() {
        replaceBlockedLinks("partial partition");
        for (int count = random.nextInt(1, 2 * cluster.getNodes().size()); count > 0; count--) {
            int[] link = schedule.drawGroup(schedule.drawNode(), 2);
            cluster.reportAction("blocked link " + Arrays.toString(link));
            network.blockLink(link[0], link[1]);
        }
    }

    private void replaceBlockedLinks(String description) {
        cluster.reportAction(description);
        network.unblockLinks();
        schedule.runAfterFaultDuration(() -> {
            cluster.reportAction("links unblocked");
            network.unblockLinks();
            network.deliverLatePackets(random.drawChoice(0, 5, 50));
        });
    }

    private void pauseNode(SimulatedNode node) {
        if (random.nextBoolean()) {
            node.freezeProcess();
        } else {
            node.pauseProcess();
        }
        schedule.runAfterFaultDuration(node::resumeProcess);
    }

    private void skewClock(SimulatedNode node) {
        int ratePercent = random.drawChoice(25, 90, 100, 110, 300);
        long offsetMs = random.drawChoice(-3_600_000, -500, 0, 500, 3_600_000);
        node.reportAction("clock ratePercent=" + ratePercent + " offsetMs=" + offsetMs);
        node.getClock().setRatePercent(ratePercent);
        node.getClock().setWallClockOffsetMs(offsetMs);
    }

    private void forceElection(SimulatedNode node) {
        Layer layer = random.drawElement(List.of(Layer.values()));
        node.callReplica(replica -> replica.startElection(layer));
    }

    private void transferLeadership(SimulatedNode node) {
        Layer layer = node.isLeader(Layer.RAFT) ? Layer.RAFT : Layer.LEGACY;
        int candidateMask = random.nextInt();
        node.callReplica(
                replica -> replica.transferLeadership(layer, nodeId -> NodeMasks.containsNode(candidateMask, nodeId)));
    }

    private void crashNode(SimulatedNode node) {
        node.crashProcess(drawCrashKind(node));
        if (random.nextBoolean()) {
            node.closeConnections();
        }
    }

    private void crashAllNodes() {
        boolean isPowerCut = random.nextBoolean();
        cluster.getNodes()
                .forEach(node -> node.crashProcess(isPowerCut ? getPowerLossKind(node) : drawCrashKind(node)));
    }

    private void crashInsideDiskOperation(SimulatedNode node) {
        node.crashAfterDiskOperations(random.nextInt(random.drawChoice(4, 20)), drawCrashKind(node));
    }

    private void crashInsideStart(SimulatedNode node) {
        crashNode(node);
        crashInsideDiskOperation(node);
        node.startProcess();
    }

    private void stallDisk(SimulatedNode node) {
        node.setDiskStalled(true);
        schedule.runAfterFaultDuration(() -> node.setDiskStalled(false));
    }

    private void fillDisk(SimulatedNode node) {
        node.getDisk().setFull(true);
        schedule.runAfterFaultDuration(() -> node.getDisk().setFull(false));
    }

    private void wipeDisk(SimulatedNode node) {
        if (bound.permitsWipe(node) && acceptsStatus(node, DiskStatus.STALE)) {
            node.getDisk().wipeData();
            node.restartProcess(drawCrashKind(node));
        }
    }

    private void restoreOldDisk(SimulatedNode node) {
        if (!getImages(node).isEmpty() && bound.permitsAlteration(node) && acceptsStatus(node, DiskStatus.STALE)) {
            node.getDisk().restoreImage(random.drawElement(getImages(node)));
            node.restartProcess(random.nextBoolean() ? CrashKind.REBOOT : CrashKind.PROCESS);
        }
    }

    private void flipBit(SimulatedNode node) {
        if (bound.permitsAlteration(node) && acceptsStatus(node, DiskStatus.STALE)) {
            node.getDisk().flipRandomBit();
            schedule.runAfterFaultDuration(() -> crashNode(node));
        }
    }

    private CrashKind drawCrashKind(SimulatedNode node) {
        return random.drawElement(List.of(CrashKind.PROCESS, CrashKind.DEVICE_POWER_LOSS, getPowerLossKind(node)));
    }

    private CrashKind getPowerLossKind(SimulatedNode node) {
        return acceptsStatus(node, DiskStatus.UNVERIFIED) ? CrashKind.REBOOT : CrashKind.DEVICE_POWER_LOSS;
    }

    private boolean acceptsStatus(SimulatedNode node, DiskStatus status) {
        return bound.keepsQuorum(node, status) || random.drawEvent(QUORUM_LOSS_RATE);
    }

    private List<DiskImage> getImages(SimulatedNode node) {
        return imagesByNodeId.computeIfAbsent(node.getId(), _ -> new ArrayList<>());
    }
}
