package io.relaymem.consensus.replication;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.log.Checksums;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.numbering.RestoreJumps;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.read.ReadBarrier;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The leader's side of replication. Each layer has one instance, which is inactive while the node does not lead. */
public final class Leader {
    private static final byte[] NO_PAYLOAD = {};
    private static final int CHECKSUM_VERSION = 2;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;
    private final Layer layer;
    private final LayerState layerState;
    private final EntryLog log;
    private final SnapshotSource snapshots;
    private final Map<Integer, FollowerStream> streams = new LinkedHashMap<>();
    private Acknowledgements acknowledgements;
    private long startIndex;
    private long commitProgressNanos;
    private long ownAcknowledgementNanos;
    private boolean hasCurrentQuorum;

    public Leader(ReplicaState state, PeerTable peers, Layer layer, SnapshotSource snapshots) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.layer = layer;
        this.layerState = state.getLayer(layer);
        this.log = layerState.getLog();
        this.snapshots = snapshots;
        this.acknowledgements = new Acknowledgements(context, log, context.getNowNanos());
    }

    /** Starts to lead the current epoch. The start entry lets the entries of earlier epochs commit. */
    public void start() {
        state.setLeader(layer, context.getNodeId(), context.incarnation());
        acknowledgements = new Acknowledgements(context, log, context.getNowNanos());
        streams.clear();
        updateStreams();
        appendJumpAfterRestore();
        startIndex = log.getLastIndex() + 1;
        commitProgressNanos = context.getNowNanos();
        appendControlEntry(
                EntryType.LEADER_START,
                context.incarnation(),
                context.ports()
                        .stateMachine()
                        .encodeSettings(state.getHardState().diskVersion()));
        context.reportEvent(ReplicaListener.Event.BECAME_LEADER, "layer=" + layer + " epoch=" + state.getEpoch(layer));
    }

    public void appendControlEntry(EntryType type, long token) {
        appendControlEntry(type, token, NO_PAYLOAD);
    }

    public void appendControlEntry(EntryType type, long token, byte[] payload) {
        appendEntry(type, peers.getClock().getTimestampMs(), token, payload, Checksums.computeChecksum(payload));
        recordAppend(log.getLastIndex() - 1);
    }

    public void appendIndexJump(IndexJump jump) {
        appendControlEntry(EntryType.INDEX_JUMP, 0, jump.encode());
    }

    public void appendMembershipChange(MembershipChange change) {
        appendControlEntry(EntryType.MEMBERSHIP, change.next().revision(), change.encode());
        updateStreams();
    }

    /** Appends one entry for each of {@code writes}, in order. */
    public void appendWrites(List<WriteSubmission> writes) {
        long previousIndex = log.getLastIndex();
        long timestampMs = peers.getClock().getTimestampMs();
        for (WriteSubmission write : writes) {
            byte[] command = context.ports().stateMachine().stripRepeatedCommand(write.getCommand());
            int checksum = write.getCommandChecksum();
            if (command.length != write.getCommand().length) {
                Checksums.requireIntact(write.getCommand(), checksum);
                checksum = Checksums.computeChecksum(command);
            }
            appendEntry(EntryType.WRITE, timestampMs, write.getNamespaceHash(), command, checksum);
        }
        recordAppend(previousIndex);
    }

    public void onReply(Envelope envelope, Message.AppendReply reply) {
        if (state.isLayerSealed(layer)) {
            return;
        }
        state.observeEpoch(layer, reply.epoch());
        FollowerStream stream = streams.get(envelope.sender());
        if (!state.isLeader(layer) || reply.epoch() != state.getEpoch(layer) || stream == null) {
            return;
        }
        // A stale node's log counts for no commit, so its download would only slow those that the first commit needs.
        boolean mayOfferSnapshot = reply.status() != DiskStatus.STALE || layerState.getCommitIndex() >= startIndex;

        // A quorum that needs this follower must not wait for a rewrite. The follower then compacts after its download.
        stream.setRequiredErasedIndex(hasCurrentQuorum ? envelope.erasedIndex() : 0);
        stream.onReply(reply, mayOfferSnapshot);
        long rejoinToken = envelope.diskGenerations().getRejoinToken(envelope.sender(), envelope.incarnation());
        if (reply.result() == Message.AppendResult.MATCHED) {
            countAcknowledgement(new Acknowledgements.Acknowledgement(
                    envelope.sender(), rejoinToken, reply.status(), reply.index(), reply.sentNanos()));
        } else if (reply.result() != Message.AppendResult.OLD_EPOCH) {
            acknowledgements.addPresence(envelope.sender(), rejoinToken, reply.sentNanos(), context.getNowNanos());
            // A successor would wait for the same download, and might need a later snapshot.
            if (envelope.hasHint(Envelope.DOWNLOADING)
                    && peers.findNodesWithHint(Envelope.BYPASSES_DOWNLOADS, context.getNowNanos()) == 0) {
                acknowledgements.addProgress(envelope.sender(), reply.status(), context.getNowNanos());
            }
        }
    }

    public void onProgress(int nodeId, Message.AppendProgress progress) {
        if (state.isLeader(layer) && progress.epoch() == state.getEpoch(layer)) {
            acknowledgements.addProgress(nodeId, progress.status(), context.getNowNanos());
        }
    }

    public void discardAcknowledgement(int nodeId) {
        acknowledgements.discard(nodeId);
    }

    /** Sends new entries, commit indexes and heartbeats. Returns the nanoseconds until a delayed commit index is due. */
    public long flush(long nowNanos) {
        if (!state.isLeader(layer)) {
            return Long.MAX_VALUE;
        }
        if (nowNanos - ownAcknowledgementNanos >= context.getTimeouts().heartbeatNanos()) {
            acknowledgeOwnLog();
        }
        if (layerState.getCommitIndex() == log.getLastIndex()) {
            commitProgressNanos = nowNanos;
        }
        // Current nodes that answer but cannot commit would keep the unverified ones out for ever.
        hasCurrentQuorum = state.getStatus(layer) == DiskStatus.CURRENT
                && nowNanos - commitProgressNanos < context.getTimeouts().getContactNanos()
                && acknowledgements
                        .countSince(nowNanos - context.getTimeouts().getContactNanos())
                        .hasCurrentMajority();
        long delayNanos = Long.MAX_VALUE;
        for (FollowerStream stream : streams.values()) {
            delayNanos = Math.min(delayNanos, stream.flush(nowNanos, hasCurrentQuorum));
        }
        return delayNanos;
    }

    /** Steps down without a quorum, or if only this node's disk is stalled; an election cannot cure a common stall. */
    public void checkLeadership(long nowNanos) {
        if (!state.isLeader(layer)) {
            return;
        }
        Timeouts timeouts = context.getTimeouts();
        long silenceNanos = nowNanos - acknowledgements.getQuorumContactNanos();
        long limitNanos = Math.max(2 * timeouts.getContactNanos(), layer == Layer.LEGACY ? timeouts.leaseNanos() : 0);
        // While a quorum is receiving, a new leader would only send the same entries again.
        if (silenceNanos > limitNanos && !acknowledgements.isQuorumReceivingSince(nowNanos - limitNanos)) {
            state.clearLeader(layer, "no quorum acknowledges its entries");
        } else if (state.hasDiskFault() && silenceNanos < timeouts.electionNanos()) {
            state.clearLeader(layer, "its disk is stalled");
        }
    }

    /** Returns the most responsive eligible follower among {@code candidates} that was sent the whole log, if any. An impaired one comes last. */
    public int findSuccessor(IntPredicate candidates) {
        int successorId = findLatestFollower(candidates.and(nodeId -> !peers.hasHint(nodeId, Envelope.IMPAIRED)));
        return successorId == ClusterView.NO_NODE ? findLatestFollower(candidates) : successorId;
    }

    private int findLatestFollower(IntPredicate candidates) {
        int successorId = ClusterView.NO_NODE;
        long latestNanos = context.getNowNanos() - context.getTimeouts().electionNanos();
        for (Map.Entry<Integer, FollowerStream> stream : streams.entrySet()) {
            Acknowledgements.Acknowledgement latest = acknowledgements.getLatest(stream.getKey());
            if (candidates.test(latest.nodeId())
                    && state.getMembership().isVoter(latest.nodeId())
                    && peers.getReport(latest.nodeId()).mayLead()
                    && latest.status() == DiskStatus.CURRENT
                    && stream.getValue().hasSentAllEntries()
                    && latest.sentNanos() - latestNanos > 0) {
                successorId = latest.nodeId();
                latestNanos = latest.sentNanos();
            }
        }
        return successorId;
    }

    /** Returns whether a majority of the voters of {@code membership} is current and has recently acknowledged this leader. */
    public boolean hasCurrentMajority(Membership membership) {
        return acknowledgements
                .countSince(
                        membership,
                        context.getNowNanos() - context.getTimeouts().getContactNanos())
                .hasCurrentMajority();
    }

    /** Returns whether {@code nodeId} is current, and would not delay the commits of a quorum that needs it. */
    public boolean isCaughtUp(int nodeId) {
        Acknowledgements.Acknowledgement latest = acknowledgements.getLatest(nodeId);
        return latest.status() == DiskStatus.CURRENT
                && layerState.getCommitIndex() - latest.index() <= ReadBarrier.MAX_LAG
                && context.getNowNanos() - latest.sentNanos()
                        < context.getTimeouts().electionNanos();
    }

    /** Returns when this leader sent the latest request that {@code nodeId} has answered, or the time of its election. */
    public long getAnswerNanos(int nodeId) {
        return acknowledgements.getAnswerNanos(nodeId);
    }

    /** Returns the latest time since which a majority of current nodes has durably acknowledged this leader. */
    public long getQuorumContactNanos() {
        return acknowledgements.getCurrentMajorityContactNanos();
    }

    /** Returns whether this node leads and has applied an entry of its own epoch. */
    public boolean isEstablished() {
        return state.isLeader(layer) && layerState.getAppliedIndex() >= startIndex;
    }

    private void updateStreams() {
        List<Integer> memberIds = state.getMembership().listMembers();
        streams.keySet().retainAll(memberIds);
        for (int nodeId : memberIds) {
            if (nodeId != context.getNodeId()) {
                streams.computeIfAbsent(nodeId, _ -> new FollowerStream(state, peers, layer, nodeId, snapshots));
            }
        }
    }

    /** Makes a jump the first entry after a backup in every log, so that no entry has an index of the lost history. */
    private void appendJumpAfterRestore() {
        AppliedState applied = state.getApplied();
        if (applied.isAtEndOfBackup() && log.getEnd().equals(applied.getPosition())) {
            appendIndexJump(RestoreJumps.chooseJump(
                    applied.getClientIndex(),
                    applied.getClientEpoch(),
                    applied.getTimestampMs() + context.ports().stateMachine().getWallOffsetMs(),
                    peers.getClock().estimateWallClockMs(),
                    context.ports().random()));
        }
    }

    /** The entries of a marked leader reach only marked nodes, whose builds can read a checksum. */
    private void appendEntry(EntryType type, long timestampMs, long key, byte[] payload, int payloadChecksum) {
        if (state.getHardState().diskVersion() >= CHECKSUM_VERSION) {
            log.appendWithChecksum(type, state.getEpoch(layer), timestampMs, key, payload, payloadChecksum);
        } else {
            log.append(type, state.getEpoch(layer), timestampMs, key, payload);
        }
    }

    private void recordAppend(long previousIndex) {
        state.recordLogChange(layer, previousIndex);
        acknowledgeOwnLog();
    }

    private void acknowledgeOwnLog() {
        ownAcknowledgementNanos = context.getNowNanos();
        long roleVersion = layerState.getRoleVersion();
        var own = new Acknowledgements.Acknowledgement(
                context.getNodeId(),
                state.getHardState().diskGenerations().getRejoinToken(context.getNodeId(), context.incarnation()),
                state.getStatus(layer),
                log.getLastIndex(),
                ownAcknowledgementNanos);
        state.getSyncQueue().runWhenDurable(() -> {
            if (layerState.getRoleVersion() == roleVersion) {
                countAcknowledgement(own);
            }
        });
    }

    private void countAcknowledgement(Acknowledgements.Acknowledgement acknowledgement) {
        acknowledgements.add(acknowledgement, context.getNowNanos());
        long quorumIndex = acknowledgements.findQuorumIndex(layerState.getCommitIndex());
        // Counting replicas commits only entries of the leader's own epoch (Raft paper, section 5.4.2).
        if (quorumIndex >= startIndex) {
            if (quorumIndex > layerState.getCommitIndex()) {
                commitProgressNanos = context.getNowNanos();
                layerState.advanceCommitIndex(quorumIndex);
                state.getReports().publishView();
            }
        }
    }
}
