package io.relaymem.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bulk load into a cluster whose replies take longer than the silence that suggests a failed leader, in simulated time. */
class SlowLeaderTest {
    private static final String WRITTEN = "*3\r\n:2\r\n:7\r\n:1\r\n";
    private static final Duration REPLY_DELAY = Duration.ofMillis(800);
    private static final int CONCURRENT_WRITE_COUNT = 1_000;

    private final SimulatedNetwork network = new SimulatedNetwork();
    private ScriptedNode leader;
    private ScriptedNode follower;
    private SimulatedNetwork.Client client;

    @BeforeEach
    void startNodes() throws IOException {
        leader = network.addNode();
        follower = network.addNode();
        leader.nodeTable = "1 %s@0 master - 0 0 1 connected 0-16383\n2 %s@0 slave 1 0 0 1 connected\n"
                .formatted(leader.getAddress(), follower.getAddress());
        leader.setReply(WRITTEN);
        follower.setReply("-MOVED 1 " + leader.getAddress() + "\r\n");
        follower.forwardedReply = WRITTEN;
        client = network.connectClient(ClientOptions.DEFAULTS, leader);
        client.write("u1", Change.forget("m1"));
        network.setQueueingDelay(REPLY_DELAY);
    }

    @AfterEach
    void stopNodes() throws IOException {
        network.close();
    }

    private CompletableFuture<WriteResult> writeSequentially(int writeCount) {
        CompletableFuture<WriteResult> write = client.writeAsync("u1", Change.forget("m1"));
        return writeCount == 1 ? write : write.thenCompose(_ -> writeSequentially(writeCount - 1));
    }

    private void runClosedLoop(int roundCount) {
        network.waitForResult(CompletableFuture.allOf(Stream.generate(() -> writeSequentially(roundCount))
                .limit(CONCURRENT_WRITE_COUNT)
                .toArray(CompletableFuture[]::new)));
    }

    @Test
    void allWritesStayInFlight() {
        runClosedLoop(5);

        assertThat(network.getElapsedTime()).isLessThan(REPLY_DELAY.multipliedBy(6));
    }

    @Test
    void noWriteIsRepeatedThroughAFollowerOnceTheLatencyIsKnown() {
        runClosedLoop(1);
        network.advanceTime(REPLY_DELAY);
        follower.dataCommands.clear();

        runClosedLoop(5);

        assertThat(follower.dataCommands).isEmpty();
    }

    @Test
    void unknownOutcomesAlsoShowTheLatency() {
        String unknownOutcome = "-CLUSTERDOWN OUTCOME_UNKNOWN the write may still commit\r\n";
        leader.setReply(unknownOutcome);
        follower.forwardedReply = unknownOutcome;
        Stream.generate(() -> writeSequentially(1)).limit(100).forEach(_ -> {});
        network.advanceTime(REPLY_DELAY.multipliedBy(3));
        follower.forwardedReply = WRITTEN;
        CompletableFuture<WriteResult> write = writeSequentially(1);

        network.advanceTime(REPLY_DELAY.multipliedBy(5));

        assertThat(write)
                .as("a write that only a forwarding follower would confirm")
                .isNotDone();
    }

    @Test
    void aSilentLeaderIsLeftSoonAfterTheLatencyHasFallen() {
        runClosedLoop(1);
        network.setQueueingDelay(Duration.ZERO);
        network.advanceTime(REPLY_DELAY);
        runClosedLoop(1);
        leader.setReply(ScriptedNode.NO_REPLY);
        follower.setReply(WRITTEN);
        Duration silenceStart = network.getElapsedTime();

        client.write("u1", Change.forget("m1"));

        assertThat(network.getElapsedTime().minus(silenceStart)).isLessThan(Duration.ofMillis(120));
    }
}
