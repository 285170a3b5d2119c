package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.script.Script;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Paged lists and forget-all with a filter, across nodes and leaders. Each memory has its id as its tag. */
class PagingTest extends Scenario {
    @BeforeEach
    void rememberFirstMemory() {
        script.enterRaftPhase(A);
        rememberMemories("a");
    }

    @Test
    void pagesOnDifferentNodesReturnEachRewrittenMemoryOnce() {
        rememberMemories("b", "c", "d");
        RecallAttempt page = recallPage(B, null);
        rememberMemories("a", "new");
        for (String expectedId : List.of("c", "b", "a")) {
            rememberMemories("d");
            assertThat(page.getNextCursor()).isNotNull();
            page = recallPage(page.getNode().getId() + 1, page.getNextCursor());
            assertThat(listIds(page)).containsExactly(expectedId);
        }
        assertThat(page.getNextCursor()).isNull();
    }

    @Test
    void memoryIsReturnedAfterMoreWritesThanItsHistoryHolds() {
        rememberMemories("b");
        RecallAttempt firstPage = recallPage(B, null);
        for (int count = 0; count < 20; count++) {
            rememberMemories("a");
        }

        assertThat(listIds(recallPage(C, firstPage.getNextCursor()))).containsExactly("a");
    }

    @Test
    void laggingNodeWaitsForThePreviousPageDespiteALowerMinIndex() {
        Interceptor appends = holdMessages(selectAppends(RAFT).to(E));
        rememberMemories("b", "c");
        RecallAttempt secondPage = submitPage(E, recallPage(A, null).getNextCursor(), 0);
        exchangeMessages();
        appends.stopIntercepting();

        assertThat(listIds(script.waitForAnswer(secondPage))).containsExactly("b");
    }

    @Test
    void forgetAllWithAFilterDeletesItsMatchesOnceAcrossLeaders() {
        rememberMemories("b");
        WriteRequest forget = createWrite(createForgetMatching("b"));
        assertThat(sendWrite(forget).isAcknowledged()).isTrue();
        assertThat(listIds(script.waitForAnswer(script.submitRecall(C)))).containsExactly("a");
        rememberMemories("b");
        script.replicateLogs();
        script.runOnly(B, C, D).electLeader(B, RAFT);
        script.runAll().replicateLogs();

        assertThat(sendWrite(forget).isAcknowledged()).isTrue();
        for (Operation other : List.of(createForgetMatching("a"), new Operation.ForgetAll())) {
            // The invariants require REQUEST_ID_CONFLICT.
            sendWrite(new WriteRequest(forget.namespace(), forget.requestId(), List.of(other)));
        }
        assertThat(listIds(script.waitForAnswer(script.submitRecall(C)))).containsExactly("b", "a");
    }

    private static Operation createForgetMatching(String tag) {
        return new Operation.ForgetMatching(Filter.ALL.withAllTags(List.of(Requests.toBytes(tag))));
    }

    private void rememberMemories(String... ids) {
        for (String id : ids) {
            byte[] bytes = Requests.toBytes(id);
            Operation remember = new Operation.Remember(
                    bytes, bytes, List.of(bytes), null, null, Operation.NO_TTL, Operation.ANY_VERSION);
            script.requireStep(
                    "memory " + id + " is stored",
                    sendWrite(createWrite(remember)).isAcknowledged());
        }
    }

    private WriteRequest createWrite(Operation operation) {
        return Requests.createWrite(Script.NAMESPACE, script.getCluster().generateRequestId(), operation);
    }

    private WriteAttempt sendWrite(WriteRequest request) {
        return script.waitForAnswer(script.getCluster().submitWrite(A, request, /* forwardable= */ true));
    }

    private RecallAttempt recallPage(int nodeId, byte[] cursor) {
        return script.waitForAnswer(submitPage(nodeId, cursor, RecallRequest.LINEARIZABLE));
    }

    private RecallAttempt submitPage(int nodeId, byte[] cursor, long minIndex) {
        byte[] namespace = Requests.toBytes(Script.NAMESPACE);
        return script.getCluster()
                .submitRecall(nodeId, new RecallRequest.ListByTags(namespace, List.of(), 1, cursor, minIndex, true));
    }

    private static List<String> listIds(RecallAttempt page) {
        return ((RecallAttempt.Served) page.getOutcome())
                .memories().stream().map(Memory::id).toList();
    }
}
