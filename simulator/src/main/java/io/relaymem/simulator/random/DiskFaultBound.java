package io.relaymem.simulator.random;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.NodeDisk;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.storage.RecoveryDiagnosis;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Keeps disk faults within what the protocol tolerates: any minority of stale and old disks, or a minority of stale nodes
 * and one undetected old disk.
 * A node counts until its current status is durable, and an altered disk counts as both until a start has diagnosed it.
 */
final class DiskFaultBound implements ClusterObserver {
    private final SimulatedCluster cluster;
    private final DiskStatus[] durableStatuses;
    private final boolean[] hasOldDisk;
    private final boolean[] isRecovering;

    /** By node id, the generation of a copy that matched an outdated witness, or -1. It is current but has not recovered. */
    private final long[] oldCopyGenerations;

    private boolean exceeded;
    private int toleratedCount;

    DiskFaultBound(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.durableStatuses = new DiskStatus[ClusterLimits.MAX_NODE_COUNT + 1];
        this.hasOldDisk = new boolean[durableStatuses.length];
        this.isRecovering = new boolean[durableStatuses.length];
        this.oldCopyGenerations = new long[durableStatuses.length];
        Arrays.fill(oldCopyGenerations, -1);
        Arrays.fill(durableStatuses, DiskStatus.CURRENT);
        setMinVoterCount(cluster.getSettings().nodeCount());
    }

    /** An old disk can hold any earlier membership, so the smallest one sets the bound. */
    void setMinVoterCount(int voterCount) {
        toleratedCount = Math.max(1, (voterCount - 1) / 2);
    }

    @Override
    public void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {
        if (node.isReplaced()) {
            return;
        }
        exceeded |= (node.getDisk().isWiped() && !permitsWipe(node))
                || (node.getDisk().isAltered() && !permitsAlteration(node));
        int nodeId = node.getId();
        durableStatuses[nodeId] = node.getLowestStatus();
        isRecovering[nodeId] = true;
        hasOldDisk[nodeId] |= node.getDisk().isAltered() && diagnosis.detectedStatus() == DiskStatus.UNVERIFIED;
        if (node.getDisk().isAltered()
                && node.getDisk().hasOtherHosts()
                && diagnosis.detectedStatus() == DiskStatus.CURRENT) {
            hasOldDisk[nodeId] = true;
            oldCopyGenerations[nodeId] = node.getDiskGeneration();
        }
    }

    @Override
    public void onPolled(SimulatedNode node) {
        int nodeId = node.getId();
        if (!node.isReplaced()
                && isRecovering[nodeId]
                && node.getLowestStatus() == DiskStatus.CURRENT
                && node.getDiskGeneration() != oldCopyGenerations[nodeId]) {
            isRecovering[nodeId] = false;
            node.getState().getSyncQueue().runWhenDurable(() -> {
                if (!node.isReplaced()) {
                    durableStatuses[nodeId] = DiskStatus.CURRENT;
                    hasOldDisk[nodeId] = false;
                }
            });
        }
    }

    /** Returns whether a scripted fault has ever ignored the bound. */
    boolean isExceeded() {
        return exceeded;
    }

    /** The disk of a replaced machine is left intact, which is its most dangerous state. */
    boolean permitsWipe(SimulatedNode target) {

        return !target.isReplaced()
                && (getOtherNodes(target).filter(this::mayHaveOldDisk).count() <= 1 || keepsFaultyMinority(target))
                && getOtherNodes(target)
                                .filter(node -> getWorstStatus(node) == DiskStatus.STALE)
                                .count()
                        < toleratedCount;
    }

    /** Returns whether the disk may be corrupted or replaced with an old copy, which a reboot can make undetectable. */
    boolean permitsAlteration(SimulatedNode target) {
        return permitsWipe(target)
                && (getOtherNodes(target).noneMatch(this::mayHaveOldDisk) || keepsFaultyMinority(target));
    }

    private boolean mayHaveOldDisk(SimulatedNode node) {
        return hasOldDisk[node.getId()] || node.getDisk().isAltered();
    }

    private boolean keepsFaultyMinority(SimulatedNode target) {
        return getOtherNodes(target)
                        .filter(node -> mayHaveOldDisk(node) || getWorstStatus(node) == DiskStatus.STALE)
                        .count()
                < toleratedCount;
    }

    /** Returns whether a quorum would still qualify if {@code target} fell to {@code status}. Safety does not need it. */
    boolean keepsQuorum(SimulatedNode target, DiskStatus status) {
        if (target.isReplaced()) {
            return true;
        }
        Quorum quorum = new Quorum(cluster.getMembership());
        getOtherNodes(target).forEach(node -> quorum.add(node.getId(), getWorstStatus(node)));
        quorum.add(target.getId(), DiskStatus.min(status, getWorstStatus(target)));
        return quorum.isReached();
    }

    private Stream<SimulatedNode> getOtherNodes(SimulatedNode target) {
        return cluster.getNodes().stream().filter(node -> node.getId() != target.getId());
    }

    DiskStatus getWorstStatus(SimulatedNode node) {
        NodeDisk disk = node.getDisk();
        if (disk.isWiped() || disk.isAltered() || disk.isMoved()) {
            return DiskStatus.STALE;
        }
        return DiskStatus.min(
                durableStatuses[node.getId()], disk.isWitnessRemoved() ? DiskStatus.UNVERIFIED : DiskStatus.CURRENT);
    }
}
