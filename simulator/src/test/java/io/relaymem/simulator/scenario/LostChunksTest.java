package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LostChunksTest extends Scenario {
    @Test
    void lostWindowOfChunksCostsOneTimeout() {
        commitWritesWithoutNodesDAndE();
        Interceptor chunks = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        script.runAll().runUntil("20 chunks are lost", () -> chunks.getPackets().size() >= 20);
        exchangeMessages();

        chunks.stopIntercepting();
        script.runFor(TimeUnit.MILLISECONDS.toNanos(600));

        assertThat(getState(E).getApplied().getPosition())
                .isEqualTo(getState(A).getApplied().getPosition());
    }

    @Test
    void retransmittedRequestForAQueuedChunkCausesNoSecondRead() {
        commitWritesWithoutNodesDAndE();
        MessageFilter requestFilter =
                MessageFilter.ofType(Message.ChunkRequest.class).from(E);
        Interceptor requests = holdMessages(requestFilter);
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.ChunkReply.class).to(E));
        script.runAll().runUntil("E requests chunks", requests::hasPackets);
        exchangeMessages();

        getNode(A).setDiskStalled(true);
        requests.getPackets().forEach(script.getNetwork()::deliverPacket);
        requests.releasePackets();
        exchangeMessages();
        holdMessages(requestFilter);
        getNode(A).setDiskStalled(false);
        script.runFor(TimeUnit.MILLISECONDS.toNanos(600));

        assertThat(replies.getPackets())
                .map(packet -> ((Message.ChunkReply) packet.message()).offset())
                .hasSizeGreaterThanOrEqualTo(20)
                .doesNotHaveDuplicates();
    }

    private void commitWritesWithoutNodesDAndE() {
        useSettings(FREQUENT_SNAPSHOTS.withLogLimits(new LogLimits(
                4096, 100, 1 << 16, 1 << 20, 64, FREQUENT_SNAPSHOTS.logLimits().snapshots())));
        script.enterRaftPhase(A);
        script.runOnly(A, B, C);
        commitWrites(A, 50);
    }
}
