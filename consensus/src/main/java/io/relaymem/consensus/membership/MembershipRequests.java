package io.relaymem.consensus.membership;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.replication.ControlRequests;
import io.relaymem.consensus.request.BarrierSubmission;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeats the operator's requests to add or remove a node, each against the applied membership, until they are fulfilled. */
public final class MembershipRequests {
    private static final int MAX_PENDING_COUNT = 64;

    /** Two voters form no quorum once either has rebooted. */
    private static final int MIN_VOTER_COUNT = 3;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;
    private final ControlRequests controlRequests;
    private final Consumer<ReadSubmission> barrier;
    private final List<Pending> pending = new ArrayList<>();

    public MembershipRequests(
            ReplicaState state, PeerTable peers, ControlRequests controlRequests, Consumer<ReadSubmission> barrier) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.controlRequests = controlRequests;
        this.barrier = barrier;
    }

    public void submitRequest(MembershipRequest request, Consumer<MaintenanceOutcome> callback) {
        if (pending.size() >= MAX_PENDING_COUNT) {
            callback.accept(new MaintenanceOutcome.Unavailable(
                    Refusal.OVERLOADED, MAX_PENDING_COUNT + " changes of the membership are in progress"));
            return;
        }
        Pending added = new Pending(request, callback);
        pending.add(added);
        barrier.accept(added);
    }

    public void runTimers(long nowNanos) {
        pending.removeIf(request -> {
            MaintenanceOutcome outcome = request.advance(nowNanos);
            if (outcome != null) {
                request.callback.accept(outcome);
            }
            return outcome != null;
        });
    }

    private boolean isFulfilled(MembershipRequest request) {
        boolean isMember = state.getApplied().getMembership().isMember(request.nodeId());
        return request.kind() == MembershipRequest.Kind.REMOVE
                ? !isMember
                : isMember && getGeneration(request).address().equals(request.address());
    }

    private @Nullable String findRejection(MembershipRequest request) {
        AppliedState applied = state.getApplied();
        Membership membership = applied.getMembership();
        int nodeId = request.nodeId();
        if (!applied.hasFence()) {
            return "the membership can change only in the phases raft and finalized; complete the handoff first";
        }
        if (applied.getClusterVersion() < MembershipProposer.MIN_CLUSTER_VERSION) {
            return "the membership can change only from cluster version " + MembershipProposer.MIN_CLUSTER_VERSION
                    + " on; finalize the upgrade first";
        }
        if (request.kind() == MembershipRequest.Kind.ADD) {
            int maxId = Math.min(membership.highestId() + 1, ClusterLimits.MAX_NODE_COUNT);
            if (membership.isMember(nodeId)) {
                return "node " + nodeId + " is a member already; the members are " + membership.listMembers();
            }
            return nodeId > maxId ? "the id of a new node must be at most " + maxId + ", got " + nodeId : null;
        }
        if (nodeId == context.getNodeId()) {
            return "node " + nodeId
                    + " stops when it is removed, and could not answer; send the command to another node";
        }
        return membership.isVoter(nodeId) && membership.countVoters() <= MIN_VOTER_COUNT
                ? "at least " + MIN_VOTER_COUNT + " voters must remain; the voters are " + membership.listVoters()
                : null;
    }

    /** The new generation stops every earlier machine of the id, once the change is applied. */
    private MembershipChange createChange(MembershipRequest request) {
        Membership membership = state.getApplied().getMembership();
        return new MembershipChange(
                request.kind() == MembershipRequest.Kind.ADD
                        ? membership.withLearner(request.nodeId())
                        : membership.withoutNode(request.nodeId()),
                Generations.INITIAL.merge(
                        request.nodeId(), getGeneration(request).createSuccessor(request.address())));
    }

    private Generation getGeneration(MembershipRequest request) {
        return state.getHardState().generations().getGeneration(request.nodeId());
    }

    /** A request first passes the barrier of all namespaces, so that an outdated membership does not answer it. */
    private final class Pending implements BarrierSubmission {
        final MembershipRequest request;
        final Consumer<MaintenanceOutcome> callback;
        final long deadlineNanos = context.getNowNanos() + context.getTimeouts().migrationNanos();
        boolean hasPassedBarrier;
        boolean isSent;

        @Nullable
        Refusal refusal;

        Pending(MembershipRequest request, Consumer<MaintenanceOutcome> callback) {
            this.request = request;
            this.callback = callback;
        }

        /** Returns the outcome, or asks the leader for the change again. */
        @Nullable
        MaintenanceOutcome advance(long nowNanos) {
            if (!hasPassedBarrier) {
                return refusal == null
                        ? null
                        : new MaintenanceOutcome.Unavailable(
                                refusal,
                                "this node could not confirm its membership with a majority; nothing has changed");
            }
            if (isFulfilled(request)) {
                return new MaintenanceOutcome.Done();
            }
            String rejection = findRejection(request);
            if (rejection != null) {
                return new MaintenanceOutcome.Rejected(rejection);
            }
            MembershipChange change = createChange(request);
            if (!isSent
                    && !peers.countReachable(change.next(), Layer.RAFT, nowNanos)
                            .hasCurrentMajority()) {
                return new MaintenanceOutcome.Unavailable(
                        Refusal.NO_QUORUM,
                        "fewer than " + change.next().getMajority() + " of the voters "
                                + change.next().listVoters() + " are reachable and current; nothing has changed");
            }
            if (nowNanos - deadlineNanos >= 0) {
                return new MaintenanceOutcome.Unavailable(
                        Refusal.NO_LEADER,
                        "no leader committed the change in time; it may still commit, and is safe to repeat");
            }
            isSent = true;
            controlRequests.requestEntry(
                    Layer.RAFT, EntryType.MEMBERSHIP, change.next().revision(), change.encode());
            return null;
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public void allow() {
            hasPassedBarrier = true;
        }

        @Override
        public void refuse(Refusal reason) {
            refusal = reason;
        }
    }
}
