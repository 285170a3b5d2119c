package io.relaymem.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.testing.InProcessCluster;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The warm-up executes valid requests and a few bad ones, and neither clients nor the node's data are affected by it. */
final class RequestWarmupTest {
    private static final int BAD_REQUEST_COUNT = 5;

    @Test
    void requestsSucceedWithoutReachingTheReplica(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 1)) {
            RequestCounters counters = cluster.getNode(1).warmUpRequests();

            assertThat(ErrorCode.values())
                    .allMatch(code -> counters.getErrorCount(code)
                            == (code == ErrorCode.INVALID_ARGUMENT ? BAD_REQUEST_COUNT : 0));
            assertThat(List.of(
                            RequestKind.REMEMBER,
                            RequestKind.FORGET,
                            RequestKind.GET,
                            RequestKind.LIST,
                            RequestKind.SEARCH))
                    .allMatch(kind -> countRequests(counters, kind) > 256);
            assertThat(cluster.getStatus(1).required("commit_index").asLong()).isLessThan(10);
        }
    }

    @Test
    void optimizationSendsRecallsWithoutReachingTheReplica(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 1)) {
            RequestCounters counters = cluster.getNode(1).optimizeRequests(Duration.ofSeconds(2));

            assertThat(List.of(RequestKind.GET, RequestKind.LIST, RequestKind.SEARCH))
                    .allMatch(kind -> counters.getSuccessCount(kind) > 0);
            assertThat(cluster.getStatus(1).required("commit_index").asLong()).isLessThan(10);
        }
    }

    @Test
    void clockOmitsMostOfAPause() {
        long pauseNanos = Duration.ofSeconds(2).toNanos();
        StepLimitedClock clock = new StepLimitedClock(
                LongStream.of(5, 105, pauseNanos, pauseNanos + 7).iterator()::nextLong);

        assertThat(LongStream.generate(clock).limit(3))
                .containsExactly(105L, 105 + StepLimitedClock.MAX_STEP_NANOS, 112 + StepLimitedClock.MAX_STEP_NANOS);
    }

    /** An unknown command has the same error code, but would not reach the batch parser. */
    @Test
    void badRespRequestsAreBatchCommands() {
        assertThat(WarmupPipelines.formatBadRespPipeline()).startsWith("*5\r\n$9\r\nMEM.BATCH\r\n");
    }

    @Test
    void listenerAcceptsOnlyItsOwnConnections() throws Exception {
        List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
        AtomicInteger acceptedCount = new AtomicInteger();
        IoLoop loop = new IoLoop("test", fatalErrors::add);
        loop.start(() -> Long.MAX_VALUE);
        try (Socket otherClient = new Socket()) {
            PrivateListener listener = new PrivateListener(loop, channel -> {
                acceptedCount.incrementAndGet();
                var _ = channel.close();
            });

            otherClient.connect(listener.getAddress());
            assertThat(otherClient.getInputStream().read()).isEqualTo(-1);
            assertThat(acceptedCount).hasValue(0);

            listener.sendRequests("");
            assertThat(acceptedCount).hasValue(1);
        } finally {
            loop.stop();
        }
        assertThat(fatalErrors).isEmpty();
    }

    private static long countRequests(RequestCounters counters, RequestKind kind) {
        return IntStream.range(0, RequestCounters.BUCKET_COUNT)
                .mapToLong(bucket -> counters.getRequestCount(kind, bucket))
                .sum();
    }
}
