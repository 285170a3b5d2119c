package io.relaymem.consensus;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.apply.Applier;
import io.relaymem.consensus.apply.BackgroundFreeing;
import io.relaymem.consensus.apply.SlotReads;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.election.Election;
import io.relaymem.consensus.election.HandoffPreparation;
import io.relaymem.consensus.election.LeadershipTransfers;
import io.relaymem.consensus.election.LegacyFetch;
import io.relaymem.consensus.election.QuorumRound;
import io.relaymem.consensus.election.StepDuration;
import io.relaymem.consensus.handoff.DigestTable;
import io.relaymem.consensus.handoff.Handoff;
import io.relaymem.consensus.handoff.MigrationRequests;
import io.relaymem.consensus.lease.LeaseRules;
import io.relaymem.consensus.log.CommittedEntryConflictException;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.membership.ExclusionProposer;
import io.relaymem.consensus.membership.MembershipProposer;
import io.relaymem.consensus.membership.MembershipRequests;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.port.ReplicaPorts;
import io.relaymem.consensus.raft.VoteRules;
import io.relaymem.consensus.read.CommitDemand;
import io.relaymem.consensus.read.ReadBarrier;
import io.relaymem.consensus.recovery.DiskGenerationTracker;
import io.relaymem.consensus.recovery.ForkDetector;
import io.relaymem.consensus.recovery.RecoveredState;
import io.relaymem.consensus.recovery.Rejoin;
import io.relaymem.consensus.recovery.Replacements;
import io.relaymem.consensus.replication.ControlRequests;
import io.relaymem.consensus.replication.Follower;
import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.replication.SettingsRequests;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.consensus.request.StorageCommands;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.snapshot.Snapshots;
import io.relaymem.consensus.state.IdleActions;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.status.ProgressReports;
import io.relaymem.consensus.status.ViewPublisher;
import io.relaymem.consensus.time.TimeConfirmation;
import io.relaymem.consensus.upgrade.ClusterUpgrade;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.consensus.write.WallOffsetProposer;
import io.relaymem.consensus.write.WriteRouter;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of the protocol: both layers, the handoff, the read barrier and recovery. It has no threads and does
 * no I/O. The host passes it a batch of inputs and then calls {@link #poll}, all on one thread; only {@link #getView},
 * {@link #getReportView} and {@link #serveProbe} may be called from others.
 */
public final class Replica {
    private final ReplicaContext context;
    private final ReplicaState state;
    private final PeerTable peers;
    private final TimeConfirmation timeConfirmation;
    private final WriteRouter writes;
    private final WallOffsetProposer wallOffsets;
    private final Snapshots snapshots;
    private final Leader legacyLeader;
    private final Leader raftLeader;
    private final Election legacyElection;
    private final Election raftElection;
    private final Follower follower;
    private final Handoff handoff;
    private final DigestTable digests;
    private final ControlRequests controlRequests;
    private final MigrationRequests migrationRequests;
    private final SettingsRequests settingsRequests;
    private final ClusterUpgrade upgrade;
    private final MembershipProposer membershipProposer;
    private final MembershipRequests membershipRequests;
    private final ExclusionProposer exclusions;
    private final Rejoin rejoin;
    private final Applier applier;
    private final SlotReads slotReads;
    private final BackgroundFreeing freeing;
    private final ReadBarrier reads;
    private final CommitDemand commitDemand;
    private final ViewPublisher views;
    private final Replacements replacements;
    private final DiskGenerationTracker diskGenerations;
    private final ForkDetector forks;
    private final LeadershipTransfers transfers;
    private final HandoffPreparation handoffPreparation;
    private long nextTimersNanos;
    private long appliedIndexAtTimers;

    /** Creates the replica of one process start. {@code incarnation} must be random and not 0. */
    public Replica(ReplicaConfig config, RecoveredState recovered, long incarnation, ReplicaPorts ports) {
        context = new ReplicaContext(config, incarnation, this::createEnvelope, this::getMembership, ports);
        state = recovered.toReplicaState(context);
        peers = new PeerTable(state);
        timeConfirmation = new TimeConfirmation(context, peers.getClock());
        writes = new WriteRouter(state, peers, timeConfirmation, this::getLeader);
        wallOffsets = new WallOffsetProposer(state, peers.getClock(), this::getLeader);
        IdleActions idleActions = new IdleActions(ports.stateMachine(), state.getApplied());
        snapshots = new Snapshots(state, peers, recovered.getSnapshot(), writes::onSnapshotInstalled, idleActions);
        legacyLeader = new Leader(state, peers, Layer.LEGACY, snapshots::findOffer);
        raftLeader = new Leader(state, peers, Layer.RAFT, snapshots::findOffer);
        StepDuration stepDuration = new StepDuration(
                peers.getRoundTrips(),
                state.getSyncQueue(),
                context.getTimeouts().electionNanos());
        legacyElection = new Election(state, new LeaseRules(state), legacyLeader, stepDuration, peers);
        raftElection = new Election(state, new VoteRules(state), raftLeader, stepDuration, peers);
        follower = new Follower(state, layer -> getElection(layer).onLeaderContact());
        handoff =
                new Handoff(state, raftLeader, stepDuration, candidates -> transferLeadership(Layer.RAFT, candidates));

        membershipProposer =
                new MembershipProposer(state, peers, raftLeader, () -> transferLeadership(Layer.RAFT, _ -> true));
        exclusions = new ExclusionProposer(state, raftLeader, membershipProposer);
        controlRequests =
                new ControlRequests(state, this::getLeader, this::isHandoffReady, membershipProposer::proposeChange);
        digests = new DigestTable(state, controlRequests);
        settingsRequests = new SettingsRequests(context, controlRequests);
        migrationRequests = new MigrationRequests(state, peers, controlRequests, digests);
        upgrade = new ClusterUpgrade(state, peers, controlRequests);
        freeing = new BackgroundFreeing(context);
        commitDemand = new CommitDemand(context, peers);
        reads = new ReadBarrier(state, peers, snapshots::isLoading);
        diskGenerations = new DiskGenerationTracker(state, this::discardReplies, reads::refuseWaitingReads);
        forks = new ForkDetector(state);
        rejoin = new Rejoin(state, controlRequests, diskGenerations);
        replacements = new Replacements(state, peers, this::onPeerReplaced);
        membershipRequests = new MembershipRequests(state, peers, controlRequests, reads::submit);
        applier = new Applier(
                state,
                writes,
                rejoin,
                digests,
                migrationRequests,
                settingsRequests,
                replacements,
                idleActions,
                snapshots::requireFullSnapshot);
        slotReads = new SlotReads(state, peers.getClock(), snapshots::isLoading);
        views = new ViewPublisher(state, peers, this::getLeader, snapshots);

        transfers = new LeadershipTransfers(state, peers, this::transferLeadership);
        handoffPreparation = new HandoffPreparation(context, transfers, stepDuration);
        nextTimersNanos = context.getNowNanos();
    }

    /**
     * Handles a peer's message. Its buffers are not used after the call.
     *
     * @throws io.relaymem.consensus.recovery.SupersededException if another machine has replaced this one
     * @throws io.relaymem.consensus.recovery.DivergedException if a majority contradicts the applied entries
     */
    public void receive(Envelope envelope) {
        if (upgrade.admitMessage(envelope)
                && replacements.admitMessage(envelope)
                && state.getOrigins().admitMessage(envelope)
                && forks.admitMessage(envelope)
                && diskGenerations.admitMessage(envelope)) {
            upgrade.onMessage(envelope);
            peers.onHints(envelope.sender(), envelope.hints());
            try {
                dispatchMessage(envelope);
            } catch (CommittedEntryConflictException conflict) {
                forks.onConflict(envelope, String.valueOf(conflict.getMessage()));
            }
        }
    }

    private void dispatchMessage(Envelope envelope) {
        int sender = envelope.sender();
        switch (envelope.message()) {
            case Message.Barrier request -> reads.onRequest(sender, request);
            case Message.BarrierReply reply -> {
                peers.onBarrierReply(sender, reply);
                reads.onReply(sender, reply);
            }
            case Message.Append append -> follower.onAppend(envelope, append);
            case Message.AppendReply reply -> getLeader(reply.layer()).onReply(envelope, reply);
            case Message.AppendProgress progress -> getLeader(progress.layer()).onProgress(sender, progress);
            case Message.Forward forward -> writes.onForward(envelope, forward);
            case Message.ForwardReply reply -> writes.onForwardReply(envelope, reply);
            case Message.PeerReport report -> {
                peers.onReport(sender, envelope.incarnation(), report);
                if (peers.getDigestSamples().contradictsSample(report.digestSample())) {
                    digests.onSampleMismatch(
                            sender, Math.abs(report.digestSample().index()));
                }
            }
            case Message.TimeRequest request -> timeConfirmation.onRequest(sender, envelope.incarnation(), request);
            case Message.TimeReply reply -> timeConfirmation.onReply(sender, reply);
            case Message.PreVote request -> getElection(request.layer()).onPreVote(sender, request);
            case Message.PreVoteReply reply -> getElection(reply.layer()).onPreVoteReply(sender, reply);
            case Message.RoundRequest request
            when request.kind() == RoundKind.SEAL -> handoff.onSealRequest(sender, request);
            case Message.RoundRequest request ->
                getElection(request.kind().getLayer()).onRequest(envelope, request);
            case Message.RoundReply reply -> getRound(reply.kind()).onReply(sender, envelope.incarnation(), reply);
            case Message.Resignation resignation ->
                getElection(resignation.layer()).onResignation(resignation);
            case Message.TransferRequest request -> {
                boolean isHandoffPreparation = request.layer() == Layer.RAFT && state.getFence() == null;
                if (!isHandoffPreparation || mayPrepareHandoff()) {
                    transfers.onRequest(request);
                }
            }
            case Message.Confirm request ->
                context.send(
                        sender,
                        new Message.ConfirmReply(
                                request.kind(),
                                request.roundId(),
                                state.getStatus(request.kind().getLayer())));
            case Message.ConfirmReply reply ->
                getRound(reply.kind()).onConfirmation(sender, envelope.incarnation(), reply);
            case Message.Fetch request -> LegacyFetch.serveRequest(state, sender, request, snapshots.getLatest());
            case Message.FetchReply reply -> getRound(reply.kind()).onFetchReply(reply);
            case Message.FetchSnapshot reply -> {
                if (getRound(reply.kind()).acceptSnapshotOffer(reply.roundId())) {
                    snapshots.onOffer(envelope, reply.snapshot());
                }
            }
            case Message.Copy copy -> follower.onCopy(envelope, copy);
            case Message.SnapshotOffer offer -> {
                if (follower.acceptLeader(envelope, offer.layer(), offer.epoch())) {
                    snapshots.onOffer(envelope, offer.snapshot());
                }
            }
            case Message.HistoryConflict conflict -> {
                if (conflict.incarnation() == context.incarnation()) {
                    forks.onConflict(envelope, "it reports that their histories differ");
                }
            }
            case Message.ChunkRequest request -> snapshots.onChunkRequest(sender, request);
            case Message.ChunkReply reply -> snapshots.onChunkReply(reply);
            case Message.ControlRequest request -> controlRequests.onRequest(request);
            case Message.DigestConflict conflict -> digests.onConflict(conflict);
            case Message.KnownVerdicts verdicts -> digests.onKnownVerdicts(verdicts);
            case Message.DigestReport report -> digests.onReport(sender, report);
        }
    }

    /** Reports that an established connection to {@code nodeId} closed, which suggests that its process ended. */
    public void onPeerDisconnected(int nodeId) {
        peers.onDisconnected(nodeId);
        legacyElection.onPeerDisconnected(nodeId);
        raftElection.onPeerDisconnected(nodeId);
    }

    /** Reports more bytes of a slow message from {@code nodeId}. Unless {@code isBulk}, its heartbeats wait behind it. */
    public void onPartialMessage(int nodeId, boolean isBulk) {
        if (!isBulk) {
            follower.onPartialMessage(nodeId);
        } else if (!snapshots.isDownloading()) {
            for (RoundKind kind : RoundKind.values()) {
                getRound(kind).onPartialFetchReply(nodeId);
            }
        }
    }

    /** Reports that the WAL is durable through the request {@code syncId}. */
    public void onDurable(long syncId) {
        state.getSyncQueue().onDurable(syncId);
    }

    public void submitWrite(WriteSubmission write) {
        writes.submit(write);
    }

    public void submitRead(ReadSubmission read) {
        if (read.getMinIndex() >= 0) {
            commitDemand.recordDemand();
        }
        // Without a quorum, a contradicted or restarted node may have diverged, and min_index involves no peer.
        if (read.getMinIndex() >= 0 && views.getView().quorumProblem() != null && forks.mayHaveDiverged()) {
            read.refuse(Refusal.NO_QUORUM);
        } else {
            reads.submit(slotReads.wrapRead(read));
        }
    }

    public void requestMigration(MigrationStep step, Consumer<MigrationOutcome> callback) {
        migrationRequests.submit(step, _ -> true, callback);
    }

    /** Like {@link #requestMigration}, but a handoff follows a {@link HandoffPreparation}. */
    public void requestPreparedMigration(MigrationStep step, Consumer<MigrationOutcome> callback) {
        if (step == MigrationStep.HANDOFF && mayPrepareHandoff()) {
            migrationRequests.submit(step, handoffPreparation.startMove(views.getView()), callback);
        } else {
            requestMigration(step, callback);
        }
    }

    /** Compares all nodes' state digests at one index. */
    public void checkDigests(Consumer<MigrationOutcome> callback) {
        migrationRequests.submit(null, _ -> true, callback);
    }

    /** Like {@link #checkDigests}, and keeps the data that is removed by now out of every node's later snapshots. */
    public void prepareCompaction(Consumer<MigrationOutcome> callback) {
        migrationRequests.submitCompactionCheck(callback);
    }

    /** Appends {@code jump} to the history if this node accepts writes. It takes effect where it is applied. */
    public void proposeIndexJump(IndexJump jump) {
        ClusterView view = views.publishView(context.getNowNanos());
        if (view.acceptsWrites()) {
            getLeader(Layer.ofOwner(view.owner())).appendIndexJump(jump);
        }
    }

    /** Commits an entry that passes {@code change} to the state machine. The outcome follows once this node has applied it. */
    public void changeSettings(byte[] change, Consumer<MaintenanceOutcome> callback) {
        settingsRequests.submitChange(change, callback);
    }

    /** Raises the cluster version to the newest. From then on, no node can return to an earlier release. */
    public void finalizeUpgrade(Consumer<MaintenanceOutcome> callback) {
        upgrade.finalizeUpgrade(callback);
    }

    public StorageCommands getStorageCommands() {
        return snapshots;
    }

    /** Trusts this node's disk on the operator's word. Acknowledged writes that no reachable node holds are lost. */
    public void declareCurrent() {
        rejoin.declareCurrent();
        forks.acceptHistory();
        digests.overrideVerdict();
    }

    /** Gives a node id to a new machine. From then on, no node that learns of it counts the old machine. */
    public void replaceMachine(ReplacementRequest request, Consumer<MaintenanceOutcome> callback) {
        replacements.replaceMachine(request, views.getView(), callback);
    }

    /** Adds or removes a node. The outcome follows once this node has applied the change. */
    public void changeMembership(MembershipRequest request, Consumer<MaintenanceOutcome> callback) {
        membershipRequests.submitRequest(request, callback);
    }

    /** Appends {@code change} if this node leads and the change is safe now. */
    public void proposeMembership(MembershipChange change) {
        membershipProposer.proposeChange(change);
    }

    /** Appends the next step towards the exclusion of {@code targetMask} if this node leads and the step is safe now. */
    public void proposeExclusion(int targetMask) {
        membershipProposer.proposeExclusion(targetMask);
    }

    /** Moves the write authority to {@code targetId}, or to any other node if that is {@link ClusterView#NO_NODE}. */
    public void requestTransfer(int targetId, Consumer<MaintenanceOutcome> callback) {
        transfers.submitCommand(targetId, views.getView(), callback);
    }

    /** While its client ports are closed, a node votes and replicates but does not campaign: redirects to it would fail. */
    public void setAcceptsClients(boolean acceptsClients) {
        state.setAcceptsClients(acceptsClients);
    }

    /**
     * While the host serves a high rate, batches of writes and barrier rounds wait a little to grow, which saves CPU time. At a low
     * rate, that would limit a client that pipelines. See journal/tail-at-high-rates.md.
     */
    public void setBusy(boolean isBusy) {
        state.setBusy(isBusy);
    }

    /** Tells the peers one of the {@link Envelope#hints} that only the host knows. */
    public void setHint(int hint, boolean isSet) {
        peers.setOwnHint(hint, isSet);
    }

    /** Resigns both layers for the rest of this process. {@code callback} runs once another node leads or none can. */
    public void prepareStop(Runnable callback) {
        transfers.prepareStop(views.getView(), callback);
    }

    /** If this node leads {@code layer} and one of {@code candidates} is caught up, resigns in its favour. */
    public void transferLeadership(Layer layer, IntPredicate candidates) {
        getLeader(layer).flush(context.getNowNanos());
        int successorId = state.isLeader(layer) ? getLeader(layer).findSuccessor(candidates) : ClusterView.NO_NODE;
        if (successorId != ClusterView.NO_NODE) {
            Message.Resignation resignation = new Message.Resignation(layer, state.getEpoch(layer), successorId);
            context.broadcast(resignation);
            getElection(layer).onResignation(resignation);
        }
    }

    /** Campaigns at once, without a pre-vote. */
    public void startElection(Layer layer) {
        getElection(layer).startCampaign();
    }

    /**
     * Does the work that the inputs since the last call have enabled, in batches.
     *
     * @return the nanoseconds after which it must be called again even without input
     */
    public long poll() {
        if (state.hasApplyBacklog() && !state.isQuarantined()) {
            // The disk and the peers work on the next entries while this thread applies.
            updateClock();
            var _ = replicateWrites(views.publishView(context.getNowNanos()), context.getNowNanos());
            context.ports().transport().flush();
        }
        boolean hasApplyBacklog = !snapshots.isLoading() && applier.applyBatch();
        if (!snapshots.isLoading()) {
            peers.getDigestSamples().recordSamples();
        }
        if (state.isQuarantined()) {
            enforceQuarantine();
        }
        slotReads.allowAppliedReads();
        long nowNanos = context.getNowNanos();
        commitDemand.updateHint(nowNanos);
        peers.sendReportIfDue(nowNanos);
        peers.checkReplication(nowNanos);
        updateClock();
        if (nowNanos - nextTimersNanos >= 0) {
            runTimers(nowNanos);
        }
        long delayNanos = Math.min(
                nextTimersNanos - nowNanos, Math.min(legacyElection.poll(nowNanos), raftElection.poll(nowNanos)));
        handoff.poll(nowNanos);
        ClusterView view = views.publishView(nowNanos);
        migrationRequests.startRequests(view);
        migrationRequests.completeRequests(view, nowNanos);
        transfers.completeCommands(view, nowNanos);
        delayNanos = Math.min(delayNanos, replicateWrites(view, nowNanos));
        state.getReports().setRoundTripNanos(peers.getRoundTrips().getMajorityNanos());
        state.getReports().publishView();
        delayNanos = Math.min(delayNanos, reads.poll(nowNanos));
        if (!hasApplyBacklog && !snapshots.isLoading()) {
            delayNanos = Math.min(delayNanos, freeing.runSliceIfDue());
        }
        return hasApplyBacklog ? 0 : delayNanos;
    }

    /** Returns the published view. Callers must apply {@link ClusterView#resolveAt} to it. */
    public ClusterView getView() {
        return views.getView();
    }

    /** Returns the view from which probes are answered, or null while this node must not report. */
    public @Nullable ReportView getReportView() {
        ReportView view = state.getReports().getView();
        return view == null ? null : view.withLaggingPeers(peers.getClock().findLaggingPeers());
    }

    /** Returns the cluster time that an entry of this node would get now. */
    public long getTimestampMs() {
        return peers.getClock().getTimestampMs();
    }

    /** Like {@link #getReportView}, for a client's probe. This node then asks its leader for each commit at once. */
    public @Nullable ReportView serveProbe() {
        commitDemand.recordDemand();
        return getReportView();
    }

    public Generations getGenerations() {
        return state.getHardState().generations();
    }

    public ReplicaProgress getProgress() {
        return ProgressReports.createReport(state, peers, snapshots, digests, views, upgrade);
    }

    /** Returns the internal state, for inspection by the simulator. */
    public ReplicaState getState() {
        return state;
    }

    private Membership getMembership() {
        return state.getMembership();
    }

    private void updateClock() {
        peers.getClock()
                .updateEstimates(
                        getLeader(state.getApplied().getPosition().layer()).isEstablished());
    }

    /** Appends what is due, and passes the new entries to the followers and the WAL. Returns the nanoseconds until more is due. */
    private long replicateWrites(ClusterView view, long nowNanos) {
        wallOffsets.proposeOffset(view);
        writes.proposeExpiry(view);
        long delayNanos = writes.routeWrites(view, nowNanos);
        delayNanos = Math.min(delayNanos, Math.min(legacyLeader.flush(nowNanos), raftLeader.flush(nowNanos)));
        state.requestSync();
        return delayNanos;
    }

    private Envelope createEnvelope(Message message) {
        return new Envelope(
                context.getNodeId(),
                context.incarnation(),
                getGenerations(),
                diskGenerations.getAnnouncedGenerations(),
                state.getOrigins().getOwnOrigin(),
                state.getApplied().getHistoryEnd(),
                message,
                state.getVersions(),
                snapshots.getErasedIndex(),
                peers.getHints(context.getNodeId()));
    }

    private void onPeerReplaced(int nodeId) {
        discardReplies(nodeId);
        onPeerDisconnected(nodeId);
    }

    /** Discards every counted reply of the machine or disk that held {@code nodeId} until now. */
    private void discardReplies(int nodeId) {
        for (RoundKind kind : RoundKind.values()) {
            getRound(kind).discardReply(nodeId);
        }
        for (Layer layer : Layer.values()) {
            getLeader(layer).discardAcknowledgement(nodeId);
        }
        reads.discardReplies(nodeId);
        digests.discardReports(nodeId);
    }

    /** Resigns even without a successor: the majority that contradicts this node can elect one. */
    private void enforceQuarantine() {
        reads.refuseWaitingReads();
        for (Layer layer : Layer.values()) {
            transferLeadership(layer, _ -> true);
            if (state.isLeader(layer)) {
                state.clearLeader(layer, "its state differs from a majority's");
            }
        }
    }

    private void runTimers(long nowNanos) {
        nextTimersNanos = nowNanos + context.getTimeouts().heartbeatNanos() / 2;
        boolean isIdle = appliedIndexAtTimers == state.getApplied().getClientIndex();
        appliedIndexAtTimers = state.getApplied().getClientIndex();
        for (Layer layer : Layer.values()) {
            getLeader(layer).checkLeadership(nowNanos);
            if (isIdle) {
                state.recordIdleCommitIndex(layer);
            }
        }
        state.getLog(Layer.RAFT).freeIdleMemory();
        rejoin.requestEntries();
        digests.requestEntries();
        digests.notifyDifferingNodes();
        migrationRequests.requestEntries();
        settingsRequests.requestEntries(nowNanos);
        upgrade.runTimers(nowNanos);
        membershipRequests.runTimers(nowNanos);
        membershipProposer.promoteLearner();
        exclusions.proposeExclusion(nowNanos);
        transfers.requestTransfers(views.getView());
        snapshots.runTimers(nowNanos);
        writes.expireWrites(views.getView(), nowNanos);
        reads.expireReads(nowNanos);
        slotReads.expireReads(nowNanos);
    }

    /**
     * Writes stop from the intent until the fence, so the leader should not have much of the legacy log to fetch. Without
     * a lease holder that sends it that log, only the fetch can catch it up.
     */
    private boolean isHandoffReady() {
        boolean isCatchingUp = state.getLayer(Layer.LEGACY).getLeaderId() != ClusterView.NO_NODE
                && peers.getApplyLag(context.getNowNanos())
                        > context.getLimits().applyBatchCount();
        return !digests.hasUnrecordedVerdict() && !isCatchingUp;
    }

    /** A blocked handoff must move no leadership. Raft's leader knows the phase and all verdicts once it is established. */
    private boolean mayPrepareHandoff() {
        return digests.findKnownDifference() == 0
                && state.getApplied().getPhase() == Phase.SHADOW
                && (raftLeader.isEstablished() || !state.isLeader(Layer.RAFT));
    }

    private Leader getLeader(Layer layer) {
        return layer == Layer.LEGACY ? legacyLeader : raftLeader;
    }

    private Election getElection(Layer layer) {
        return layer == Layer.LEGACY ? legacyElection : raftElection;
    }

    private QuorumRound getRound(RoundKind kind) {
        return kind == RoundKind.SEAL
                ? handoff.getSealRound()
                : getElection(kind.getLayer()).getRound();
    }
}
