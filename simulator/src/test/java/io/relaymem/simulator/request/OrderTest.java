package io.relaymem.simulator.request;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.ErrorCode;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Schedules in which a pipelined recall could overtake an earlier request. The connection checks the order. */
class OrderTest extends RequestScenario {
    @Test
    void recallWithMinIndexWaitsForTheRecallBeforeIt() {
        SimulatedServer follower = startServer(2, 1);
        SimulatedConnection connection = follower.openConnection(Protocol.RESP_ORDERED);
        Interceptor appends = holdAppendsTo(2);
        assertAllServed(List.of(server.openConnection(Protocol.HTTP).sendCall(createWrite("a"))));

        connection.sendCall(createRecall("a"));

        assertRecallIncludesWrite(connection, appends);
    }

    @Test
    void recallWithMinIndexIncludesTheForwardedWriteBeforeIt() {
        SimulatedConnection connection = startServer(2, 1).openConnection(Protocol.HTTP);
        Interceptor appends = holdAppendsTo(2);

        connection.sendCall(createWrite("a"));

        assertRecallIncludesWrite(connection, appends);
    }

    @Test
    void recallBehindAnUnknownOutcomeIsRefused() {
        SimulatedConnection connection = server.openConnection(Protocol.RESP_ORDERED);
        script.getNetwork().isolateNodes(LEADER_ID);
        Call write = connection.sendCall(createWrite("a"));
        script.runFor(SECOND / 2);
        Call recall = connection.sendCall(new Call(Requests.createList("a", 0)));
        server.runUntilIdle();

        assertThat(write.getReply()).isEqualTo(new Call.Failed(ErrorCode.OUTCOME_UNKNOWN));
        assertThat(recall.getReply()).isEqualTo(new Call.Failed(ErrorCode.NO_QUORUM));
    }

    private Interceptor holdAppendsTo(int nodeId) {
        return script.getNetwork()
                .interceptMessages(MessageFilter.ofType(Message.Append.class).to(nodeId));
    }

    private void assertRecallIncludesWrite(SimulatedConnection connection, Interceptor appends) {
        Call recall = connection.sendCall(new Call(Requests.createList("a", 0)));
        script.runFor(20 * MILLISECOND);
        appends.stopIntercepting();
        script.runUntil("the recall is answered", recall::isAnswered);

        assertThat(((Call.Served) recall.getReply()).memories()).hasSize(1);
    }
}
