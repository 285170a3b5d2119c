package io.relaymem.server.connection;

import static io.relaymem.server.testing.Conditions.waitUntil;
import static io.relaymem.server.testing.SocketClient.getElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.connection.TwoLoopServer.Link;
import io.relaymem.server.testing.SocketClient;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scan whose client no longer waits does not finish. The workers are blocked until the test releases them. */
class RecallCancellationTest {
    private static final int MEMORY_COUNT = 3_000;
    private static final String SCAN = "MEM.COUNT n FILTER '{\"metadata\":{\"a\":1}}'";
    private static final String CANCELLED = "the recall was cancelled by CLIENT CANCEL";

    private final CountDownLatch workersReleased = new CountDownLatch(1);
    private TwoLoopServer server;
    private Link link;
    private SocketClient client;

    @BeforeEach
    void blockWorkers(@TempDir Path directory) throws Exception {
        // The clock is slow, so that no scan reaches its deadline first on a busy machine.
        long startNanos = MonotonicClock.getNanos();
        server = new TwoLoopServer(directory, false, () -> startNanos + (MonotonicClock.getNanos() - startNanos) / 20);
        List<Operation> operations = IntStream.range(0, MEMORY_COUNT)
                .mapToObj(index -> ("m" + index).getBytes(UTF_8))
                .<Operation>map(id -> new Operation.Remember(
                        id, id, List.of(), null, "{\"a\":1}".getBytes(UTF_8), Operation.NO_TTL, Operation.ANY_VERSION))
                .toList();
        for (int index = 0; index < MEMORY_COUNT; index++) {
            ByteBuffer command = ByteBuffer.wrap(WriteCodec.encode(new WriteRequest(
                    "n".getBytes(UTF_8), ("r" + index).getBytes(UTF_8), List.of(operations.get(index)))));
            server.engine.applyWrite(1, index + 1, 0, command, 0, command.limit());
        }
        for (int count = 0; count < RecallWorkers.THREAD_COUNT; count++) {
            server.workers.pool.execute(() -> Uninterruptibles.awaitUninterruptibly(workersReleased));
        }
        link = server.connect();
        client = link.client();
    }

    @AfterEach
    void stopServer() throws Exception {
        workersReleased.countDown();
        server.close();
    }

    @Test
    void cancelsOnlyTheNamedScan() throws Exception {
        sendScans(2);

        assertThat(client.callInline("CLIENT CANCEL 0")).isEqualTo(List.of(3L, "+OK"));
        workersReleased.countDown();

        assertThat(client.readValues(2))
                .satisfiesExactlyInAnyOrder(
                        reply -> assertCancelled(reply, 0),
                        reply -> assertThat(reply)
                                .isEqualTo(List.of(1L, List.of((long) MEMORY_COUNT, (long) MEMORY_COUNT))));
    }

    @Test
    void cancelledScanLeavesTheQueueWithoutAWorker() throws Exception {
        int scanCount = RecallWorkers.THREAD_COUNT + 1;
        sendScans(scanCount);

        assertThat(getElement(client.callInline("CLIENT CANCEL " + (scanCount - 1)), 1))
                .isEqualTo("+OK");

        assertCancelled(client.readValue(), scanCount - 1);
    }

    @Test
    void closingTheConnectionCancelsItsScan() throws Exception {
        sendScans(1);

        link.channel().close().await();
        waitUntil("the connection is released", () -> server.budget.getConnectionCount() == 0);
        workersReleased.countDown();

        waitUntil("the scan has ended", server.workers.queue::isIdle);
        assertThat(server.processors.getLast().getCounters().getErrorCount(ErrorCode.OVERLOADED))
                .isEqualTo(1);
    }

    @Test
    void refusesBadArgumentsAndIgnoresAnUnknownNumber() throws Exception {
        assertThat(client.callInline("CLIENT CANCEL 0")).asString().contains("needs CLIENT UNORDERED ON");
        assertThat(client.callInline("CLIENT UNORDERED ON")).isEqualTo("+OK");
        assertThat(client.callInline("CLIENT CANCEL")).asString().contains("wrong number of arguments");
        assertThat(client.callInline("CLIENT CANCEL -1")).asString().contains("0 or more");
        assertThat(client.callInline("CLIENT CANCEL 99")).isEqualTo(List.of(2L, "+OK"));
    }

    /** Returns once the scans have left the loop's queue, which a get of their namespace passes after them. */
    private void sendScans(int scanCount) throws Exception {
        assertThat(client.callInline("CLIENT UNORDERED ON")).isEqualTo("+OK");
        for (int count = 0; count < scanCount; count++) {
            client.sendLines(SCAN);
        }
        assertThat(getElement(client.callInline("MEM.GET n m0"), 0)).isEqualTo((long) scanCount);
    }

    private static void assertCancelled(Object reply, long commandNumber) {
        assertThat(getElement(reply, 0)).isEqualTo(commandNumber);
        assertThat(getElement(reply, 1)).asString().contains(CANCELLED);
    }
}
