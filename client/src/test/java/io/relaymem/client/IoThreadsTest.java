package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.nio.NioSocketChannel;
import io.relaymem.api.RequestException;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.RespProtocol;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IoThreadsTest {
    private static final long WINDOW_NANOS = 100_000_000;

    private long nowNanos;
    private long cpuNanos;

    private int applyLoad(IoThreadLoad load, int requestsPerSecond, double busyThreadCount) {
        int threadCount = 0;
        for (int window = 0; window < 20; window++) {
            nowNanos += WINDOW_NANOS;
            cpuNanos += (long) (busyThreadCount * WINDOW_NANOS);
            threadCount = load.recordBatch(requestsPerSecond / 10, nowNanos);
        }
        return threadCount;
    }

    @ParameterizedTest
    @CsvSource({"500000, 2.0, 3", "500000, 1.2, 3", "100000, 0.8, 2", "50000, 0.4, 1", "1000, 0.9, 1", "900000, 9.0, 4"
    })
    void theThreadCountFollowsTheLoad(int requestsPerSecond, double busyThreadCount, int expected) {
        IoThreadLoad load = new IoThreadLoad(4, () -> cpuNanos, 0);
        assertThat(applyLoad(load, 500_000, 2.0)).isEqualTo(3);

        assertThat(applyLoad(load, requestsPerSecond, busyThreadCount)).isEqualTo(expected);
    }

    private static Submission<Count> createCount(int number) {
        return new Submission<>(
                Query.list().toCountRequest(Integer.toString(number).getBytes(UTF_8)),
                ClientCore.SLOT_OF_NAMESPACE,
                new CompletableFuture<>(),
                Count.class);
    }

    private static CompletableFuture<Count> submitCount(SubmissionQueue queue, int number) {
        Submission<Count> submission = createCount(number);
        queue.addSubmission(submission);
        return submission.future();
    }

    private static IoThreads createThreeThreads(ScriptedNode node) {
        ClientOptions options = ClientOptions.DEFAULTS.withProbes(false);
        List<ClusterLayout> clusters =
                List.of(ClusterLayout.ofAllSlots(List.of(Addresses.parseAddress(node.getAddress()))));
        return new IoThreads(
                loop -> new ClientCore(loop, NioSocketChannel::new, new RespProtocol(options), clusters, options),
                _ -> (_, _) -> 3);
    }

    @Test
    void aThreadWithMoreUnfinishedRequestsGetsNoTurn() throws IOException {
        try (ScriptedNode node = new ScriptedNode()) {
            IoThreads threads = createThreeThreads(node);
            IoThreads.IoThread busy = threads.getNextThread();
            busy.loop().submit(() -> createCount(0).submitTo(busy.core())).syncUninterruptibly();
            Set<IoThreads.IoThread> chosen = new HashSet<>();

            for (int turn = 0; turn < 6; turn++) {
                threads.selectNextThread(1, 0);
                chosen.add(threads.getNextThread());
            }
            threads.close();

            assertThat(chosen).hasSize(2).doesNotContain(busy);
        }
    }

    @Test
    void threadsTakeTurnsAndCloseFailsTheRequestsOfEach() throws IOException {
        try (ScriptedNode node = new ScriptedNode()) {
            node.replies = () -> "*2\r\n:9\r\n:3\r\n";
            IoThreads threads = createThreeThreads(node);
            SubmissionQueue queue = new SubmissionQueue(threads);
            while (Set.copyOf(node.dataSockets).size() < 3) {
                assertThat(IntStream.range(0, 500)
                                .parallel()
                                .mapToObj(i -> submitCount(queue, i))
                                .toList())
                        .allMatch(count -> count.join().count() == 3);
            }

            node.setReply(ScriptedNode.NO_REPLY);
            List<CompletableFuture<Count>> pending =
                    IntStream.range(0, 500).mapToObj(i -> submitCount(queue, i)).toList();
            queue.close();
            threads.close();

            assertThat(pending)
                    .allMatch(count -> count.handle((_, failure) -> failure).join() instanceof RequestException);
        }
    }
}
