package io.relaymem.simulator.random;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.stream.IntStream;

/** Scripted beginnings with random roles, so that the random part of a run starts in a state that is hard to reach. */
final class Prefixes {
    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final int holderId;
    private final int raftLeaderId;

    Prefixes(Script script, Schedule schedule) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = cluster.getRandom();
        this.schedule = schedule;
        int[] leaderIds = schedule.drawGroup(schedule.drawNode(), 2);
        this.holderId = leaderIds[0];
        this.raftLeaderId = leaderIds[1];
    }

    void runRandomPrefix() {
        switch (random.nextInt(10)) {
            case 0 -> cluster.reportAction("prefix: none");
            case 1, 2 -> script.enterLegacyPhase(holderId);
            case 3, 4, 5 ->
                script.enterShadowPhase(holderId, schedule.drawNode().getId());
            case 6 -> script.enterRaftPhase(raftLeaderId);
            case 7 -> freezeHolderAcrossHandoff();
            default -> createConflictingSuffixes();
        }
    }

    /** S1. The holder resumes with a valid lease and without news of Raft, so only the seal can stop it. */
    private void freezeHolderAcrossHandoff() {
        script.enterShadowPhase(holderId, raftLeaderId);
        script.submitWrite(holderId);
        script.runFor(random.drawDuration(cluster.getSettings().walLatencyNanos()));
        script.runOnly(IntStream.rangeClosed(1, cluster.getNodes().size())
                .filter(nodeId -> nodeId != holderId)
                .toArray());
        script.completeMigrationStep(raftLeaderId, MigrationStep.HANDOFF);
        script.commitWrite(raftLeaderId);
        Interceptor raftMessages = script.getNetwork()
                .interceptMessages(MessageFilter.ALL.from(raftLeaderId).to(holderId));
        script.submitWrite(holderId);
        script.submitRecall(holderId);
        script.runAll().replicateLogs();
        raftMessages.stopIntercepting();
    }

    /** Leaves uncommitted legacy entries of several epochs, so that different seal quorums yield different fences. */
    private void createConflictingSuffixes() {
        script.enterShadowPhase(holderId, raftLeaderId);
        int majority = cluster.getSettings().getMajority();
        SimulatedNode holder = script.getNode(holderId);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            script.runOnly(schedule.drawGroup(holder, random.nextInt(1, majority)));
            for (int writeCount = random.nextInt(1, 4); writeCount > 0; writeCount--) {
                script.submitWrite(holder.getId());
            }
            script.replicateLogs();
            holder = schedule.drawNode();
            script.runOnly(schedule.drawGroup(holder, majority));
            if (script.tryElectLeader(holder.getId(), Layer.LEGACY, 3) && random.drawEvent(300)) {
                script.replicateLogs();
            }
        }
        cluster.submitMigration(raftLeaderId, MigrationStep.HANDOFF);
        if (random.drawEvent(700)) {
            commitIntent();
        }
    }

    /** Lets every node apply the intent, while the legacy logs stay as they are and only the Raft leader is sealed. */
    private void commitIntent() {
        Interceptor legacyMessages = script.getNetwork().interceptMessages(packet -> switch (packet.message()) {
            case Message.Append append -> append.previous().layer() == Layer.LEGACY;
            case Message.RoundRequest request -> request.kind() == RoundKind.SEAL;
            default -> false;
        });
        script.runAll().tryElectLeader(raftLeaderId, Layer.RAFT, 2);
        script.replicateLogs();
        legacyMessages.stopIntercepting();
    }
}
