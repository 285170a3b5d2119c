package io.relaymem.simulator.script;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.invariant.Invariant;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Network;
import io.relaymem.simulator.network.NodeMasks;
import io.relaymem.simulator.trace.TracePrinter;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A started cluster with all invariants installed, and the steps from which scenarios are written. Pre-votes are
 * intercepted until {@link #allowElections}, so only {@link #electLeader} changes a leader. A step acts among the nodes
 * that {@link #runOnly} last selected.
 */
public final class Script implements AutoCloseable {
    /** The namespace of the steps that name none. */
    public static final String NAMESPACE = "n0";

    private static final long STEP_TIMEOUT_NANOS = 30 * EventQueue.SECOND;
    private static final int MAX_ELECTION_ATTEMPTS = 4;

    private final SimulatedCluster cluster;
    private final Timeouts timeouts;
    private final Interceptor preVotes;
    private Runnable stepListener = () -> {};
    private int writeCount;

    /** Starts a cluster. The system property {@code simulator.trace=true} prints its trace. */
    public Script(ClusterSettings settings, long seed) {
        this(createCluster(settings, seed));
    }

    /** Takes ownership of {@code cluster}, whose nodes must not have started yet. */
    public Script(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.timeouts = cluster.getSettings().timeouts();
        this.preVotes = cluster.getNetwork().interceptMessages(MessageFilter.ofType(Message.PreVote.class));
        Invariant.installAll(cluster);
        cluster.startNodes();
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public Network getNetwork() {
        return cluster.getNetwork();
    }

    public SimulatedNode getNode(int nodeId) {
        return cluster.getNode(nodeId);
    }

    /** Sets code that runs before each {@link #runOnly}, for example to insert random steps. It is not reentered. */
    public void setStepListener(Runnable listener) {
        stepListener = listener;
    }

    /** Prepares for faults beyond the tolerated ones: ends all invariants, and forgets the history after a prefix. */
    public void forkHistory(int commonEntryCount) {
        cluster.removeObservers(Invariant.class);
        cluster.getHistory()
                .subList(commonEntryCount, cluster.getHistory().size())
                .clear();
    }

    /** Lets the nodes campaign by themselves from now on. */
    public void allowElections() {
        preVotes.stopIntercepting();
    }

    /**
     * Connects and resumes {@code nodeIds}. All other nodes are cut off and frozen with their clocks, so they keep their
     * roles however long the following steps take.
     */
    public Script runOnly(int... nodeIds) {
        Runnable listener = stepListener;
        stepListener = () -> {};
        listener.run();
        stepListener = listener;
        cluster.reportAction("run only " + Arrays.toString(nodeIds));
        getNetwork().unblockLinks();
        int mask = NodeMasks.toMask(nodeIds);
        for (SimulatedNode node : cluster.getMachines()) {
            if (NodeMasks.containsNode(mask, node.getId())) {
                node.resumeProcess();
            } else {
                node.freezeProcess();
                getNetwork().isolateNodes(node.getId());
            }
        }
        return this;
    }

    /** Connects and resumes all nodes. */
    public Script runAll() {
        return runOnly(IntStream.rangeClosed(1, cluster.getMachines().size()).toArray());
    }

    public void runFor(long durationNanos) {
        cluster.getEvents().runFor(durationNanos);
    }

    /** Runs for three heartbeat intervals, in which a leader replicates and commits all that it can. */
    public void replicateLogs() {
        runFor(3 * timeouts.heartbeatNanos());
    }

    /** Stops just after the first event at which {@code condition} holds, or throws {@link StepFailedException}. */
    public void runUntil(String description, BooleanSupplier condition) {
        requireStep(description, cluster.getEvents().runUntil(condition, STEP_TIMEOUT_NANOS));
    }

    /** Throws {@link StepFailedException}, with the state of all nodes, unless {@code succeeded}. */
    public void requireStep(String description, boolean succeeded) {
        if (!succeeded) {
            throw new StepFailedException(description, cluster);
        }
    }

    /** Stops when the node has won an election, before its start entry has reached any peer. */
    public void electLeader(int nodeId, Layer layer) {
        requireStep("node " + nodeId + " leads " + layer, tryElectLeader(nodeId, layer, MAX_ELECTION_ATTEMPTS));
    }

    /** Campaigns up to {@code maxAttemptCount} times, and lets earlier grants expire between the attempts. */
    public boolean tryElectLeader(int nodeId, Layer layer, int maxAttemptCount) {
        BooleanSupplier isLeader = () -> getNode(nodeId).isLeader(layer);
        for (int attempt = 0; attempt < maxAttemptCount && !isLeader.getAsBoolean(); attempt++) {
            if (attempt > 0 && layer == Layer.LEGACY) {
                cluster.getEvents().runUntil(isLeader, Math.max(timeouts.leaseNanos(), timeouts.electionNanos()));
            }
            startElection(nodeId, layer);
            cluster.getEvents().runUntil(isLeader, timeouts.heartbeatNanos());
        }
        return isLeader.getAsBoolean();
    }

    /** Makes the node campaign once, when the cluster next runs. */
    public void startElection(int nodeId, Layer layer) {
        getNode(nodeId).callReplica(replica -> replica.startElection(layer));
    }

    /** Returns a request that remembers a new memory in {@code namespace}. */
    public WriteRequest createWrite(String namespace) {
        String id = "w" + ++writeCount;
        return Requests.createWrite(
                namespace, cluster.generateRequestId(), Requests.createRemember(id, id, Operation.NO_TTL));
    }

    /** Sends a new write, which is not forwardable, without running the cluster. */
    public WriteAttempt submitWrite(int nodeId) {
        return cluster.submitWrite(nodeId, createWrite(NAMESPACE), false);
    }

    /** Sends a new write and stops when it is acknowledged. */
    public WriteAttempt commitWrite(int nodeId) {
        WriteAttempt attempt = waitForAnswer(submitWrite(nodeId));
        requireStep(attempt + " is acknowledged; its outcome is " + attempt.getOutcome(), attempt.isAcknowledged());
        return attempt;
    }

    /** Sends a linearizable recall of the whole namespace, without running the cluster. */
    public RecallAttempt submitRecall(int nodeId) {
        return cluster.submitRecall(nodeId, Requests.createList(NAMESPACE, RecallRequest.LINEARIZABLE));
    }

    /** Sends {@code step} to a node and stops when it is done. */
    public void completeMigrationStep(int nodeId, MigrationStep step) {
        MigrationAttempt attempt = waitForAnswer(cluster.submitMigration(nodeId, step));
        requireStep(attempt + " is done; its outcome is " + attempt.getOutcome(), attempt.isDone());
    }

    public <A extends Attempt<?>> A waitForAnswer(A attempt) {
        runUntil(attempt + " is answered", attempt::isFinished);
        return attempt;
    }

    /** Takes a new cluster to the phase legacy, with {@code holderId} accepting writes. */
    public void enterLegacyPhase(int holderId) {
        electLeader(holderId, Layer.LEGACY);
        replicateLogs();
    }

    /** Takes a new cluster to the phase shadow, with the given leaders. */
    public void enterShadowPhase(int holderId, int raftLeaderId) {
        enterLegacyPhase(holderId);
        MigrationAttempt start = cluster.submitMigration(raftLeaderId, MigrationStep.START);
        runUntil(
                "Raft is enabled",
                () -> getNode(raftLeaderId).getState().getApplied().isRaftEnabled());
        electLeader(raftLeaderId, Layer.RAFT);
        runUntil("the migration has started", start::isDone);
        replicateLogs();
    }

    /** Takes a new cluster through the handoff, with {@code leaderId} accepting writes. */
    public void enterRaftPhase(int leaderId) {
        enterShadowPhase(leaderId, leaderId);
        completeMigrationStep(leaderId, MigrationStep.HANDOFF);
        replicateLogs();
    }

    @Override
    public void close() {
        cluster.close();
    }

    private static SimulatedCluster createCluster(ClusterSettings settings, long seed) {
        SimulatedCluster cluster = new SimulatedCluster(settings, new SeededRandom(seed));
        if (Boolean.getBoolean("simulator.trace")) {
            cluster.addObserver(new TracePrinter(cluster, System.out::println));
        }
        return cluster;
    }
}
