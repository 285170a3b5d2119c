package io.relaymem.simulator.random;

import static io.relaymem.simulator.event.EventQueue.MICROSECOND;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.server.probe.ProbedRecall;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.request.Call;
import io.relaymem.simulator.request.Protocol;
import io.relaymem.simulator.request.SimulatedConnection;
import io.relaymem.simulator.request.SimulatedServer;
import io.relaymem.simulator.script.Script;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Streams, long pipelines and probed recalls through the production request path, on a cluster with production timeouts and timed faults. */
public final class RandomConnections {
    private static final long DURATION_NANOS = 6 * SECOND;
    private static final int CLIENT_COUNT = 8;
    private static final int STREAM_WINDOW_SIZE = 512;
    private static final int LONG_PIPELINE_COUNT = 64;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final Map<SimulatedNode, SimulatedServer> servers = new LinkedHashMap<>();
    private final Map<SimulatedServer, SimulatedConnection> probingConnections = new LinkedHashMap<>();
    private final int namespaceCount;
    private final long meanExecutionNanos;

    private RandomConnections(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getRandom();
        schedule = new Schedule(cluster);
        namespaceCount = random.drawChoice(1, 3, 20);
        meanExecutionNanos = random.drawChoice(10, 100, 3_000) * MICROSECOND;
    }

    /** Runs a cluster of its own, to which {@code observerInstaller} may add observers. */
    public static void runSeed(long seed, Consumer<SimulatedCluster> observerInstaller) {
        SimulatedCluster cluster = new SimulatedCluster(ClusterSettings.DEFAULT, new SeededRandom(~seed));
        observerInstaller.accept(cluster);
        try (Script script = new Script(cluster)) {
            new RandomConnections(cluster).runClients(script);
        }
    }

    private void runClients(Script script) {
        RandomActivity activity = new RandomActivity(script);
        if (random.nextBoolean()) {
            script.enterShadowPhase(1, 2);
        } else {
            script.enterRaftPhase(1);
        }
        for (int client = 0; client < CLIENT_COUNT; client++) {
            scheduleEvent(random.nextLong(DURATION_NANOS / 2), this::startClient);
        }
        for (long delayNanos = SECOND; delayNanos < DURATION_NANOS; delayNanos += SECOND) {
            scheduleEvent(delayNanos, () -> drawServer().stallLoop(random.nextLong(200 * MILLISECOND)));
        }
        schedule.runRepeatedly(20 * MILLISECOND, this::sendProbedRecall);
        activity.runTimedFaults(DURATION_NANOS);
        activity.checkLiveness();
        servers.values().forEach(SimulatedServer::runUntilIdle);
    }

    private void startClient() {
        SimulatedConnection connection = drawServer().openConnection(random.drawElement(List.of(Protocol.values())));
        if (random.drawEvent(250)) {
            sendCalls(connection, random.drawChoice(100, 100, 500, 2_500));
            connection.exemptOpenCalls();
        } else {
            long meanIntervalNanos = random.drawChoice(5, 20, 100) * MILLISECOND;
            continueStream(connection, meanIntervalNanos, cluster.getEvents().getNowNanos() + DURATION_NANOS / 2, 0);
        }
        long faultDelayNanos = random.nextLong(SECOND);
        if (random.drawEvent(150)) {
            scheduleEvent(faultDelayNanos, () -> connection.setReadsReplies(false));
            scheduleEvent(faultDelayNanos + random.nextLong(2 * SECOND), () -> connection.setReadsReplies(true));
        }
        if (random.drawEvent(150)) {
            scheduleEvent(2 * faultDelayNanos, connection::close);
        }
    }

    private void continueStream(
            SimulatedConnection connection, long meanIntervalNanos, long endNanos, int maxOpenCount) {
        if (cluster.getEvents().getNowNanos() >= endNanos || connection.isClosed()) {
            // The backlog of a client that has stopped sending is a pipeline.
            if (maxOpenCount >= LONG_PIPELINE_COUNT) {
                connection.exemptOpenCalls();
            }
            return;
        }
        if (connection.getOpenCallCount() < STREAM_WINDOW_SIZE) {
            sendCalls(connection, random.drawChoice(1, 1, 2, 6));
        }
        int openCount = Math.max(maxOpenCount, connection.getOpenCallCount());
        scheduleEvent(
                random.drawDuration(meanIntervalNanos),
                () -> continueStream(connection, meanIntervalNanos, endNanos, openCount));
    }

    /** The nodes report at once; {@link RandomProbes} covers their other orders. */
    private void sendProbedRecall() {
        SimulatedNode node = schedule.drawNode();
        RecallRequest request = Requests.createList(drawNamespace(), RecallRequest.LINEARIZABLE);
        ProbingClient client = new ProbingClient(cluster, request);
        ProbingClient.Execution execution = client.startExecution(node, random.nextBoolean());
        if (execution == null) {
            return;
        }
        cluster.getMachines()
                .forEach(machine -> client.receiveReply(ProbingClient.readReport(machine, request.namespace())));
        ProbedRecall condition = execution.getCondition();
        Call call = createRecall(request).withCondition(condition, reply -> {
            if (reply instanceof Call.Served(long index, List<Memory> memories)) {
                RecallAttempt.Served result = new RecallAttempt.Served(index, memories, List.of());
                client.receiveReply(
                        new ProbingClient.Reply(condition.getHeader(), condition.getReportedIndex(), result));
            }
        });
        probingConnections
                .computeIfAbsent(getOrStartServer(node), server -> server.openConnection(Protocol.RESP_UNORDERED))
                .sendCall(call);
    }

    private void sendCalls(SimulatedConnection connection, int callCount) {
        for (int count = 0; count < callCount; count++) {
            connection.sendCall(drawCall());
        }
    }

    private Call drawCall() {
        String namespace = drawNamespace();
        if (random.drawEvent(300)) {
            String requestId = cluster.generateRequestId();
            return new Call(Requests.createWrite(
                    namespace, requestId, Requests.createRemember("m", requestId, Operation.NO_TTL)));
        }
        long minIndex = random.drawEvent(300) ? 0 : RecallRequest.LINEARIZABLE;
        if (random.drawEvent(20)) {
            return new Call(Requests.createNamespaceListing(minIndex));
        }
        return createRecall(Requests.createList(namespace, minIndex));
    }

    private String drawNamespace() {
        return "c" + random.nextInt(namespaceCount);
    }

    private Call createRecall(RecallRequest request) {
        Call call = new Call(request);
        return random.drawEvent(30)
                ? call.withLargeReply()
                : call.withExecutionTime(random.drawDuration(meanExecutionNanos));
    }

    private SimulatedServer drawServer() {
        return getOrStartServer(random.nextBoolean() ? schedule.drawWriteAuthority() : schedule.drawNode());
    }

    private SimulatedServer getOrStartServer(SimulatedNode node) {
        SimulatedServer server = servers.get(node);
        if (server == null || !server.isRunning()) {
            server = SimulatedServer.start(cluster, node, random.drawChoice(1, 2), random);
            server.setMeanWorkerNanos(random.drawChoice(1, 30) * MILLISECOND);
            servers.put(node, server);
        }
        return server;
    }

    private void scheduleEvent(long delayNanos, Runnable action) {
        cluster.getEvents().scheduleEvent(delayNanos, action);
    }
}
