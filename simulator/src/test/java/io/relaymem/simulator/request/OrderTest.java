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

    @Test
    void recallThatIsReadAfterAnUnknownOutcomeIsRefusedUntilTheDecision() {
        SimulatedConnection connection = server.openConnection(Protocol.RESP_ORDERED);
        Interceptor appends = script.getNetwork().interceptMessages(MessageFilter.ofType(Message.Append.class));
        assertFails(connection, createWrite("a"), ErrorCode.OUTCOME_UNKNOWN);
        script.runFor(3 * SECOND);

        assertFails(connection, new Call(Requests.createList("a", 0)), ErrorCode.NO_QUORUM);
        assertFails(connection, new Call(Requests.createNamespaceListing(0)), ErrorCode.NO_QUORUM);
        assertAllServed(List.of(connection.sendCall(new Call(Requests.createList("b", 0)))));

        appends.stopIntercepting();
        script.allowElections();
        script.runFor(5 * SECOND);
        Call recall = connection.sendCall(new Call(Requests.createList("a", 0)));
        server.runUntilIdle();
        assertThat(recall.getReply()).isInstanceOf(Call.Served.class);
    }

    @Test
    void recallAfterAnUnknownOutcomeWaitsForTheLeadersLog() {
        SimulatedConnection connection = server.openConnection(Protocol.RESP_ORDERED);
        Call write = connection.sendCall(createWrite("a"));
        // The loop's stall shortens the write's timeout, so that it expires before the leader steps down.
        server.stallLoop(300 * MILLISECOND);
        script.runFor(300 * MILLISECOND);
        Interceptor appends = script.getNetwork().interceptMessages(MessageFilter.ofType(Message.Append.class));
        script.runUntil("the write is answered", write::isAnswered);
        assertThat(write.getReply()).isEqualTo(new Call.Failed(ErrorCode.OUTCOME_UNKNOWN));
        script.runFor(100 * MILLISECOND);
        assertThat(script.getNode(LEADER_ID).getView().acceptsWrites()).isTrue();

        assertFails(connection, new Call(Requests.createList("a", 0)), ErrorCode.NO_QUORUM);
        appends.releasePackets();
    }

    @Test
    void recallAfterALostForwardReplyIncludesTheWrite() {
        SimulatedConnection connection = startServer(2, 1).openConnection(Protocol.HTTP);
        Interceptor replies = script.getNetwork().interceptMessages(MessageFilter.ofType(Message.ForwardReply.class));
        assertFails(connection, createWrite("a"), ErrorCode.OUTCOME_UNKNOWN);
        assertFails(connection, createWrite("a"), ErrorCode.NO_QUORUM);
        replies.stopIntercepting();
        script.runFor(2 * SECOND);

        assertRecallIncludesWrite(connection, holdAppendsTo(2));
    }

    @Test
    void forwardCannotCommitAfterItsConnectionIsServedAgain() {
        SimulatedConnection connection = startServer(2, 1).openConnection(Protocol.HTTP);
        Interceptor forwards = script.getNetwork().interceptMessages(MessageFilter.ofType(Message.Forward.class));
        assertFails(connection, createWrite("a"), ErrorCode.OUTCOME_UNKNOWN);
        assertFails(connection, createRecall("a"), ErrorCode.NO_QUORUM);
        forwards.stopIntercepting();
        script.runFor(2 * SECOND);

        Call recall = connection.sendCall(createRecall("a"));
        script.runUntil("the recall is answered", recall::isAnswered);
        forwards.releasePackets();
        script.runFor(SECOND);
        Call laterRecall = connection.sendCall(createRecall("a"));
        script.runUntil("the later recall is answered", laterRecall::isAnswered);

        assertThat(((Call.Served) recall.getReply()).memories()).isEmpty();
        assertThat(((Call.Served) laterRecall.getReply()).memories()).isEmpty();
    }

    private void assertFails(SimulatedConnection connection, Call call, ErrorCode expectedCode) {
        script.runUntil("the call is answered", connection.sendCall(call)::isAnswered);
        assertThat(call.getReply()).isEqualTo(new Call.Failed(expectedCode));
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
