package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.request.ClientSession;
import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No budget counts an idle connection, so it must not keep the tables of an earlier pipeline. */
class IdleConnectionMemoryTest extends SingleNodeTestBase {
    private static final int CONNECTION_COUNT = 200;
    private static final String[] PIPELINE = IntStream.range(0, ClientSession.MAX_OPEN_REPLIES)
            .mapToObj(index -> "MEM.GET n" + index + " m")
            .toArray(String[]::new);

    @Test
    void longPipelineLeavesNoHeapBehind() throws IOException {
        List<SocketClient> clients = new ArrayList<>();
        while (clients.size() < CONNECTION_COUNT) {
            clients.add(cluster.connectResp(1));
            clients.getLast().callInline("MEM.GET n m");
        }
        sendPipeline(cluster.connectResp(1));
        long initialBytes = measureHeapBytes();

        for (SocketClient client : clients) {
            sendPipeline(client);
        }

        assertThat((measureHeapBytes() - initialBytes) / CONNECTION_COUNT).isLessThan(15_000);
    }

    private static void sendPipeline(SocketClient client) throws IOException {
        client.sendLines(PIPELINE);
        client.readValues(PIPELINE.length);
    }

    /** The pools' usage after a full collection excludes what other threads have allocated since. */
    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }
}
