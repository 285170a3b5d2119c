package io.relaymem.simulator.request;

import static io.relaymem.simulator.event.EventQueue.MICROSECOND;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.model.Requests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One user's load does not delay the others. */
class IsolationTest extends RequestScenario {
    private static final long SLOW_RECALL_NANOS = 100 * MICROSECOND;

    private final SimulatedConnection connection = server.openConnection(Protocol.RESP_UNORDERED);

    @Test
    void busyNamespaceDoesNotDelayOthersOnItsConnection() {
        List<Call> load =
                sendCalls(connection, 2_000, _ -> createRecall("noisy").withExecutionTime(SLOW_RECALL_NANOS));

        assertQuickRecalls(connection);
        assertAllServed(load);
    }

    @Test
    void pipelineOnManyNamespacesDoesNotDelayOtherConnections() {
        List<Call> load =
                sendCalls(connection, 2_000, index -> createRecall("n" + index).withExecutionTime(SLOW_RECALL_NANOS));

        assertQuickRecalls(server.openConnection(Protocol.RESP_ORDERED));
        assertAllServed(load);
    }

    @Test
    void unevenButOrdinaryTrafficRunsInArrivalOrder() {
        List<Call> calls = new ArrayList<>();
        for (int count = 0; count < 10; count++) {
            calls.addAll(sendCalls(
                    server.openConnection(Protocol.RESP_UNORDERED),
                    30,
                    index -> new Call(Requests.createList(index % 5 == 0 ? "hot" : "n" + index, 0))));
        }

        assertAllServed(calls);
        assertThat(calls).map(Call::getLatencyNanos).isSorted();
    }

    @Test
    void scansOfOneNamespaceLeaveAWorkerForOthers() {
        assertAllServed(List.of(connection.sendCall(createWrite("noisy")), connection.sendCall(createWrite("quiet"))));
        SimulatedServer follower = startServer(2, 3);
        follower.setMeanWorkerNanos(300 * MILLISECOND);
        for (int count = 0; count < 10; count++) {
            follower.openConnection(Protocol.HTTP)
                    .sendCall(createRecall("noisy").withLargeReply());
        }
        script.runFor(10 * MILLISECOND);
        follower.setMeanWorkerNanos(MILLISECOND);
        Call call = follower.openConnection(Protocol.HTTP)
                .sendCall(createRecall("quiet").withLargeReply());
        follower.runUntilIdle();

        assertThat(call.getReply()).isInstanceOf(Call.Served.class);
        assertThat(call.getLatencyNanos()).isLessThan(5 * MILLISECOND);
    }

    @Test
    void overloadedWorkersFinishScansNearTheirCapacity() {
        assertAllServed(List.of(connection.sendCall(createWrite("noisy"))));
        server.setMeanWorkerNanos(100 * MILLISECOND);
        List<Call> calls = new ArrayList<>();
        for (int count = 0; count < 1_000; count++) {
            calls.add(connection.sendCall(createRecall("noisy").withLargeReply()));
            script.runFor(20 * MILLISECOND);
        }
        server.runUntilIdle();

        // In these 20 s, the namespace's two workers can finish 400 scans.
        assertThat(countServed(calls)).isGreaterThan(320);
    }

    @Test
    void pipelinesThatFillTheMemoryDoNotPauseASmallConnection() {
        script.getNetwork().isolateNodes(LEADER_ID);
        for (int count = 0; count < 2; count++) {
            sendCalls(server.openConnection(Protocol.RESP_ORDERED), 2_000, this::createChainCall);
        }
        SimulatedConnection smallConnection = server.openConnection(Protocol.RESP_ORDERED);
        sendCalls(smallConnection, 10, this::createChainCall);
        script.runFor(10 * MILLISECOND);

        assertThat(smallConnection.isInputPaused()).isFalse();
    }

    private void assertQuickRecalls(SimulatedConnection quietConnection) {
        for (int count = 0; count < 50; count++) {
            Call call = quietConnection.sendCall(createRecall("quiet"));
            script.runUntil("the recall is answered", call::isAnswered);
            assertThat(call.getReply()).isInstanceOf(Call.Served.class);
            assertThat(call.getLatencyNanos()).isLessThan(3 * MILLISECOND);
        }
    }
}
