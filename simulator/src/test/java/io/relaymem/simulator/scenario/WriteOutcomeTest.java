package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a client is told about a write must be true, and a retry must not apply twice. */
class WriteOutcomeTest extends Scenario {
    @Test
    void truncatedWriteIsNotAcknowledgedForItsIndex() {
        script.enterRaftPhase(A);
        script.runOnly(A).getCluster().submitMigration(A, null);
        WriteAttempt truncatedWrite = appendInIsolation(A);
        script.runOnly(B, C, D, E).electLeader(B, RAFT);
        script.commitWrite(B);
        assertThat(getState(B).getEnd().index()).isEqualTo(getState(A).getEnd().index());

        assertThat(script.runAll().waitForAnswer(truncatedWrite).getOutcome())
                .isEqualTo(new WriteOutcome.Redirected(B));
    }

    @Test
    void appendedWriteOfADeposedLeaderHasAnUnknownOutcome() {
        script.enterRaftPhase(A);
        WriteAttempt write = script.runOnly(A, B).submitWrite(A);
        script.waitForAnswer(write);
        script.runOnly(B, C, D).electLeader(B, RAFT);
        script.replicateLogs();

        assertThat(write.isCommitted()).isTrue();
        assertThat(write.getOutcome()).isEqualTo(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN));
    }

    @Test
    void restartedLeaderCannotRefuseAForwardThatItHadAppended() {
        script.enterRaftPhase(A);
        Interceptor forwards = holdMessages(MessageFilter.ofType(Message.Forward.class));
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.ForwardReply.class));
        WriteAttempt write = script.getCluster().submitWrite(B, script.createWrite(Script.NAMESPACE), true);
        exchangeMessages();
        deliverHeldMessages(forwards, A);
        replies.stopIntercepting();
        holdMessages(selectAppends(RAFT).to(B));
        restartAndElect(A, RAFT);
        exchangeMessages();
        deliverHeldMessages(forwards, A);

        assertThat(write.isCommitted()).isTrue();
        assertThat(script.waitForAnswer(write).getOutcome())
                .isEqualTo(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN));
    }

    @Test
    void followerRefusesWritesWhileTooManyForwardedBytesAreUnanswered() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ofType(Message.Forward.class));
        Operation[] largeBatch = new Operation[50];
        Arrays.fill(largeBatch, Requests.createRemember("m", "t".repeat(60_000), Operation.NO_TTL));
        WriteOutcome unknown = new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN);

        // The second round shows that expired forwards no longer count.
        for (String round : List.of("first", "second")) {
            List<WriteAttempt> writes = IntStream.range(0, 4)
                    .mapToObj(index -> Requests.createWrite(Script.NAMESPACE, round + index, largeBatch))
                    .map(request -> script.getCluster().submitWrite(B, request, true))
                    .toList();
            assertThat(writes)
                    .map(write -> script.waitForAnswer(write).getOutcome())
                    .containsExactly(unknown, unknown, unknown, new WriteOutcome.Refused(Refusal.OVERLOADED));
        }
    }

    @Test
    void retryReturnsTheFirstResultAfterAHandoffASnapshotAndARestart() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterShadowPhase(C, A);
        WriteAttempt first = script.commitWrite(C);
        script.completeMigrationStep(A, MigrationStep.HANDOFF);
        commitWrites(A, 30);
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        script.electLeader(B, RAFT);

        assertThat(retryWrite(B, first)).isEqualTo(first.getOutcome());
    }

    @Test
    void retryOfAnEvictedRequestIdIsRefused() {
        useSettings(ClusterSettings.DEFAULT.withEngine(
                EngineOptions.of(ClusterSettings.DIMENSION, 4096).withRequestIdRetentionMs(2_000)));
        script.enterRaftPhase(A);
        WriteAttempt first = script.commitWrite(A);
        commitWrites(A, 20);
        assertThat(retryWrite(A, first)).isEqualTo(first.getOutcome());
        script.runFor(4 * SECOND);
        script.commitWrite(A);

        assertThat(retryWrite(A, first))
                .isInstanceOfSatisfying(
                        WriteOutcome.Applied.class,
                        applied -> assertThat(applied.status()).isEqualTo(WriteStatus.REQUEST_ID_EXPIRED.getCode()));
    }

    private WriteOutcome retryWrite(int nodeId, WriteAttempt first) {
        return script.waitForAnswer(script.getCluster().submitWrite(nodeId, first.getRequest(), false))
                .getOutcome();
    }
}
