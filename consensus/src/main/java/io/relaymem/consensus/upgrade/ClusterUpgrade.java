package io.relaymem.consensus.upgrade;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.replication.ControlRequests;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.NodeVersions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster version. A mark on one disk spreads to every node that receives a message of its node, and a marked
 * leader puts the version into the history. A marked node and an earlier build exchange no message, which is as safe as any
 * partition. The operator's command sets the first mark only while that would separate no node.
 */
public final class ClusterUpgrade {
    private static final int MAX_PENDING_COUNT = 64;

    private record Request(long deadlineNanos, Consumer<MaintenanceOutcome> callback) {}

    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;
    private final ControlRequests controlRequests;
    private final NodeVersions[] versionsByNodeId;
    private final Deque<Request> pending = new ArrayDeque<>();

    public ClusterUpgrade(ReplicaState state, PeerTable peers, ControlRequests controlRequests) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.controlRequests = controlRequests;
        this.versionsByNodeId = new NodeVersions[ClusterLimits.MAX_NODE_COUNT + 1];
        Arrays.fill(versionsByNodeId, NodeVersions.FIRST);
    }

    /** Returns whether the builds of the sender and of this node support each other's marks. */
    public boolean admitMessage(Envelope envelope) {
        return envelope.versions().maxVersion() >= state.getHardState().diskVersion()
                && envelope.versions().diskVersion() <= context.config().maxClusterVersion();
    }

    /** Must precede the handling of a message, which may carry data of its sender's version. */
    public void onMessage(Envelope envelope) {
        versionsByNodeId[envelope.sender()] = envelope.versions();
        state.markDisk(envelope.versions().diskVersion());
    }

    /** Returns the versions in the last message of {@code nodeId}, which may be this node. */
    public NodeVersions getVersions(int nodeId) {
        return nodeId == context.getNodeId() ? state.getVersions() : versionsByNodeId[nodeId];
    }

    /** The outcome follows once this node has applied the newest version, and every node has reported its durable mark. */
    public void finalizeUpgrade(Consumer<MaintenanceOutcome> callback) {
        MaintenanceOutcome refusal = findRefusal();
        if (refusal == null) {
            state.markDisk(context.config().maxClusterVersion());
            pending.add(
                    new Request(context.getNowNanos() + context.getTimeouts().migrationNanos(), callback));
        } else {
            callback.accept(refusal);
        }
    }

    public void runTimers(long nowNanos) {
        int version = state.getHardState().diskVersion();
        boolean isApplied = state.getApplied().getClusterVersion() >= version;
        Layer layer = controlRequests.getHistoryLayer();
        if (!isApplied
                && state.isLeader(layer)
                && state.getApplied().getPosition().epoch() == state.getEpoch(layer)) {
            byte[] settings = context.ports().stateMachine().encodeSettings(version);
            controlRequests.requestEntry(layer, EntryType.SETTINGS_CHANGE, version, settings);
        }
        while (!pending.isEmpty()) {
            List<Integer> unmarkedIds = findNodes(nodeId -> getVersions(nodeId).durableDiskVersion() < version);
            if (isApplied && unmarkedIds.isEmpty()) {
                pending.remove().callback.accept(new MaintenanceOutcome.Done());
            } else if (nowNanos - pending.element().deadlineNanos >= 0) {
                String cause = isApplied
                        ? "the nodes " + unmarkedIds + " did not mark their disks"
                        : "no leader committed version " + version;
                pending.remove()
                        .callback
                        .accept(
                                new MaintenanceOutcome.Unavailable(
                                        isApplied ? Refusal.REPLICA_BEHIND : Refusal.NO_LEADER,
                                        cause
                                                + " in time; the upgrade continues by itself, and the command is safe to repeat"));
            } else {
                return;
            }
        }
    }

    private @Nullable MaintenanceOutcome findRefusal() {
        if (pending.size() >= MAX_PENDING_COUNT) {
            return new MaintenanceOutcome.Unavailable(
                    Refusal.OVERLOADED, MAX_PENDING_COUNT + " finalizations are in progress");
        }
        int version = context.config().maxClusterVersion();
        if (state.getHardState().diskVersion() == version) {
            return null;
        }
        List<Integer> absentIds = findNodes(nodeId -> !peers.isReachable(nodeId, context.getNowNanos()));
        if (!absentIds.isEmpty()) {
            return new MaintenanceOutcome.Unavailable(
                    Refusal.NO_QUORUM,
                    "the nodes " + absentIds
                            + " are unreachable and may run an earlier release; start or replace them, then repeat the command");
        }
        List<Integer> outdatedIds = findNodes(nodeId -> getVersions(nodeId).maxVersion() < version);
        return outdatedIds.isEmpty()
                ? null
                : new MaintenanceOutcome.Rejected("the nodes " + outdatedIds + " run a release without cluster version "
                        + version + "; restart them with this one first");
    }

    private List<Integer> findNodes(IntPredicate condition) {
        return context.getMembership().listMembers().stream()
                .filter(condition::test)
                .toList();
    }
}
