package io.relaymem.simulator.random;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.consensus.request.MembershipRequest.Kind;
import io.relaymem.consensus.view.Membership;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.Script;

/** An operator who adds and removes random nodes at random times, through any node. Removed machines keep running and restarting. */
final class MembershipFaults implements ClusterObserver {
    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;

    private final int minVoterCount;
    private final Schedule schedule;
    private final Faults faults;
    private int diskFaultRate;
    private int addressCount;

    MembershipFaults(Script script, Schedule schedule, Faults faults, int minVoterCount) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = cluster.getRandom();

        this.minVoterCount = minVoterCount;
        this.schedule = schedule;
        this.faults = faults;
        this.diskFaultRate = random.drawChoice(0, 200, 500);
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.type() == EntryType.MEMBERSHIP) {
            // A change that only a bare majority holds is the one that an old disk could hide.
            if (random.drawEvent(diskFaultRate)) {
                SimulatedNode leader = schedule.drawLeader(Layer.RAFT);
                schedule.runLater(
                        random.drawDuration(cluster.getSettings().walLatencyNanos()),
                        () -> faults.loseRecentPromises(leader));
            }

            for (int nodeId : cluster.getMembership().listLearners()) {
                cluster.getEvents()
                        .scheduleEvent(
                                random.drawDuration(
                                        cluster.getSettings().timeouts().heartbeatNanos()),
                                cluster.getNode(nodeId)::startProcess);
            }
        }
    }

    /** Most changes go straight to a leader: behind the command's barrier, few would meet a partition. */
    void changeMembership(SimulatedNode node) {
        if (!node.isRunning()) {
            return;
        }
        if (random.drawEvent(diskFaultRate)) {
            faults.saveDiskImage(node);
        }
        Membership latest = node.getState().getMembership();
        int nodeId = 1 + random.nextInt(Math.min(latest.highestId() + 1, ClusterLimits.MAX_NODE_COUNT));
        if (latest.isVoter(nodeId) && latest.countVoters() <= minVoterCount) {
            nodeId = Integer.numberOfTrailingZeros(~(latest.voterMask() | latest.learnerMask() | 1));
        }
        boolean isRemoval = latest.isMember(nodeId);
        if (nodeId > ClusterLimits.MAX_NODE_COUNT
                || (!isRemoval && addressCount >= SimulatedCluster.MAX_ADDITION_COUNT - 1)) {
            return;
        }
        String address = isRemoval ? "removed" : "host" + ++addressCount;
        // A repeated command could remove a voter below the minimum, unless that is the one which the core enforces.
        if (random.drawEvent(250) && (!isRemoval || minVoterCount <= 3)) {
            MembershipRequest request = new MembershipRequest(isRemoval ? Kind.REMOVE : Kind.ADD, nodeId, address);
            node.callReplica(replica ->
                    replica.changeMembership(request, outcome -> node.reportAction(request + ": " + outcome)));
            return;
        }
        MembershipChange change = new MembershipChange(
                isRemoval ? latest.withoutNode(nodeId) : latest.withLearner(nodeId),
                Generations.INITIAL.merge(
                        nodeId,
                        node.getReplica().getGenerations().getGeneration(nodeId).createSuccessor(address)));
        node.reportAction("proposes " + change);
        node.callReplica(replica -> {
            if (replica.getState().getMembership().equals(latest)) {
                replica.proposeMembership(change);
            }
        });
    }

    /** Changes can still commit afterwards. */
    void stopDiskFaults() {
        diskFaultRate = 0;
    }

    /** Runs until no command is pending and every learner is promoted. */
    void waitUntilSettled() {
        script.runFor(cluster.getSettings().timeouts().migrationNanos()
                + script.getNetwork().getDrainDelayNanos());
        script.runUntil(
                "all members hold the committed membership, which has no learner",
                () -> cluster.getMembership().learnerMask() == 0
                        && cluster.getNodes().stream()
                                .allMatch(node -> node.isRunning()
                                        && node.getState().getMembership().equals(cluster.getMembership())));
    }
}
