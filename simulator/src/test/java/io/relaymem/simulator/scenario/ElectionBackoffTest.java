package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;

/** Every node has campaigned in isolation, and all rounds have timed out. Then only C's pre-votes are delivered. */
class ElectionBackoffTest extends Scenario {
    private static final int CAMPAIGN_COUNT = 5;

    @Test
    void candidateWithTheHighestEpochIsElectedWithinASecond() {
        assertElectedWithinASecond(CAMPAIGN_COUNT, A, B, C, D, E);
    }

    @Test
    void candidateWithALowerEpochIsElectedWithinASecond() {
        assertElectedWithinASecond(CAMPAIGN_COUNT + 1, A, B, C, D, E);
    }

    @Test
    void candidateWithALowerEpochIsElectedWithinASecondWithoutOneNode() {
        assertElectedWithinASecond(CAMPAIGN_COUNT + 1, A, B, C, D);
    }

    private void assertElectedWithinASecond(int peerCampaignCount, int... runningIds) {
        script.enterRaftPhase(A);
        getNode(A).restartProcess(CrashKind.PROCESS);
        for (int nodeId = A; nodeId <= E; nodeId++) {
            script.runOnly(nodeId);
            for (int count = 0; count < (nodeId == C ? CAMPAIGN_COUNT : peerCampaignCount); count++) {
                script.startElection(nodeId, RAFT);
                exchangeMessages();
            }
            script.runFor(5 * SECOND);
            if (nodeId != C) {
                holdMessages(MessageFilter.ofType(Message.PreVote.class).from(nodeId));
            }
        }

        script.runOnly(runningIds).allowElections();
        script.runFor(SECOND);

        assertThat(getNode(C).isLeader(RAFT)).isTrue();
    }
}
