package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MICROSECOND;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.scenario.OpenLoopLoad.getPercentile;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import org.junit.jupiter.api.Test;

/** The latency and the messages of barrier rounds, in simulated time. */
class BarrierRoundsTest extends Scenario {
    @Test
    void barrierTakesOneRoundTripOnASlowNetworkAlsoForHotNamespaces() {
        script.enterRaftPhase(A);
        OpenLoopLoad load = new OpenLoopLoad(script, 10 * MILLISECOND);

        load.runRequests(A, 3_500, 3_000);

        assertThat(getPercentile(load.recallNanos, 50)).isBetween(10 * MILLISECOND, 10_500 * MICROSECOND);
        assertThat(getPercentile(load.recallNanos, 99)).isLessThan(11_500 * MICROSECOND);
        assertThat(getPercentile(load.writeNanos, 99)).isLessThan(12 * MILLISECOND);
    }

    @Test
    void smallRoundAsksOnlyAMajorityOnAFastNetwork() {
        script.enterRaftPhase(A);
        OpenLoopLoad load = new OpenLoopLoad(script, 0);

        load.runRequests(A, 3_500, 1_000);

        assertThat((double) load.barrierMessageCount / load.recallNanos.size()).isBetween(3.5, 4.2);
    }

    @Test
    void smallRoundAsksOnlyAMajorityBetweenZones() {
        script.enterRaftPhase(A);
        OpenLoopLoad load = new OpenLoopLoad(script, 1_500 * MICROSECOND);

        load.runRequests(A, 3_500, 1_000);

        assertThat((double) load.barrierMessageCount / load.recallNanos.size()).isBetween(3.0, 4.5);
        assertThat(getPercentile(load.recallNanos, 99)).isLessThan(2_500 * MICROSECOND);
    }

    @Test
    void roundsShareTheRequestToAPeerInTheSameZone() {
        script.enterRaftPhase(A);
        OpenLoopLoad load = new OpenLoopLoad(
                script, packet -> (packet.sender() + 1) / 2 == (packet.receiver() + 1) / 2 ? 0 : 1_500 * MICROSECOND);

        load.runRequests(
                A,
                1_200,
                1_000,
                (request, completion) ->
                        script.getCluster().submitRecall(D, request).runWhenFinished(completion));
        assertThat((double) load.barrierMessageCount / load.recallNanos.size()).isLessThan(3.1);
        assertThat(getPercentile(load.recallNanos, 50)).isLessThan(1_800 * MICROSECOND);
    }

    @Test
    void commitsTravelWithTheNextEntriesUntilAFollowerNeedsThem() {
        script.enterRaftPhase(A);
        OpenLoopLoad load = new OpenLoopLoad(script, 0);
        load.runRequests(A, 3_500, 2_000);
        assertThat((double) load.commitMessageCount / load.writeNanos.size()).isLessThan(0.5);

        for (int count = 0; count < 3; count++) {
            long index = script.commitWrite(A).getCommittedEntries().getFirst().index();
            RecallAttempt recall = script.getCluster().submitRecall(E, Requests.createList(Script.NAMESPACE, index));
            script.runFor(MILLISECOND);
            assertThat(recall.isServed()).isTrue();
        }
    }

    @Test
    void concurrentRecallsShareRoundsOnAFastNetwork() {
        script.enterRaftPhase(A);
        OpenLoopLoad load = new OpenLoopLoad(script, 0);

        load.runRequests(A, 100_000, 3_000);

        assertThat((double) load.barrierMessageCount / load.recallNanos.size()).isLessThan(2);
    }

    @Test
    void busyNodesSendFewerBarrierMessages() {
        script.enterRaftPhase(A);
        script.getCluster().getNodes().forEach(node -> node.callReplica(replica -> replica.setBusy(true)));
        OpenLoopLoad load = new OpenLoopLoad(script, 0);
        load.runRequests(A, 300_000, 3_000);
        assertThat((double) load.barrierMessageCount / load.recallNanos.size()).isLessThan(0.25);
        assertThat(getPercentile(load.recallNanos, 99)).isLessThan(MILLISECOND);
    }

    @Test
    void nodesWithAQueueingDelaySendFewerBarrierMessages() {
        script.enterRaftPhase(A);
        long saturationNanos = script.getCluster().getEvents().getNowNanos() + 2_800 * MILLISECOND;
        OpenLoopLoad load = new OpenLoopLoad(
                script, _ -> script.getCluster().getEvents().getNowNanos() < saturationNanos ? 0 : 3 * MILLISECOND);

        load.runRequests(A, 50_000, 3_000);

        assertThat((double) load.barrierMessageCount / load.recallNanos.size()).isLessThan(0.5);
    }

    @Test
    void sequentialRecallsDoNotWaitForTheInterval() {
        script.enterRaftPhase(A);

        assertThat(timeSequentialRecalls(100)).isLessThan(100 * 300 * MICROSECOND);
    }

    @Test
    void silentPeerDelaysOneRecallBriefly() {
        script.enterRaftPhase(A);
        timeSequentialRecalls(20);
        holdMessages(MessageFilter.ofType(Message.Barrier.class).to(A));

        assertThat(timeSequentialRecalls(1)).isBetween(MILLISECOND, 2 * MILLISECOND);
        assertThat(timeSequentialRecalls(10)).isLessThan(4 * MILLISECOND);
    }

    @Test
    void laterRoundServesTheRecallsOfALostOne() {
        script.enterRaftPhase(A);
        Interceptor requests = holdMessages(MessageFilter.ofType(Message.Barrier.class));
        RecallAttempt earlyRecall = script.submitRecall(E);
        exchangeMessages();
        requests.stopIntercepting();

        timeSequentialRecalls(1);

        assertThat(earlyRecall.isServed()).isTrue();
    }

    private long timeSequentialRecalls(int recallCount) {
        long startNanos = script.getCluster().getEvents().getNowNanos();
        for (int count = 0; count < recallCount; count++) {
            RecallAttempt recall = script.waitForAnswer(script.submitRecall(E));
            assertThat(recall.isServed()).isTrue();
        }
        return script.getCluster().getEvents().getNowNanos() - startNanos;
    }
}
