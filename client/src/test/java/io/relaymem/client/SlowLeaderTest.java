package io.relaymem.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

        assertThat(network.getElapsedTime())
                .isLessThan(REPLY_DELAY.multipliedBy(5).plusMillis(50));
    }

    @Test
    void theSameLeaderGetsAllWaitingWritesAfterItsSilence() {
        CompletableFuture<WriteResult> firstWrite = writeSequentially(1);
        network.advanceTime(REPLY_DELAY.minusMillis(10));
        for (int count = 0; count < CONCURRENT_WRITE_COUNT; count++) {
            var _ = writeSequentially(1);
        }

        network.waitForResult(firstWrite);
        network.advanceTime(Duration.ofMillis(10));

        // A few have gone to the follower, to ask for the leader.
        assertThat(leader.dataCommands.size()).isGreaterThan(CONCURRENT_WRITE_COUNT - 10);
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
        String finalError = "-ERR INVALID_ARGUMENT ends the retries\r\n";
        leader.replies = () -> leader.dataCommands.size() <= CONCURRENT_WRITE_COUNT
                ? "-CLUSTERDOWN OUTCOME_UNKNOWN the write may still commit\r\n"
                : finalError;
        follower.forwardedReply = finalError;
        assertThatThrownBy(() -> runClosedLoop(1)).hasMessageContaining("ends the retries");
        network.advanceTime(REPLY_DELAY.multipliedBy(10));
        leader.setReply(WRITTEN);
        follower.forwardedReply = WRITTEN;
        client.write("u1", Change.forget("m1"));
        network.advanceTime(REPLY_DELAY);
        follower.dataCommands.clear();

        runClosedLoop(1);

        assertThat(follower.dataCommands).isEmpty();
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
