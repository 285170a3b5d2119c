package io.relaymem.simulator.random;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.view.Membership;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;

/** Exclusions of any nodes, silent or not, and the reboots and old disks of included ones, for which the recovery quorum exists. */
final class ExclusionFaults implements ClusterObserver {
    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final Faults faults;
    private int rebootRate;

    ExclusionFaults(Script script, Schedule schedule, Faults faults, int rebootRate) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = cluster.getRandom();
        this.schedule = schedule;
        this.faults = faults;
        this.rebootRate = rebootRate;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.type() == EntryType.MEMBERSHIP && random.drawEvent(rebootRate)) {
            long meanNanos = random.nextBoolean()
                    ? cluster.getSettings().walLatencyNanos()
                    : cluster.getSettings().timeouts().heartbeatNanos();
            schedule.runLater(random.drawDuration(meanNanos), () -> {
                SimulatedNode node = random.nextBoolean() ? schedule.drawLeader(Layer.RAFT) : drawIncludedNode();
                switch (random.nextInt(3)) {
                    case 0 -> faults.loseRecentPromises(node);
                    case 1 -> faults.injectStorageFault(node);
                    default -> node.restartProcess(CrashKind.REBOOT);
                }
            });
        }
    }

    /** Safety must not depend on the excluded nodes being silent, nor on their not including the leader. */
    void proposeRandomExclusion(SimulatedNode node) {
        int targetMask = 0;
        for (int count = random.nextInt(3); count > 0; count--) {
            targetMask |= 1 << random.drawElement(cluster.getMembership().listVoters());
        }
        int proposedMask = targetMask;
        faults.saveDiskImage(drawIncludedNode());
        node.reportAction("proposes the exclusion of mask " + Integer.toBinaryString(proposedMask));
        node.callReplica(replica -> {
            if ((proposedMask & ~replica.getState().getMembership().voterMask()) == 0) {
                replica.proposeExclusion(proposedMask);
            }
        });
    }

    void stopReboots() {
        rebootRate = 0;
    }

    /** Runs until all nodes are current and included. */
    void waitUntilSettled() {
        script.runUntil(
                "all nodes are current and hold a membership without an exclusion",
                () -> cluster.getNodes().stream()
                        .allMatch(node -> node.isRunning()
                                && node.getLowestStatus() == DiskStatus.CURRENT
                                && node.getState()
                                        .getMembership()
                                        .listExcluded()
                                        .isEmpty()));
        script.replicateLogs();
    }

    /** Stops one or two of five healthy voters, and requires progress after a reboot of all others but two, with or without old disks. */
    void requireRecovery(LivenessCheck check) {
        List<SimulatedNode> remaining = new ArrayList<>(cluster.getNodes());
        remaining.forEach(faults::saveDiskImage);
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            remaining.remove(random.nextInt(remaining.size())).crashProcess(CrashKind.PROCESS);
        }
        schedule.cancelActions();
        script.runUntil("exactly the stopped nodes are excluded", () -> {
            Membership membership = cluster.getMembership();
            return membership.exclusion().allowsRecovery()
                    && membership
                            .listIncluded()
                            .equals(remaining.stream().map(SimulatedNode::getId).toList());
        });
        check.requireProgress(remaining);
        List<SimulatedNode> running = new ArrayList<>(remaining);
        while (running.size() > 2) {
            faults.rebootNode(running.remove(random.nextInt(running.size())), random.nextBoolean());
        }
        schedule.cancelActions();
        check.requireProgress(remaining);
    }

    private SimulatedNode drawIncludedNode() {
        return cluster.getNode(random.drawElement(cluster.getMembership().listIncluded()));
    }
}
