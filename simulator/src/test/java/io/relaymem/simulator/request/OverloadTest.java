package io.relaymem.simulator.request;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.ErrorCode;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverloadTest extends RequestScenario {
    @Test
    void nodeRefusesMostWritesWhileAllTimeOut() {
        SimulatedServer follower = startServer(2, 1);
        Interceptor replies = script.getNetwork().interceptMessages(MessageFilter.ofType(Message.ForwardReply.class));
        for (int count = 0; count < 2; count++) {
            Call write = follower.openConnection(Protocol.HTTP).sendCall(createWrite("a"));
            script.runUntil("the write is answered", write::isAnswered);
            assertThat(write.getReply()).isEqualTo(new Call.Failed(ErrorCode.OUTCOME_UNKNOWN));
            script.runFor(100 * MILLISECOND);
        }

        List<Call> writes = Stream.generate(
                        () -> follower.openConnection(Protocol.HTTP).sendCall(createWrite("b")))
                .limit(1_000)
                .toList();
        script.runUntil("the writes are answered", () -> writes.stream().allMatch(Call::isAnswered));
        replies.stopIntercepting();

        assertThat(writes)
                .filteredOn(write -> write.getReply().equals(new Call.Failed(ErrorCode.OUTCOME_UNKNOWN)))
                .hasSize(256);
        assertThat(writes)
                .filteredOn(write -> write.getReply().equals(new Call.Failed(ErrorCode.OVERLOADED)))
                .hasSize(744);
    }
}
