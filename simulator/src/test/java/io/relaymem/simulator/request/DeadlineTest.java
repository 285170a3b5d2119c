package io.relaymem.simulator.request;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.simulator.cluster.WriteAttempt;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which waits count towards a request's timeout. Each connection checks the 2 s bound of the calls that are not exempt. */
class DeadlineTest extends RequestScenario {
    private final SimulatedConnection connection = server.openConnection(Protocol.RESP_ORDERED);

    @Test
    void pipelineBeyondTheConnectionLimitGetsNoError() {
        setMeanNetworkDelay(MILLISECOND);
        List<Call> calls = sendCalls(connection, 10_000, this::createChainCall);
        connection.exemptOpenCalls();

        assertAllServed(calls);
    }

    @Test
    void pipelineThatOutgrowsItsFirstBurstGetsNoError() {
        setMeanNetworkDelay(MILLISECOND);
        List<Call> calls = new ArrayList<>(sendCalls(connection, 500, this::createChainCall));
        script.runFor(150 * MILLISECOND);
        calls.addAll(sendCalls(connection, 10_000, this::createChainCall));
        connection.exemptOpenCalls();

        assertAllServed(calls);
    }

    @Test
    void streamThatAStallTurnsIntoABurstIsRefusedInTime() {
        setMeanNetworkDelay(10 * MILLISECOND);
        server.stallLoop(300 * MILLISECOND);
        List<Call> calls = new ArrayList<>();
        while (calls.size() < 3_000) {
            while (connection.getOpenCallCount() < 512) {
                calls.add(connection.sendCall(createChainCall(calls.size())));
            }
            script.runFor(MILLISECOND);
        }
        connection.exemptOpenCalls();

        assertPartlyServed(calls);
    }

    @Test
    void slowPipelineGetsNoErrorBesideOtherTraffic() {
        setMeanNetworkDelay(10 * MILLISECOND);
        SimulatedConnection otherConnection = server.openConnection(Protocol.RESP_ORDERED);
        List<Call> calls = sendCalls(connection, 200, this::createChainCall);
        for (int count = 0; !calls.getLast().isAnswered(); count++) {
            (count % 100 == 0 ? connection : otherConnection).sendCall(createRecall("b"));
            connection.exemptOpenCalls();
            script.runFor(10 * MILLISECOND);
        }

        assertAllServed(calls);
        assertThat(calls.getLast().getLatencyNanos()).isGreaterThan(3 * SECOND);
    }

    @Test
    void pipelineOfSlowRecallsOnManyNamespacesGetsNoError() {
        List<Call> calls =
                sendCalls(connection, 1_000, index -> createRecall("n" + index).withExecutionTime(5 * MILLISECOND));
        connection.exemptOpenCalls();

        assertAllServed(calls);
    }

    @Test
    void shortPipelineOfSlowStepsIsRefusedInTime() {
        setMeanNetworkDelay(40 * MILLISECOND);

        assertPartlyServed(sendCalls(connection, 63, this::createChainCall));
    }

    @Test
    void streamThatOutrunsTheNodeIsRefusedInTime() {
        setMeanNetworkDelay(10 * MILLISECOND);
        List<Call> calls = new ArrayList<>();
        while (calls.size() < 3_000) {
            if (connection.getOpenCallCount() < 512) {
                calls.add(connection.sendCall(createChainCall(calls.size())));
            }
            script.runFor(MILLISECOND);
        }
        connection.exemptOpenCalls();

        assertPartlyServed(calls);
    }

    @Test
    @ExpectedToFail(value = "A pipeline earns credit from 64 commands", withExceptions = AssertionError.class)
    void mediumPipelineBesideAnotherClientIsAnsweredInTime() {
        setMeanNetworkDelay(40 * MILLISECOND);
        SimulatedConnection otherConnection = server.openConnection(Protocol.RESP_ORDERED);
        List<Call> calls = sendCalls(connection, 64, this::createChainCall);
        connection.exemptOpenCalls();
        while (!calls.getLast().isAnswered()) {
            otherConnection.sendCall(createRecall("b"));
            script.runFor(10 * MILLISECOND);
        }

        assertThat(calls.getLast().getLatencyNanos()).isLessThanOrEqualTo(2 * SECOND);
    }

    @Test
    void clientThatRefillsADeepWindowGetsNoError() {
        setMeanNetworkDelay(10 * MILLISECOND);
        List<Call> calls = new ArrayList<>();
        while (calls.size() < 1_000) {
            while (connection.getOpenCallCount() < 500) {
                calls.add(connection.sendCall(createChainCall(calls.size())));
            }
            connection.exemptOpenCalls();
            script.runFor(MILLISECOND);
        }

        assertAllServed(calls);
    }

