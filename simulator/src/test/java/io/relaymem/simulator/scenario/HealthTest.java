package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;

/** The view of node E says that it serves recalls exactly if it does. */
class HealthTest extends Scenario {
    @Test
    void nodeThatCannotSendServesNoRecalls() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ALL.from(E));
        script.runFor(2 * SECOND);

        assertServesRecalls(false);
        assertThat(getNode(E).getView().quorumProblem()).contains("node 1 is current but receives nothing");
    }

    @Test
    void followerWithoutALinkToTheLeaderServesRecallsUntilItLags() {
        script.enterRaftPhase(A);
        script.getNetwork().blockLink(A, E);
        script.getNetwork().blockLink(E, A);
        script.runFor(3 * SECOND);
        assertServesRecalls(true);

        script.commitWrite(A);
        script.runFor(4 * SECOND);
        assertServesRecalls(false);

        script.runAll().runFor(SECOND);
        assertServesRecalls(true);
    }

    @Test
    void laggingFollowerServesRecallsWhileNoNodeLeads() {
        script.enterRaftPhase(A);
        script.getNetwork().blockLink(A, E);
        commitWrites(A, 1);
        getNode(A).crashProcess(CrashKind.PROCESS);
        script.runFor(4 * SECOND);

        assertServesRecalls(true);
    }

    /** The recall is for a namespace without writes. */
    private void assertServesRecalls(boolean expected) {
        assertThat(getNode(E).getView().servesRecalls()).isEqualTo(expected);
        RecallAttempt recall =
                script.getCluster().submitRecall(E, Requests.createList("other", RecallRequest.LINEARIZABLE));
        assertThat(script.waitForAnswer(recall).isServed()).isEqualTo(expected);
    }
}
