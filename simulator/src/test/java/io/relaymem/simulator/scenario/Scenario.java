package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;

/**
 * The steps that scenario tests share. The simulator's invariants are checked after every event, and each test ends
 * with a liveness check, which also reveals a lost write.
 */
abstract class Scenario {
    static final int A = 1;
    static final int B = 2;
    static final int C = 3;
    static final int D = 4;
    static final int E = 5;

    /** A lease that outlasts the scenario, so that a deposed holder does not step down by itself. */
    static final ClusterSettings LONG_LEASE = ClusterSettings.DEFAULT.withTimeouts(Timeouts.createDefault(10_000));

    /** A snapshot after about ten writes, and little retention for lagging peers. */
    static final ClusterSettings FREQUENT_SNAPSHOTS =
            LONG_LEASE.withSnapshotLimits(new SnapshotLimits(1000, 1000, 1000, 1 << 20, 0));

    Function<ClusterSettings, Script> scriptFactory = settings -> new Script(settings, 1);
    Script script = scriptFactory.apply(ClusterSettings.DEFAULT);

    @AfterEach
    void requireProgress() {
        try (Script finished = script) {
            new LivenessCheck(finished).endFaults().requireProgress();
        }
    }

    /** Replaces the cluster. It must be the first step. */
    void useSettings(ClusterSettings settings) {
        script.close();
        script = scriptFactory.apply(settings);
    }

    SimulatedNode getNode(int nodeId) {
        return script.getNode(nodeId);
    }

    ReplicaState getState(int nodeId) {
        return getNode(nodeId).getState();
    }

    Interceptor holdMessages(MessageFilter filter) {
        return script.getNetwork().interceptMessages(filter);
    }

    static MessageFilter selectAppends(Layer layer) {
        return MessageFilter.ofType(
                Message.Append.class, append -> append.previous().layer() == layer);
    }

    static MessageFilter selectRequests(RoundKind kind) {
        return MessageFilter.ofType(Message.RoundRequest.class, request -> request.kind() == kind);
    }

    /** Runs for a few round trips, but for less than any timeout. */
    void exchangeMessages() {
        script.runFor(10 * MILLISECOND);
    }

    void deliverHeldMessages(Interceptor held, int receiverId) {
        held.getPackets().stream()
                .filter(packet -> packet.receiver() == receiverId)
                .forEach(script.getNetwork()::deliverPacket);
        exchangeMessages();
    }

    /** Lets a leader append a write that reaches no other node. */
    WriteAttempt appendInIsolation(int leaderId) {
        WriteAttempt write = script.runOnly(leaderId).submitWrite(leaderId);
        exchangeMessages();
        return write;
    }

    void commitWrites(int leaderId, int writeCount) {
        for (int count = 0; count < writeCount; count++) {
            script.commitWrite(leaderId);
            exchangeMessages();
        }
        script.replicateLogs();
    }

    /** Elects a node that may still believe in its earlier leadership. */
    void restartAndElect(int nodeId, Layer layer) {
        getNode(nodeId).restartProcess(CrashKind.PROCESS);
        script.electLeader(nodeId, layer);
    }

    /** Campaigns for the lease until {@code held} has taken a message of the candidate's fetch. */
    void campaignUntilFetch(int candidateId, Interceptor held) {
        for (int attempt = 0; attempt < 4 && !held.hasPackets(); attempt++) {
            script.runFor(attempt * SECOND);
            script.startElection(candidateId, LEGACY);
            exchangeMessages();
        }
        script.requireStep("the candidate fetches", held.hasPackets());
        held.stopIntercepting();
    }

    /** Commits the handoff's intent. The returned interceptor holds the seal requests. */
    Interceptor commitIntent(int raftLeaderId) {
        Interceptor seals = holdMessages(selectRequests(RoundKind.SEAL));
        script.getCluster().submitMigration(raftLeaderId, MigrationStep.HANDOFF);
        script.runUntil("the seal round starts", seals::hasPackets);
        exchangeMessages();
        return seals;
    }

    void waitForFence(int nodeId) {
        script.runUntil(
                "node " + nodeId + " holds a fence", () -> getState(nodeId).getFence() != null);
    }

    void waitUntilCurrent(int nodeId, Layer layer) {
        script.runUntil(
                "node " + nodeId + " is current in " + layer,
                () -> getState(nodeId).getStatus(layer) == DiskStatus.CURRENT);
    }

    void restartWithEmptyDisk(int nodeId) {
        getNode(nodeId).getDisk().wipeData();
        getNode(nodeId).startProcess();
    }

    /** Restores {@code image} and removes the witness, so that the node cannot detect the loss. */
    void rebootWithOldDisk(int nodeId, DiskImage image) {
        getNode(nodeId).getDisk().restoreImage(image);
        getNode(nodeId).restartProcess(CrashKind.REBOOT);
    }

    /** Runs a rebooted node alone until it no longer acts as stale. */
    void waitUntilUnverified(int nodeId) {
        script.runOnly(nodeId)
                .runUntil(
                        "node " + nodeId + " acts as unverified",
                        () -> getState(nodeId).getStatus(LEGACY) != DiskStatus.STALE);
    }
}
