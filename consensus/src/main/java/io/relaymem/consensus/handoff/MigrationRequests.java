package io.relaymem.consensus.handoff;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.replication.ControlRequests;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the operator's commands that this node received. Each becomes a log entry with a random token, and its
 * outcome is the phase just after that entry, so that racing commands have one winner.
 */
public final class MigrationRequests {
    private static final int MAX_PENDING_COUNT = 64;

    private static final class Request {
        /** Null for a digest check. */
        final @Nullable MigrationStep step;

        final long token;
        final byte[] checkPayload;
        final long startNanos;
        final Consumer<MigrationOutcome> callback;

        /** The phase just after the request's entry, or null until that is applied. */
        @Nullable
        Phase appliedPhase;

        /** Null once it was met. */
        @Nullable
        Predicate<ClusterView> precondition;

        long appliedIndex;
        long appliedNanos;

        Request(
                @Nullable MigrationStep step,
                long token,
                byte[] checkPayload,
                long startNanos,
                Consumer<MigrationOutcome> callback) {
            this.step = step;
            this.token = token;
            this.checkPayload = checkPayload;
            this.startNanos = startNanos;
            this.callback = callback;
        }
    }

    private final ReplicaState state;
    private final ReplicaContext context;
    private final AppliedState applied;
    private final PeerTable peers;
    private final ControlRequests controlRequests;
    private final DigestTable digests;
    private final List<Request> pending = new ArrayList<>();

    public MigrationRequests(
            ReplicaState state, PeerTable peers, ControlRequests controlRequests, DigestTable digests) {
        this.state = state;
        this.context = state.getContext();
        this.applied = state.getApplied();
        this.peers = peers;
        this.controlRequests = controlRequests;
        this.digests = digests;
    }

    /** Starts {@code step}, or a digest check if it is null, once a view meets {@code precondition}. */
    public void submit(
            @Nullable MigrationStep step, Predicate<ClusterView> precondition, Consumer<MigrationOutcome> callback) {
        submit(step, new byte[0], precondition, callback);
    }

    /** Starts a digest check whose entry announces a compaction. */
    public void submitCompactionCheck(Consumer<MigrationOutcome> callback) {
        submit(null, new byte[1], _ -> true, callback);
    }

    private void submit(
            @Nullable MigrationStep step,
            byte[] checkPayload,
            Predicate<ClusterView> precondition,
            Consumer<MigrationOutcome> callback) {
        if (pending.size() >= MAX_PENDING_COUNT) {
            callback.accept(new MigrationOutcome.Unavailable(
                    Refusal.OVERLOADED, MAX_PENDING_COUNT + " migration commands are in progress"));
            return;
        }
        Request request =
                new Request(step, context.ports().random().nextLong(), checkPayload, context.getNowNanos(), callback);
        request.precondition = precondition;
        pending.add(request);
    }

    public void startRequests(ClusterView view) {
        for (int index = 0; index < pending.size(); index++) {
            Request request = pending.get(index);
            if (request.precondition != null && request.precondition.test(view)) {
                request.precondition = null;
                requestEntry(request);
            }
        }
    }

    public void requestEntries() {
        pending.forEach(this::requestEntry);
    }

    public void onEntryApplied(EntryType type, long token) {
        for (Request request : pending) {
            if (request.token == token && request.appliedPhase == null && type == getEntryType(request)) {
                request.appliedPhase = applied.getPhase();
                request.appliedIndex = applied.getClientIndex();
                request.appliedNanos = context.getNowNanos();
            }
        }
    }

    /** Answers the requests that are decided, after {@code view} has been published. */
    public void completeRequests(ClusterView view, long nowNanos) {
        for (Iterator<Request> iterator = pending.iterator(); iterator.hasNext(); ) {
            Request request = iterator.next();
            boolean isTimedOut =
                    nowNanos - request.startNanos > context.getTimeouts().migrationNanos();
            MigrationOutcome outcome = request.step == null
                    ? decideCheck(request, nowNanos, isTimedOut)
                    : decideStep(request.step, request.appliedPhase, view);
            if (outcome == null && isTimedOut) {
                outcome = explainTimeout(view);
            }
            if (outcome != null) {
                iterator.remove();
                request.callback.accept(outcome);
            }
        }
    }

    private void requestEntry(Request request) {
        EntryType type = getEntryType(request);
        if (request.precondition != null
                || request.appliedPhase != null
                || (type == EntryType.HANDOFF_INTENT && digests.hasUnrecordedVerdict())) {
            return;
        }
        switch (type) {
            case RAFT_ENABLED -> controlRequests.requestEntry(Layer.LEGACY, type, 0);
            case DIGEST_CHECK ->
                controlRequests.requestEntry(
                        controlRequests.getHistoryLayer(), type, request.token, request.checkPayload);
            default -> controlRequests.requestEntry(Layer.RAFT, type, request.token);
        }
    }

