package io.relaymem.server.connection;

import static io.relaymem.server.testing.Conditions.takeNext;
import static io.relaymem.server.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeConfig;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.resp.RespConnection;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the eviction of connections on a loop that reads its sockets, but flushes only when the test does. */
class ConnectionSetTest {
    private static final int CONNECTION_COUNT = 20;
    private static final String INCOMPLETE_COMMAND = "ECHO " + "x".repeat(1_000);

    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final IoLoop loop = new IoLoop("test", fatalErrors::add);
    private final IoLoop otherLoop = new IoLoop("other", fatalErrors::add);
    private final List<SocketClient> clients = new ArrayList<>();

    @AfterEach
    void stopLoop() throws IOException {
        for (SocketClient client : clients) {
            client.close();
        }
        loop.stop();
        otherLoop.stop();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void returnsToTheBudgetInOneIteration(@TempDir Path directory) throws Exception {
        NodeConfig config =
                TestConfigs.createConfigs(directory, 1, CONNECTION_COUNT).getFirst();
        RequestProcessor processor = startListener(config, loop, new ClientBudget(config.settings()));
        ClientBudget budget = processor.budget;
        budget.addBufferedBytes(-budget.getExcessBufferedBytes());
        while (clients.size() < CONNECTION_COUNT) {
            clients.add(new SocketClient(config.getNode(1).respPort()));
            clients.getLast().sendText(INCOMPLETE_COMMAND);
        }
        long commandBytes = ClientConnection.INITIAL_READ_BYTES;
        waitUntil("all input is buffered", () -> budget.getExcessBufferedBytes() == CONNECTION_COUNT * commandBytes);

        BlockingQueue<Long> excessBytes = new LinkedBlockingQueue<>();
        loop.execute(() -> {
            processor.connections.flushConnections();
            excessBytes.add(budget.getExcessBufferedBytes());
        });

        assertThat(takeNext(excessBytes)).isEqualTo(commandBytes);
        loop.execute(processor.connections::flushConnections);
        waitUntil("one connection remains", () -> budget.getConnectionCount() == 1);
    }

    @Test
    void keepsASmallConnectionWhileAnotherLoopHasLargerOnes(@TempDir Path directory) throws Exception {
        NodeConfig config =
                TestConfigs.createConfigs(directory, 1, CONNECTION_COUNT).getFirst();
        NodeConfig otherConfig =
                TestConfigs.createConfigs(directory, 1, CONNECTION_COUNT).getFirst();
        ClientBudget budget = new ClientBudget(CONNECTION_COUNT, 150_000);
        RequestProcessor processor = startListener(config, loop, budget);
        RequestProcessor otherProcessor = startListener(otherConfig, otherLoop, budget);
        SocketClient smallClient = new SocketClient(config.getNode(1).respPort());
        clients.add(smallClient);
        smallClient.sendText(INCOMPLETE_COMMAND);
        waitUntil("the small command is buffered", () -> budget.getBufferedBytes() > 0);
        while (clients.size() <= 10) {
            clients.add(new SocketClient(otherConfig.getNode(1).respPort()));
            clients.getLast().sendText(INCOMPLETE_COMMAND.repeat(60));
        }
        waitUntil("the large commands are buffered", () -> budget.getBufferedBytes() > 600_000);

        BlockingQueue<Boolean> flushes = new LinkedBlockingQueue<>();
        loop.execute(() -> {
            processor.connections.flushConnections();
            flushes.add(true);
        });
        takeNext(flushes);
        smallClient.sendText("\r\n");
        waitUntil("the small command is answered", () -> {
            loop.execute(processor.connections::flushConnections);
            return smallClient.hasInput();
        });
        assertThat(smallClient.readValue()).isEqualTo("x".repeat(1_000));

        otherLoop.execute(otherProcessor.connections::flushConnections);
        waitUntil("large connections are closed", () -> budget.getBufferedBytes() < 300_000);
    }

    private RequestProcessor startListener(NodeConfig config, IoLoop loop, ClientBudget budget) {
        Map<String, Object> resultsByMethod = Map.of("getConfig", config, "getLoop", loop);
        Object host = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaGateway.class, StatusSource.class},
                (proxy, method, arguments) -> resultsByMethod.get(method.getName()));
        RequestProcessor processor =
                new RequestProcessor(loop, (ReplicaGateway) host, budget, new RecallWorkers(fatalErrors::add));
        loop.start(() -> Long.MAX_VALUE);
        Sockets.bindListener(
                "RESP",
                Sockets.resolveAddress("127.0.0.1", config.getNode(1).respPort()),
                List.of(loop),
                channel -> RespConnection.initializeChannel(
                        channel, processor, (StatusSource) host, /* fleet= */ null, new ClientSecurity(config)));
        return processor;
    }
}
