package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.network.Packet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Under light load, the followers outside the last quorum get a write with its commit, and defer their fsync. */
class QuorumFirstTest extends Scenario {
    @Test
    void loneWriteCostsSixAppendsAndLittleMoreThanThreeFsyncs() {
        establishQuorum();
        List<Packet> appends = new ArrayList<>();
        Set<Map.Entry<Integer, Position>> syncedEnds = new HashSet<>();
        script.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void onDelivered(Packet packet) {
                if (packet.message() instanceof Message.Append) {
                    appends.add(packet);
                }
            }

            @Override
            public void onPolled(SimulatedNode node) {
                syncedEnds.add(Map.entry(node.getId(), node.getState().getDurableEnd()));
            }
        });

        commitLoneWrites(100);

        assertThat(appends).hasSizeBetween(600, 630);
        assertThat(syncedEnds).hasSizeBetween(300, 350);
    }

    @Test
    void everyFollowerAppliesAWriteAtOnceAndSyncsItWithinOneTimerInterval() {
        establishQuorum();
        Position end = getState(A).getEnd();
        assertThat(script.getCluster().getNodes())
                .allMatch(node -> node.getState().getApplied().getPosition().equals(end));

        // Further writes keep the heartbeats and the record of an idle log from causing the fsync.
        commitLoneWrites(12);

        assertThat(script.getCluster().getNodes())
                .allMatch(node -> node.getState().getDurableEnd().isAtLeast(end));
    }

    @Test
    void stalledDiskInTheQuorumDelaysOneWriteBriefly() {
        getNode(establishQuorum()[0]).setDiskStalled(true);

        assertThat(timeWrites(1)).isBetween(3 * MILLISECOND, 5 * MILLISECOND);
        assertThat(timeWrites(10)).isLessThan(12 * MILLISECOND);
    }

    @Test
    void acknowledgedWriteSurvivesAPowerLossBeforeTheDeferredFsyncs() {
        establishQuorum();
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.REBOOT));
        script.allowElections();
        waitUntilCurrent(E, RAFT);
        script.replicateLogs();

        assertThat(script.waitForAnswer(script.submitRecall(E)).isServed()).isTrue();
    }

    @Test
    void acknowledgedWriteSurvivesTwoLostDisksOfItsQuorum() {
        int[] followerIds = establishQuorum();
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        restartWithEmptyDisk(A);
        restartWithEmptyDisk(followerIds[0]);
        script.allowElections();
        waitUntilCurrent(A, RAFT);
        script.replicateLogs();

        assertThat(script.waitForAnswer(script.submitRecall(A)).isServed()).isTrue();
    }

    /** Returns the two followers that have synced the last write. The other two have not. */
    private int[] establishQuorum() {
        script.enterRaftPhase(A);
        commitLoneWrites(20);
        int[] followerIds = IntStream.of(B, C, D, E)
                .filter(nodeId ->
                        getState(nodeId).getDurableEnd().equals(getState(A).getEnd()))
                .toArray();
        script.requireStep("two followers have deferred their fsync", followerIds.length == 2);
        return followerIds;
    }

    private void commitLoneWrites(int writeCount) {
        for (int count = 0; count < writeCount; count++) {
            script.commitWrite(A);
            script.runFor(2 * MILLISECOND);
        }
    }

    private long timeWrites(int writeCount) {
        long startNanos = script.getCluster().getEvents().getNowNanos();
        for (int count = 0; count < writeCount; count++) {
            script.commitWrite(A);
        }
        return script.getCluster().getEvents().getNowNanos() - startNanos;
    }
}