    private EntryType getEntryType(Request request) {
        if (request.step == null) {
            return EntryType.DIGEST_CHECK;
        }
        if (!state.isRaftKnownEnabled()) {
            // Any entry of the legacy log proves that Raft is still disabled, and not merely on this node.
            return request.step == MigrationStep.START ? EntryType.RAFT_ENABLED : EntryType.DIGEST_CHECK;
        }
        return switch (request.step) {
            case START -> EntryType.MIGRATION_START;
            case ABORT -> EntryType.MIGRATION_ABORT;
            case HANDOFF -> EntryType.HANDOFF_INTENT;
            case FINALIZE -> EntryType.MIGRATION_FINALIZE;
        };
    }

    private @Nullable MigrationOutcome decideStep(MigrationStep step, @Nullable Phase appliedPhase, ClusterView view) {
        if (step == MigrationStep.HANDOFF && view.owner() != Owner.LEGACY) {
            return view.owner() == Owner.RAFT && view.leader() != ClusterView.NO_NODE
                    ? new MigrationOutcome.Done()
                    : null;
        }
        if (appliedPhase == null) {
            return null;
        }
        String phaseName = appliedPhase.name().toLowerCase(Locale.ROOT);
        return switch (step) {
            case START, ABORT ->
                appliedPhase.getOwner() == Owner.LEGACY
                        ? new MigrationOutcome.Done()
                        : new MigrationOutcome.Blocked(
                                "the phase is " + phaseName + ", and a handoff cannot be undone");
            case HANDOFF ->
                new MigrationOutcome.Blocked(
                        appliedPhase == Phase.SHADOW
                                ? describeDifference()
                                        + "; replace the disk or the machine of the node that differs, then run the check again"
                                : "the phase is " + phaseName + "; start the migration before the handoff");
            case FINALIZE ->
                appliedPhase == Phase.FINALIZED
                        ? new MigrationOutcome.Done()
                        : new MigrationOutcome.Blocked(
                                "the phase is " + phaseName + "; complete the handoff before finalizing");
        };
    }

    private @Nullable MigrationOutcome decideCheck(Request request, long nowNanos, boolean isTimedOut) {
        if (request.appliedPhase == null) {
            return null;
        }
        // An operator is told of a difference only once no restart can lose it.
        if (digests.hasUnrecordedVerdict()) {
            return isTimedOut && digests.findKnownDifference() != 0
                    ? new MigrationOutcome.Unavailable(
                            Refusal.NO_LEADER,
                            describeDifference() + ", but no Raft leader has recorded that; repeat the check")
                    : null;
        }
        MigrationOutcome.Checked result = digests.compareAt(request.appliedIndex);
        boolean isReportExpected = result.nodes().stream()
                .anyMatch(node -> node.comparison() == MigrationOutcome.Comparison.UNVERIFIED
                        && peers.isReachable(node.nodeId(), nowNanos));
        long reportCount = result.nodes().stream()
                .filter(node -> node.comparison() != MigrationOutcome.Comparison.UNVERIFIED)
                .filter(node -> context.getMembership().isVoter(node.nodeId()))
                .count();
        // Equal digests of a minority prove nothing.
        boolean isConclusive = reportCount >= context.getMembership().getMajority()
                || !result.unresolvedNodeIds().isEmpty();
        boolean isRecent =
                nowNanos - request.appliedNanos < 2 * context.getTimeouts().holdNanos();
        if (!isTimedOut && (((!isConclusive || isReportExpected) && isRecent) || digests.hasUnsyncedVerdict())) {
            return null;
        }
        return isConclusive
                ? result
                : new MigrationOutcome.Unavailable(
                        Refusal.NO_QUORUM,
                        "only " + reportCount + " of " + context.getMembership().countVoters()
                                + " nodes reported a digest; repeat the check");
    }

    private String describeDifference() {
        return "the state digests differ at index " + digests.findKnownDifference() + " on nodes "
                + digests.listUnresolvedNodes();
    }

    private static MigrationOutcome explainTimeout(ClusterView view) {
        String quorumProblem = view.quorumProblem();
        return quorumProblem != null
                ? new MigrationOutcome.Unavailable(Refusal.NO_QUORUM, quorumProblem)
                : new MigrationOutcome.Unavailable(
                        Refusal.NO_LEADER,
                        "no leader completed the step in time; it may still complete, and is safe to repeat");
    }
}
