package io.relaymem.peers.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.bench.spi.Completion;
import io.relaymem.client.core.RecallReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs the driver against two in-memory nodes, of which the second leads. */
class BatchingDriverTest {
    private static final byte[] NAMESPACE = {'n'};

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Map<String, byte[]> values = new HashMap<>();
    private final List<Integer> committedBatchSizes = new ArrayList<>();
    private final List<String> outcomes = new ArrayList<>();

    private BatchingDriver writeMemories(int pipelineDepth, Duration timeout) {
        BatchingDriver driver = new BatchingDriver(
                channel.eventLoop(),
                List.of(List.of(new MapConnection(false)), List.of(new MapConnection(true))),
                0,
                pipelineDepth,
                timeout);
        for (byte id = 0; id < 3; id++) {
            Operation operation = new Operation.Remember(
                    new byte[] {id},
                    ("text " + id).getBytes(UTF_8),
                    List.of(new byte[] {'t'}),
                    new float[] {1},
                    null,
                    Operation.NO_TTL,
                    Operation.ANY_VERSION);
            driver.submit(new WriteRequest(NAMESPACE, new byte[] {id}, List.of(operation)), new RecordingCompletion());
        }
        driver.flush();
        channel.runPendingTasks();
        return driver;
    }

    @Test
    void retriesWritesAtTheLeaderAndReadsThemBack() {
        BatchingDriver driver = writeMemories(8, Duration.ofHours(1));
        for (byte id : new byte[] {2, 9, 0}) {
            driver.submit(
                    new RecallRequest.Get(NAMESPACE, new byte[] {id}, RecallRequest.LINEARIZABLE, false),
                    new RecordingCompletion());
        }
        driver.flush();
        channel.runPendingTasks();
        assertThat(committedBatchSizes).containsExactly(3);
        assertThat(outcomes).containsExactly("written", "written", "written", "text 2", "absent", "text 0");
    }

    @Test
    void limitsBatchesToThePipelineDepth() {
        writeMemories(1, Duration.ofHours(1));
        assertThat(committedBatchSizes).containsExactly(1, 1, 1);
    }

    @Test
    void reportsUnknownOutcomeAfterTheTimeout() {
        writeMemories(8, Duration.ZERO);
        assertThat(outcomes).hasSize(3).containsOnly("OUTCOME_UNKNOWN");
    }

    private final class MapConnection implements BatchConnection {
        private final boolean isLeader;

        MapConnection(boolean isLeader) {
            this.isLeader = isLeader;
        }

        @Override
        public CompletableFuture<?> sendWrites(List<Call> calls) {
            if (!isLeader) {
                return CompletableFuture.failedFuture(new IOException("not the leader"));
            }
            calls.forEach(call -> values.put(new String(call.createKey(), UTF_8), call.createValue()));
            committedBatchSizes.add(calls.size());
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<List<List<byte[]>>> sendRecalls(List<Call> calls) {
            return CompletableFuture.completedFuture(calls.stream()
                    .map(call -> Stream.ofNullable(values.get(new String(call.createKey(), UTF_8)))
                            .toList())
                    .toList());
        }

        @Override
        public void close() {}
    }

    private final class RecordingCompletion implements Completion {

        @Override
        public void onWritten(long index, int count) {
            outcomes.add("written");
        }

        @Override
        public void onRecalled(RecallReply reply) {
            outcomes.add(
                    reply.getMemoryCount() == 0
                            ? "absent"
                            : new String(
                                    reply.getBytes(),
                                    reply.getOffset(0, RecallReply.Field.TEXT),
                                    reply.getLength(0, RecallReply.Field.TEXT),
                                    UTF_8));
        }

        @Override
        public void onFailed(ErrorCode code, String message) {
            outcomes.add(code.name());
        }
    }
}
