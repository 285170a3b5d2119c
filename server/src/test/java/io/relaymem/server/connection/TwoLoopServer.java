package io.relaymem.server.connection;

import static io.relaymem.server.testing.Conditions.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.channel.Channel;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.view.LastWriteTable;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.resp.RespConnection;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.testing.BufferLeakDetector;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;

/** A RESP listener with two loops and an engine. It accepts connections on the second loop, and its replica takes only recalls. */
final class TwoLoopServer implements AutoCloseable {
    final MemoryEngine engine = new MemoryEngine(EngineOptions.of(TestConfigs.DIMENSION, 1 << 30));
    final ClientBudget budget = new ClientBudget(1_000, 64 << 20);
    final List<RequestProcessor> processors;
    final RecallWorkers workers;

    /** The recalls with {@code min_index}, which wait until the test allows them. */
    final BlockingQueue<ReadSubmission> heldRecalls = new LinkedBlockingQueue<>();

    /** The writes that reports name as durable and as committed. */
    final LastWriteTable reportedWrites = new LastWriteTable(1);

    private final ReportView view =
            new ReportView(1, 0b10, /* leader= */ true, 0, 0, ClientNumbering.INITIAL, reportedWrites, reportedWrites);
    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final List<IoLoop> loops =
            List.of(new IoLoop("first", fatalErrors::add), new IoLoop("second", fatalErrors::add));
    private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
    private final List<SocketClient> clients = new ArrayList<>();
    private final int port;

    /** Both ends of a connection. */
    record Link(SocketClient client, Channel channel, ClientConnection connection) {}

    TwoLoopServer(Path directory, boolean balancesLoops) {
        this(directory, balancesLoops, MonotonicClock::getNanos);
    }

    TwoLoopServer(Path directory, boolean balancesLoops, LongSupplier nanoClock) {
        BufferLeakDetector.beginScope();
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 1_000).getFirst();
        Object replica = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaGateway.class, StatusSource.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getConfig" -> config;
                    case "getLoop" -> loops.getFirst();
                    case "getEngine" -> engine;
                    case "isLoaded" -> true;
                    case "isQuarantined" -> false;
                    case "getProbeReports" -> new NodeReports(config.clusterId(), 1, () -> view, () -> engine);
                    case "tryApplyEntries" -> engine.runApplyStep(0, MemoryEngine.STEP_BYTES);
                    case "submitRead" -> submitRead((ReadSubmission) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        workers = new RecallWorkers(fatalErrors::add);
        processors = loops.stream()
                .map(loop -> new RequestProcessor(loop, (ReplicaGateway) replica, budget, workers, nanoClock))
                .toList();
        if (balancesLoops) {
            LoopLoadMonitor.balanceLoops(processors, /* isReplicaLoopDedicated= */ false);
        }
        loops.getFirst().start(() -> {
            processors.getFirst().flushSubmissions();
            processors.forEach(RequestProcessor::flushCompletions);
            return processors.getFirst().processRequests(RequestProcessor.RECALL_TIME_SLICE_NANOS, Long.MAX_VALUE);
        });
        loops.getLast().start(processors.getLast()::runClientIteration);
        port = config.getNode(1).respPort();
        Sockets.bindListener("RESP", Sockets.resolveAddress("127.0.0.1", port), List.of(loops.getLast()), channel -> {
            RespConnection.initializeChannel(
                    channel, processors.getLast(), (StatusSource) replica, null, ClientSecurity.UNRESTRICTED);
            acceptedChannels.add(channel);
        });
    }

    Link connect() throws Exception {
        SocketClient client = new SocketClient(port);
        clients.add(client);
        assertThat(client.callInline("PING")).isEqualTo("+PONG");
        Channel channel = takeNext(acceptedChannels);
        return new Link(client, channel, channel.pipeline().get(ClientConnection.class));
    }

    void allowRecall(ReadSubmission recall) {
        loops.getFirst().execute(recall::allow);
    }

    int findLoopIndex(Link link) {
        return link.channel().eventLoop().equals(loops.getFirst().getEventLoop()) ? 0 : 1;
    }

    private Object submitRead(ReadSubmission recall) {
        if (recall.getMinIndex() < 0) {
            recall.allow();
        } else {
            heldRecalls.add(recall);
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        for (SocketClient client : clients) {
            client.close();
        }
        Throwable leak = catchThrowable(BufferLeakDetector::waitUntilReleased);
        loops.forEach(IoLoop::stop);
        assertThat(workers.stop()).isTrue();
        engine.close();
        assertThat(fatalErrors).isEmpty();
        assertThat(leak).isNull();
    }
}
