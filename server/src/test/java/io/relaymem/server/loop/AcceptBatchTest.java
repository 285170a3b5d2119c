package io.relaymem.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A burst of connections does not need one iteration for each. */
final class AcceptBatchTest {
    private static final int CONNECTION_COUNT = 20;

    @Test
    void oneIterationAcceptsAllWaitingConnections() throws Exception {
        CompletableFuture<Integer> firstBatchSize = new CompletableFuture<>();
        AtomicInteger acceptedCount = new AtomicInteger();
        IoLoop loop = new IoLoop("test", firstBatchSize::completeExceptionally);
        loop.start(() -> {
            if (acceptedCount.get() > 0) {
                firstBatchSize.complete(acceptedCount.get());
            }
            return Long.MAX_VALUE;
        });
        try {
            InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            SocketAddress address = Sockets.bindListener(
                            "test", anyPort, List.of(loop), _ -> acceptedCount.incrementAndGet())
                    .localAddress();
            // The loop cannot accept while it runs this task.
            loop.execute(() -> {
                try {
                    for (int count = 0; count < CONNECTION_COUNT; count++) {
                        SocketChannel.open(address).close();
                    }
                } catch (IOException e) {
                    firstBatchSize.completeExceptionally(e);
                }
            });

            assertThat(firstBatchSize.get(30, TimeUnit.SECONDS)).isEqualTo(CONNECTION_COUNT);
        } finally {
            loop.stop();
        }
    }
}
