package io.relaymem.consensus.message;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.request.WriteOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The peer protocol. A reply carries the sender's disk status at the time of its creation. */
public sealed interface Message {
    /** Asks whether the receiver would grant or vote. It changes no state. */
    record PreVote(Layer layer, long roundId, Position logEnd) implements Message {}

    /** Answers a {@link PreVote}. {@code epoch} is the sender's highest. */
    record PreVoteReply(Layer layer, long roundId, boolean granted, long epoch, DiskStatus status) implements Message {}

    /** Asks for a lease grant, a Raft vote or a seal. */
    record RoundRequest(RoundKind kind, long roundId, long epoch, Position logEnd) implements Message {}

    /** Answers a {@link RoundRequest} after the fsync. {@code epoch} is the sender's highest. */
    record RoundReply(
            RoundKind kind,
            long roundId,
            boolean granted,
            long epoch,
            Position logEnd,
            DiskStatus status,
            boolean quarantined)
            implements Message {}

    /** Asks whether the process that answered a round still runs. */
    record Confirm(RoundKind kind, long roundId) implements Message {}

    /** Answers a {@link Confirm}. */
    record ConfirmReply(RoundKind kind, long roundId, DiskStatus status) implements Message {}

    /** The leader of {@code epoch} gives up its lease or term, and asks {@code successorId} to campaign at once. */
    record Resignation(Layer layer, long epoch, int successorId) implements Message {}

    /** Asks the leader of {@code epoch} to resign in favour of {@code targetId}, or of any node if that is 0. */
    record TransferRequest(Layer layer, long epoch, int targetId) implements Message {}

    /** Asks for the legacy entries after {@code previousIndex}, up to {@code target}. */
    record Fetch(RoundKind kind, long roundId, long previousIndex, Position target) implements Message {}

    /** Answers a {@link Fetch}. */
    record FetchReply(RoundKind kind, long roundId, Position previous, EntryBatch entries) implements Message {}

    /** Answers a {@link Fetch} of compacted entries. */
    record FetchSnapshot(RoundKind kind, long roundId, SnapshotDescriptor snapshot) implements Message {}

    /**
     * Replicates entries of {@code previous.layer()}; without entries it is a heartbeat.
     *
     * @param attempt increases whenever the leader changes its guess of the follower's log
     * @param sentNanos the leader's monotonic time, which the reply returns
     * @param needsReply false if the message only announces {@code commitIndex}
     * @param hasCurrentQuorum whether the leader is current and is committing with a current majority
     */
    record Append(
            long epoch,
            Position previous,
            long commitIndex,
            int attempt,
            long sentNanos,
            boolean needsReply,
            boolean hasCurrentQuorum,
            EntryBatch entries)
            implements Message {}

    /** Answers an {@link Append} or a {@link Copy} after the fsync. {@code epoch} is the sender's highest. */
    record AppendReply(
            Layer layer, long epoch, AppendResult result, long index, int attempt, long sentNanos, DiskStatus status)
            implements Message {}

    /** Tells the leader of {@code epoch} that a slow message from it is still arriving. It promises nothing. */
    record AppendProgress(Layer layer, long epoch, DiskStatus status) implements Message {}

    /** The meaning of {@link AppendReply#index}. */
    enum AppendResult {
        /** The log matches the leader's through the index. */
        MATCHED,
        /** The log lacks the previous position; the leader should send the entries after the index. */
        MISMATCHED,
        /** The fence cannot be accepted yet; the leader should copy the legacy entries after the index. */
        NEEDS_COPY,
        /** The request had an old epoch; the index has no meaning. */
        OLD_EPOCH
    }

    /** Seals the receiver and carries legacy entries that {@code fence} includes. */
    record Copy(long term, Fence fence, Position previous, int attempt, long sentNanos, EntryBatch entries)
            implements Message {}

    /** Replaces an {@link Append} or a {@link Copy} of compacted entries. */
    record SnapshotOffer(Layer layer, long epoch, SnapshotDescriptor snapshot) implements Message {}

    /** Asks for a part of a snapshot's stream. */
    record ChunkRequest(long snapshotId, long offset) implements Message {}

    /** Answers a {@link ChunkRequest}. {@code bytes} is empty if the sender no longer has the snapshot. */
    record ChunkReply(long snapshotId, long offset, byte[] bytes) implements Message {}

    /** Asks for the durable end position, and for the last write to each of {@code namespaceHashes}. */
    record Barrier(long roundId, long[] namespaceHashes) implements Message {}

    /**
     * Answers a {@link Barrier}. Only a leader that has committed an entry of its epoch sets {@code leaderCommit}.
     *
     * @param voterMask the voters of the sender's latest durable membership, and in the second byte the excluded ones; 0 for the initial one
     */
    record BarrierReply(
            long roundId,
            DiskStatus status,
            Position durableEnd,
            @Nullable Position leaderCommit,
            long clusterTimeMs,
            List<Position> lastWrites,
            int voterMask)
            implements Message {}

    /** Asks the leader of {@code layer} for a control entry, unless its log has it above {@code appliedIndex}. */
    record ControlRequest(Layer layer, EntryType type, long token, long appliedIndex, byte[] payload)
            implements Message {}

    /** Passes a client's write to the leader, which may append it only in the client-visible {@code epoch}. */
    record Forward(long forwardId, long epoch, long namespaceHash, byte[] command) implements Message {}

    /** Answers a {@link Forward}. */
    record ForwardReply(long forwardId, WriteOutcome outcome) implements Message {}

    /** The sender's state digest at the client-visible {@code index} of a digest check. */
    record DigestReport(long index, long digest) implements Message {}

    /** The sender's stored verdicts on all nodes' digests, if it has any. They precede each {@link DigestReport}. */
    record KnownVerdicts(byte[] encoded) implements Message {}

    /** Tells the receiver's machine {@code generation} that a majority contradicted its digest at {@code index}. */
    record DigestConflict(int generation, long index) implements Message {}

    /** Tells the receiver's process {@code incarnation} that it and the sender have applied different entries. */
    record HistoryConflict(long incarnation) implements Message {}

    /** Asks for the receiver's cluster time. */
    record TimeRequest(long round) implements Message {}

    /** Answers the {@link TimeRequest} of the receiver's process {@code incarnation}. */
    record TimeReply(long incarnation, long round, long timeMs) implements Message {}

    /**
     * Every node's periodic report to every other node.
     *
     * @param pendingEntryCount the entries through {@code historyIndex} that the state machine is still applying
     * @param comparedIndex the {@code appliedIndex} of the receiver's last report that found the sender without an apply backlog,
     *     or {@link #NOT_COMPARED}
     * @param hasLeader whether the sender knows a leader of the layer that continues its history
     * @param hasReceiverReport whether the sender has a recent report of the receiver
     */
    record PeerReport(
            DiskStatus legacyStatus,
            DiskStatus raftStatus,
            Position applied,
            long appliedIndex,
            long historyIndex,
            long pendingEntryCount,
            long comparedIndex,
            ClockReading clock,
            TimestampEcho echo,
            DigestSample digestSample,
            boolean logFull,
            boolean mayLead,
            boolean hasLeader,
            boolean hasReceiverReport)
            implements Message {
        public static final long NOT_COMPARED = -1;

        public DiskStatus getStatus(Layer layer) {
            return layer == Layer.LEGACY ? legacyStatus : raftStatus;
        }
    }
}