    @Test
    @ExpectedToFail(value = "A loop without CPU runs no timeout", withExceptions = AssertionError.class)
    void loopThatLosesItsCpuAnswersInTime() {
        script.getNetwork().isolateNodes(LEADER_ID);
        Call write = connection.sendCall(createWrite("a"));
        connection.exemptOpenCalls();
        script.runFor(900 * MILLISECOND);
        server.stallLoop(1_200 * MILLISECOND);
        server.runUntilIdle();

        assertThat(write.getLatencyNanos()).isLessThanOrEqualTo(2 * SECOND);
    }

    @Test
    void resumedNodeAnswersARequestBehindItsBacklogInTime() {
        script.getNode(LEADER_ID).pauseProcess();
        script.getNetwork().isolateNodes(LEADER_ID);
        sendCalls(connection, 3_000, this::createChainCall);
        connection.exemptOpenCalls();
        script.runFor(3 * SECOND);
        script.getNode(LEADER_ID).resumeProcess();
        Call recall = connection.sendCall(createRecall("b"));
        server.runUntilIdle();

        assertThat(recall.getLatencyNanos()).isLessThanOrEqualTo(2 * SECOND);
    }

    @Test
    void stoppingNodeAnswersALongPipelineInTime() {
        setMeanNetworkDelay(10 * MILLISECOND);
        List<Call> calls = sendCalls(connection, 2_000, this::createChainCall);
        script.runFor(100 * MILLISECOND);
        server.beginStop();

        assertPartlyServed(calls);
    }

    @Test
    void longPipelineWithoutAQuorumIsRefusedInTime() {
        script.getNetwork().isolateNodes(LEADER_ID);
        List<Call> calls = sendCalls(connection, 10_000, this::createChainCall);
        server.runUntilIdle();

        assertThat(countServed(calls)).isZero();
    }

    @Test
    void longPipelineOfRecallsWithoutAQuorumIsRefusedInTime() {
        script.getNetwork().isolateNodes(LEADER_ID);
        List<Call> calls = sendCalls(connection, 10_000, _ -> createRecall("a"));
        server.runUntilIdle();

        assertThat(countServed(calls)).isZero();
    }

    @Test
    void recallsThatWaitForAWorkerAreRefusedInTime() {
        assertAllServed(List.of(connection.sendCall(createWrite("a"))));
        server.setMeanWorkerNanos(20 * SECOND);
        SimulatedConnection occupyingConnection = server.openConnection(Protocol.RESP_UNORDERED);
        sendCalls(occupyingConnection, 2, _ -> createRecall("a").withLargeReply());
        occupyingConnection.exemptOpenCalls();
        script.runFor(10 * MILLISECOND);
        Call call = connection.sendCall(createRecall("a").withLargeReply());
        server.runUntilIdle();

        assertThat(call.getReply()).isInstanceOf(Call.Failed.class);
    }

    @Test
    void workerStopsEncodingAtTheDeadline() {
        assertAllServed(List.of(connection.sendCall(createWrite("a"))));
        server.setMeanWorkerNanos(20 * SECOND);
        Call call = connection.sendCall(createRecall("a").withLargeReply());
        connection.exemptOpenCalls();
        server.runUntilIdle();

        assertThat(call.getReply()).isInstanceOf(Call.Failed.class);
    }

    @Test
    void timeInWhichTheClientDoesNotReadDoesNotCount() {
        List<Call> calls = sendCalls(connection, 10, this::createChainCall);
        script.runUntil("the first write is answered", calls.getFirst()::isAnswered);
        connection.setReadsReplies(false);
        script.runFor(5 * SECOND);
        connection.setReadsReplies(true);

        assertAllServed(calls);
    }

    @Test
    void requestAfterASuspensionGetsNoCreditForIt() {
        connection.sendCall(createRecall("a"));
        script.runFor(MILLISECOND / 20);
        connection.setReadsReplies(false);
        script.runFor(SECOND);
        script.getNetwork().isolateNodes(LEADER_ID);
        connection.setReadsReplies(true);
        Call write = connection.sendCall(createWrite("a"));
        server.runUntilIdle();

        assertThat(write.getLatencyNanos()).isBetween(SECOND, 2 * SECOND);
    }

    @Test
    void leaderReportsATimeoutBeforeItsNextBatchAsOverload() {
        List<WriteAttempt> writes = new ArrayList<>();
        while (writes.size() < 900) {
            writes.add(script.submitWrite(LEADER_ID));
            writes.getLast().setDeadline(script.getNode(LEADER_ID).getClock().getMonotonicNanos());
            script.runFor(MILLISECOND / 2);
        }

        assertThat(writes)
                .map(WriteAttempt::getOutcome)
                .contains(new WriteOutcome.Refused(Refusal.OVERLOADED))
                .doesNotContain(new WriteOutcome.Refused(Refusal.NO_LEADER));
    }

    private void assertPartlyServed(List<Call> calls) {
        server.runUntilIdle();
        assertThat(countServed(calls)).isStrictlyBetween(0L, (long) calls.size());
    }
}
