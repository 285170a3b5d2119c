package io.relaymem.simulator.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.NetworkFaults;
import io.relaymem.simulator.script.Script;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** A cluster whose leader has one client loop. Each test ends with the check that the loop has released everything. */
abstract class RequestScenario {
    static final int LEADER_ID = 1;

    final Script script = new Script(ClusterSettings.DEFAULT, 1);
    final SimulatedServer server;

    RequestScenario() {
        script.enterRaftPhase(LEADER_ID);
        server = startServer(LEADER_ID, 1);
    }

    @AfterEach
    void checkIdleState() {
        try (script) {
            server.runUntilIdle();
        }
    }

    final SimulatedServer startServer(int nodeId, int loopCount) {
        return SimulatedServer.start(script.getCluster(), script.getNode(nodeId), loopCount, new SeededRandom(1));
    }

    final void setMeanNetworkDelay(long delayNanos) {
        script.getNetwork().setFaults(new NetworkFaults(delayNanos, 0, 0, 0, 0, Map.of(), 0));
    }

    final Call createWrite(String namespace) {
        return new Call(Requests.createWrite(
                namespace,
                script.getCluster().generateRequestId(),
                Requests.createRemember("m", "text", Operation.NO_TTL)));
    }

    /** Returns writes and recalls of one namespace in turn, so that each depends on the one before. */
    final Call createChainCall(int index) {
        return index % 2 == 0 ? createWrite("a") : createRecall("a");
    }

    static Call createRecall(String namespace) {
        return new Call(Requests.createList(namespace, RecallRequest.LINEARIZABLE));
    }

    static List<Call> sendCalls(SimulatedConnection connection, int callCount, IntFunction<Call> factory) {
        return IntStream.range(0, callCount)
                .mapToObj(factory)
                .map(connection::sendCall)
                .toList();
    }

    final void assertAllServed(List<Call> calls) {
        server.runUntilIdle();
        assertThat(countServed(calls)).isEqualTo(calls.size());
    }

    static long countServed(List<Call> calls) {
        return calls.stream()
                .filter(call -> call.getReply() instanceof Call.Served)
                .count();
    }
}
