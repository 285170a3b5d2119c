package io.relaymem.simulator.request;

import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.WorkerQueue;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.invariant.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The client loops and the recall workers of one process. They end with it. */
public final class SimulatedServer implements ClusterObserver {
    /** Small, so that a few full connections exhaust it. */
    private static final long BUDGET_BYTES_PER_LOOP = 3 << 20;

    private static final int WORKER_COUNT = 3;
    private static final long IDLE_TIMEOUT_NANOS = 600 * EventQueue.SECOND;

    final SimulatedCluster cluster;
    final SimulatedNode node;
    final ClientBudget budget;
    final WorkerQueue workerQueue = new WorkerQueue(WORKER_COUNT, WORKER_COUNT - 1);
    final DecisionChecker decisions = new DecisionChecker();

    private final SeededRandom random;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private long meanWorkerNanos = EventQueue.MILLISECOND;
    private boolean running;

    private SimulatedServer(SimulatedCluster cluster, SimulatedNode node, int loopCount, SeededRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.random = random;
        running = node.isRunning();
        budget = new ClientBudget(Integer.MAX_VALUE, loopCount * BUDGET_BYTES_PER_LOOP);
    }

    /** Adds {@code loopCount} loops to the present process of {@code node}. */
    public static SimulatedServer start(
            SimulatedCluster cluster, SimulatedNode node, int loopCount, SeededRandom random) {
        SimulatedServer server = new SimulatedServer(cluster, node, loopCount, random);
        while (server.loops.size() < loopCount) {
            server.loops.add(new SimulatedLoop(server));
        }
        cluster.addObserver(server);
        return server;
    }

    public boolean isRunning() {
        return running;
    }

    /** Connects to a random loop. */
    public SimulatedConnection openConnection(Protocol protocol) {
        SimulatedLoop loop = random.drawElement(loops);
        loop.connections.add(new SimulatedConnection(loop, protocol));
        loop.scheduleIteration(0);
        return loop.connections.getLast();
    }

    public void setMeanWorkerNanos(long value) {
        meanWorkerNanos = value;
    }

    public void beginStop() {
        loops.forEach(loop -> loop.scheduler.beginStop());
    }

    /** Takes the CPU from a random loop, as a collection or another process does. */
    public void stallLoop(long durationNanos) {
        random.drawElement(loops).stallFor(durationNanos);
    }

    /** Runs the cluster until every call is answered, and checks that no request still occupies anything. */
    public void runUntilIdle() {
        cluster.getEvents().runUntil(() -> !running || (!hasOpenCalls() && !hasRequests()), IDLE_TIMEOUT_NANOS);
        listOpenConnections().forEach(connection -> connection.checker.checkAllAnswered());
        decisions.checkCommits();
        if (running && hasRequests()) {
            throw new InvariantViolation(
                    "ReleasedBudget", "answered requests of " + node + " still occupy admission or a worker");
        }
    }

    @Override
    public void onPolled(SimulatedNode polledNode) {
        if (running && polledNode.equals(node)) {
            decisions.pollDecisions();
            loops.forEach(loop -> loop.scheduler.onApplied(node.getEngine().getAppliedIndex()));
        }
    }

    @Override
    public void onStopped(SimulatedNode stoppedNode) {
        if (running && stoppedNode.equals(node)) {
            running = false;
            loops.forEach(SimulatedLoop::releaseBuffers);
        }
    }

    void executeOnWorker(Runnable task) {
        cluster.getEvents().scheduleEvent(random.drawDuration(meanWorkerNanos), () -> {
            if (running) {
                task.run();
            }
        });
    }

    private boolean hasRequests() {
        return !workerQueue.isIdle() || loops.stream().anyMatch(loop -> loop.scheduler.hasAdmittedRequests());
    }

    private boolean hasOpenCalls() {
        return listOpenConnections().anyMatch(connection -> connection.getOpenCallCount() > 0);
    }

    private Stream<SimulatedConnection> listOpenConnections() {
        return loops.stream().flatMap(loop -> loop.connections.stream()).filter(connection -> !connection.isClosed());
    }
}
