package io.relaymem.simulator.request;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.config.NodeAddress;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.request.ClientSubmission;
import io.relaymem.server.request.ReplicaPort;
import io.relaymem.server.request.RequestPorts;
import io.relaymem.server.request.RequestScheduler;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A client loop: the production {@link RequestScheduler} on simulated time. Its submissions reach the replica as attempts,
 * so the cluster's invariants also check them.
 */
final class SimulatedLoop implements ReplicaPort {
    private static final long TIME_SLICE_NANOS = 400 * EventQueue.MICROSECOND;
    private static final long ITERATION_NANOS = 20 * EventQueue.MICROSECOND;
    private static final long PAUSE_CHECK_NANOS = 10 * EventQueue.MILLISECOND;
    private static final long NO_WAKE_UP = Long.MAX_VALUE;

    final SimulatedServer server;
    final RequestScheduler scheduler;
    final List<SimulatedConnection> connections = new ArrayList<>();

    private final SimulatedNode node;
    private final EventQueue events;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long wakeUpNanos = NO_WAKE_UP;
    private boolean iterating;

    /** The node's time at which the work so far ends. An iteration is one event, so its clock runs ahead of the node's. */
    private long busyUntilNanos;

    SimulatedLoop(SimulatedServer server) {
        this.server = server;
        node = server.node;
        events = server.cluster.getEvents();
        busyUntilNanos = node.getClock().getMonotonicNanos();
        scheduler = new RequestScheduler(
                this,
                server.budget,
                new RequestPorts(
                        this::getNanos, this::executeTask, Runnable::run, server::executeOnWorker, server.workerQueue));
    }

    @Override
    public NodeAddress getNodeAddress(int nodeId) {
        return new NodeAddress(nodeId, "node" + nodeId, 1, 2, 3, 0);
    }

    @Override
    public boolean isLoaded() {
        return true;
    }

    @Override
    public MemoryEngine getEngine() {
        return node.getEngine();
    }

    @Override
    public boolean isQuarantined() {
        return node.getReplica().getState().isQuarantined();
    }

    @Override
    public void submitWrite(WriteSubmission write) {
        WriteRequest request = (WriteRequest) ((ClientSubmission) write).getRequest();
        var attempt = server.cluster.submitWrite(node.getId(), request, write.isForwardable());
        attempt.setUnknownOutcomeListener(
                tracker -> write.onUnknownOutcome(() -> server.decisions.trackDecision(attempt, tracker.get())));
        relayOutcome(attempt, write.getDeadlineNanos(), write::complete);
    }

    @Override
    public void submitRead(ReadSubmission read) {
        Request request = ((ClientSubmission) read).getRequest();
        RecallRequest barrierRequest = request instanceof RecallRequest.ListNamespaces
                ? Requests.createNamespaceListing(read.getMinIndex())
                : Requests.createList(Memory.toText(request.namespace()), read.getMinIndex());
        relayOutcome(server.cluster.submitRecall(node.getId(), barrierRequest), read.getDeadlineNanos(), outcome -> {
            if (outcome instanceof RecallAttempt.Refused refused) {
                read.refuse(refused.refusal());
            } else {
                read.allow();
            }
        });
    }

    long getNanos() {
        return Math.max(busyUntilNanos, node.getClock().getMonotonicNanos());
    }

    /** Lets {@code durationNanos} pass if the loop is the calling thread. A worker's time is drawn instead. */
    void spendTime(long durationNanos) {
        if (iterating) {
            stallFor(durationNanos);
        }
    }

    void stallFor(long durationNanos) {
        busyUntilNanos = getNanos() + durationNanos;
    }

    /** Frees the direct memory of held replies and of those from workers, after the process has ended. */
    void releaseBuffers() {
        connections.forEach(SimulatedConnection::close);
        List.copyOf(tasks).forEach(Runnable::run);
    }

    void scheduleIteration(long delayNanos) {
        if (events.getNowNanos() + delayNanos < wakeUpNanos) {
            wakeUpNanos = events.getNowNanos() + delayNanos;
            events.scheduleEvent(delayNanos, this::onWakeUp);
        }
    }

    private <O> void relayOutcome(Attempt<O> attempt, long deadlineNanos, Consumer<O> receiver) {
        attempt.setDeadline(deadlineNanos);
        attempt.runWhenFinished(() -> {
            O outcome = attempt.getOutcome();
            if (outcome != null) {
                receiver.accept(outcome);
                scheduler.flushCompletions();
            }
        });
    }

    private void executeTask(Runnable task) {
        if (iterating) {
            task.run();
        } else {
            tasks.add(task);
            scheduleIteration(0);
        }
    }

    private void onWakeUp() {
        if (events.getNowNanos() != wakeUpNanos || !server.isRunning()) {
            return;
        }
        wakeUpNanos = NO_WAKE_UP;
        long busyNanos = busyUntilNanos - node.getClock().getMonotonicNanos();
        if (node.isPaused()) {
            connections.forEach(SimulatedConnection::exemptOpenCalls);
            scheduleIteration(PAUSE_CHECK_NANOS);
        } else if (busyNanos > 0) {
            scheduleIteration(Math.max(busyNanos, ITERATION_NANOS));
        } else {
            runIteration();
        }
    }

    private void runIteration() {
        iterating = true;
        spendTime(ITERATION_NANOS);
        scheduler.refreshTime();
        connections.forEach(SimulatedConnection::readRequests);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        scheduler.flushSubmissions();
        scheduler.flushCompletions();
        scheduler.executeRequests(TIME_SLICE_NANOS);
        List.copyOf(connections).forEach(SimulatedConnection::flushAndResume);
        long waitNanos = scheduler.endIteration(NO_WAKE_UP);
        iterating = false;
        if (waitNanos != NO_WAKE_UP) {
            scheduleIteration(waitNanos);
        }
    }
}
