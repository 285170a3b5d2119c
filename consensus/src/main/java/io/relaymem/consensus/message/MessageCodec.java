package io.relaymem.consensus.message;

import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.HistoryEnd;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.view.NodeVersions;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** The binary form of an {@link Envelope}. Buffers must be little-endian; both directions advance their position. */
public final class MessageCodec {
    /** The version of this encoding and of the entry format at cluster version 1. Each later one adds 1. */
    public static final int VERSION = 5;

    static final int POSITION_BYTES = 1 + 2 * Long.BYTES;

    /** The versions, the erased index and the hints, which follow the message. Release 1da26b19 omits and ignores them. */
    static final int TRAILER_BYTES = 4 + Long.BYTES;

    private static final int MAX_FIXED_BYTES = 160;
    private static final Tag[] TAGS = Tag.values();
    private static final Message.AppendResult[] APPEND_RESULTS = Message.AppendResult.values();

    /** The ordinal is part of the format: add new tags at the end. */
    private enum Tag {
        PRE_VOTE,
        PRE_VOTE_REPLY,
        ROUND_REQUEST,
        ROUND_REPLY,
        CONFIRM,
        CONFIRM_REPLY,
        FETCH,
        FETCH_REPLY,
        FETCH_SNAPSHOT,
        APPEND,
        APPEND_REPLY,
        COPY,
        SNAPSHOT_OFFER,
        CHUNK_REQUEST,
        CHUNK_REPLY,
        BARRIER,
        BARRIER_REPLY,
        CONTROL_REQUEST,
        FORWARD,
        FORWARD_APPLIED,
        FORWARD_REDIRECTED,
        FORWARD_REFUSED,
        DIGEST_REPORT,
        PEER_REPORT,
        RESIGNATION,
        TRANSFER_REQUEST,
        HISTORY_CONFLICT,
        DIGEST_CONFLICT,
        APPEND_PROGRESS,
        KNOWN_VERDICTS,
        TIME_REQUEST,
        TIME_REPLY,
        BARRIER_REPLY_WITH_VOTERS
    }

    private MessageCodec() {}

    /** Returns the version that a node with the mark {@code diskVersion} announces, and that an earlier release refuses. */
    public static int getFormatVersion(int diskVersion) {
        return VERSION + diskVersion - NodeVersions.FIRST_VERSION;
    }

    public static int getMaxEncodedSize(Envelope envelope) {
        return MAX_FIXED_BYTES
                + envelope.generations().getEncodedSize()
                + envelope.diskGenerations().getEncodedSize()
                + HistoryOrigin.MAX_ENCODED_BYTES
                + HistoryEnd.ENCODED_BYTES
                + TRAILER_BYTES
                + switch (envelope.message()) {
                    case Message.Barrier request -> request.namespaceHashes().length * Long.BYTES;
                    case Message.BarrierReply reply -> reply.lastWrites().size() * POSITION_BYTES;
                    case Message.Append append -> append.entries().getByteCount();
                    case Message.Forward forward -> forward.command().length;
                    case Message.ControlRequest request -> request.payload().length;
                    case Message.KnownVerdicts verdicts -> verdicts.encoded().length;
                    case Message.Copy copy -> copy.entries().getByteCount();
                    case Message.FetchReply reply -> reply.entries().getByteCount();
                    case Message.ChunkReply reply -> reply.bytes().length;
                    case Message.SnapshotOffer offer ->
                        getEncodedSize(offer.snapshot().metadata());
                    case Message.FetchSnapshot reply ->
                        getEncodedSize(reply.snapshot().metadata());
                    default -> 0;
                };
    }

    public static void encode(Envelope envelope, ByteBuffer output) {
        output.put((byte) envelope.sender()).putLong(envelope.incarnation());
        envelope.generations().encode(output);
        envelope.diskGenerations().encode(output);
        envelope.origin().encode(output);
        envelope.historyEnd().encode(output);
        encodeMessage(envelope.message(), new MessageWriter(output));
        NodeVersions versions = envelope.versions();
        if (!versions.equals(NodeVersions.FIRST)) {
            output.put((byte) versions.maxVersion())
                    .put((byte) versions.diskVersion())
                    .put((byte) versions.durableDiskVersion())
                    .putLong(envelope.erasedIndex())
                    .put((byte) envelope.hints());
        }
    }

    /** Decodes one envelope, whose entries borrow {@code input}. Throws {@link IllegalArgumentException} if malformed. */
    public static Envelope decode(ByteBuffer input) {
        try {
            return new Envelope(
                    input.get(),
                    input.getLong(),
                    Generations.decode(input),
                    DiskGenerations.decode(input),
                    HistoryOrigin.decode(input),
                    HistoryEnd.decode(input),
                    decodeMessage(new MessageReader(input)),
                    input.hasRemaining() ? new NodeVersions(input.get(), input.get(), input.get()) : NodeVersions.FIRST,
                    input.hasRemaining() ? input.getLong() : 0,
                    input.hasRemaining() ? input.get() : 0);
        } catch (BufferUnderflowException | IndexOutOfBoundsException exception) {
            throw new IllegalArgumentException("malformed peer message at offset " + input.position(), exception);
        }
    }

    private static int getEncodedSize(SnapshotMetadata metadata) {
        return metadata.getEncodedSize() + metadata.history().getEncodedSize();
    }

    private static void encodeMessage(Message message, MessageWriter out) {
        switch (message) {
            case Message.Barrier request ->
                out.putEnum(Tag.BARRIER).putLong(request.roundId()).putLongs(request.namespaceHashes());
            case Message.BarrierReply reply -> encodeBarrierReply(reply, out);
            case Message.Append append ->
                out.putEnum(Tag.APPEND)
                        .putLong(append.epoch())
                        .putPosition(append.previous())
                        .putLong(append.commitIndex())
                        .putInt(append.attempt())
                        .putLong(append.sentNanos())
                        .putBoolean(append.needsReply())
                        .putBoolean(append.hasCurrentQuorum())
                        .putEntries(append.entries());
            case Message.AppendReply reply ->
                out.putEnum(Tag.APPEND_REPLY)
                        .putEnum(reply.layer())
                        .putLong(reply.epoch())
                        .putEnum(reply.result())
                        .putLong(reply.index())
                        .putInt(reply.attempt())
                        .putLong(reply.sentNanos())
                        .putEnum(reply.status());
            case Message.AppendProgress progress ->
                out.putEnum(Tag.APPEND_PROGRESS)
                        .putEnum(progress.layer())
                        .putLong(progress.epoch())
                        .putEnum(progress.status());
            case Message.Forward forward ->
                out.putEnum(Tag.FORWARD)
                        .putLong(forward.forwardId())
                        .putLong(forward.epoch())
                        .putLong(forward.namespaceHash())
                        .putBytes(forward.command());
            case Message.ForwardReply reply -> encodeForwardReply(reply, out);
            case Message.PeerReport report ->
                out.putEnum(Tag.PEER_REPORT)
                        .putEnum(report.legacyStatus())
                        .putEnum(report.raftStatus())
                        .putPosition(report.applied())
                        .putLong(report.appliedIndex())
                        .putLong(report.historyIndex())
                        .putLong(report.pendingEntryCount())
                        .putLong(report.comparedIndex())
                        .putClockReading(report.clock())
                        .putLong(report.echo().sentNanos())
                        .putLong(report.echo().receiverIncarnation())
                        .putLong(report.echo().receiverNanos())
                        .putLong(report.digestSample().index())
                        .putLong(report.digestSample().digest())
                        .putBoolean(report.logFull())
                        .putBoolean(report.mayLead())
                        .putBoolean(report.hasLeader())
                        .putBoolean(report.hasReceiverReport());
            case Message.PreVote request ->
                out.putEnum(Tag.PRE_VOTE)
                        .putEnum(request.layer())
                        .putLong(request.roundId())
                        .putPosition(request.logEnd());
            case Message.PreVoteReply reply ->
                out.putEnum(Tag.PRE_VOTE_REPLY)
                        .putEnum(reply.layer())
                        .putLong(reply.roundId())
                        .putBoolean(reply.granted())
                        .putLong(reply.epoch())
                        .putEnum(reply.status());
            case Message.RoundRequest request ->
                out.putEnum(Tag.ROUND_REQUEST)
                        .putEnum(request.kind())
                        .putLong(request.roundId())
                        .putLong(request.epoch())
                        .putPosition(request.logEnd());
            case Message.RoundReply reply ->
                out.putEnum(Tag.ROUND_REPLY)
                        .putEnum(reply.kind())
                        .putLong(reply.roundId())
                        .putBoolean(reply.granted())
                        .putLong(reply.epoch())
                        .putPosition(reply.logEnd())
                        .putEnum(reply.status())
                        .putBoolean(reply.quarantined());
            case Message.Confirm request ->
                out.putEnum(Tag.CONFIRM).putEnum(request.kind()).putLong(request.roundId());
            case Message.ConfirmReply reply ->
                out.putEnum(Tag.CONFIRM_REPLY)
                        .putEnum(reply.kind())
                        .putLong(reply.roundId())
                        .putEnum(reply.status());
            case Message.Fetch request ->
                out.putEnum(Tag.FETCH)
                        .putEnum(request.kind())
                        .putLong(request.roundId())
                        .putLong(request.previousIndex())
                        .putPosition(request.target());
            case Message.FetchReply reply ->
                out.putEnum(Tag.FETCH_REPLY)
                        .putEnum(reply.kind())
                        .putLong(reply.roundId())
                        .putPosition(reply.previous())
                        .putEntries(reply.entries());
            case Message.FetchSnapshot reply ->
                out.putEnum(Tag.FETCH_SNAPSHOT)
                        .putEnum(reply.kind())
                        .putLong(reply.roundId())
                        .putSnapshot(reply.snapshot());
            case Message.Copy copy ->
                out.putEnum(Tag.COPY)
                        .putLong(copy.term())
                        .putFence(copy.fence())
                        .putPosition(copy.previous())
                        .putInt(copy.attempt())
                        .putLong(copy.sentNanos())
                        .putEntries(copy.entries());
            case Message.SnapshotOffer offer ->
                out.putEnum(Tag.SNAPSHOT_OFFER)
                        .putEnum(offer.layer())
                        .putLong(offer.epoch())
                        .putSnapshot(offer.snapshot());
            case Message.ChunkRequest request ->
                out.putEnum(Tag.CHUNK_REQUEST).putLong(request.snapshotId()).putLong(request.offset());
            case Message.ChunkReply reply ->
                out.putEnum(Tag.CHUNK_REPLY)
                        .putLong(reply.snapshotId())
                        .putLong(reply.offset())
                        .putBytes(reply.bytes());
            case Message.ControlRequest request ->
                out.putEnum(Tag.CONTROL_REQUEST)
                        .putEnum(request.layer())
                        .putEnum(request.type())
                        .putLong(request.token())
                        .putLong(request.appliedIndex())
                        .putBytes(request.payload());
            case Message.Resignation resignation ->
                out.putEnum(Tag.RESIGNATION)
                        .putEnum(resignation.layer())
                        .putLong(resignation.epoch())
                        .putInt(resignation.successorId());
            case Message.TimeRequest request -> out.putEnum(Tag.TIME_REQUEST).putLong(request.round());
            case Message.TimeReply reply ->
                out.putEnum(Tag.TIME_REPLY)
                        .putLong(reply.incarnation())
                        .putLong(reply.round())
                        .putLong(reply.timeMs());
            case Message.HistoryConflict conflict ->
                out.putEnum(Tag.HISTORY_CONFLICT).putLong(conflict.incarnation());
            case Message.TransferRequest request ->
                out.putEnum(Tag.TRANSFER_REQUEST)
                        .putEnum(request.layer())
                        .putLong(request.epoch())
                        .putInt(request.targetId());
            case Message.DigestConflict conflict ->
                out.putEnum(Tag.DIGEST_CONFLICT).putInt(conflict.generation()).putLong(conflict.index());
            case Message.KnownVerdicts verdicts ->
                out.putEnum(Tag.KNOWN_VERDICTS).putBytes(verdicts.encoded());
            case Message.DigestReport report ->
                out.putEnum(Tag.DIGEST_REPORT).putLong(report.index()).putLong(report.digest());
        }
    }

    private static void encodeBarrierReply(Message.BarrierReply reply, MessageWriter out) {
        out.putEnum(reply.voterMask() == 0 ? Tag.BARRIER_REPLY : Tag.BARRIER_REPLY_WITH_VOTERS)
                .putLong(reply.roundId())
                .putEnum(reply.status())
                .putPosition(reply.durableEnd())
                .putOptionalPosition(reply.leaderCommit())
                .putLong(reply.clusterTimeMs())
                .putPositions(reply.lastWrites());
        if (reply.voterMask() != 0) {
            out.putInt(reply.voterMask());
        }
    }

    private static void encodeForwardReply(Message.ForwardReply reply, MessageWriter out) {
        long forwardId = reply.forwardId();
        switch (reply.outcome()) {
            case WriteOutcome.Applied(int status, long epoch, long index, int count) ->
                out.putEnum(Tag.FORWARD_APPLIED)
                        .putLong(forwardId)
                        .putInt(status)
                        .putLong(epoch)
                        .putLong(index)
                        .putInt(count);
            case WriteOutcome.Redirected(int leader) ->
                out.putEnum(Tag.FORWARD_REDIRECTED).putLong(forwardId).putInt(leader);
            case WriteOutcome.Refused(Refusal refusal) ->
                out.putEnum(Tag.FORWARD_REFUSED).putLong(forwardId).putEnum(refusal);
        }
    }

    private static Message decodeMessage(MessageReader in) {
        Tag tag = in.getEnum(TAGS);
        return switch (tag) {
            case BARRIER -> new Message.Barrier(in.getLong(), in.getLongs());
            case BARRIER_REPLY, BARRIER_REPLY_WITH_VOTERS ->
                new Message.BarrierReply(
                        in.getLong(),
                        in.getStatus(),
                        in.getPosition(),
                        in.getBoolean() ? in.getPosition() : null,
                        in.getLong(),
                        in.getPositions(),
                        tag == Tag.BARRIER_REPLY ? 0 : in.getInt());
            case APPEND ->
                new Message.Append(
                        in.getLong(),
                        in.getPosition(),
                        in.getLong(),
                        in.getInt(),
                        in.getLong(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getEntries());
            case APPEND_REPLY ->
                new Message.AppendReply(
                        in.getLayer(),
                        in.getLong(),
                        in.getEnum(APPEND_RESULTS),
                        in.getLong(),
                        in.getInt(),
                        in.getLong(),
                        in.getStatus());
            case APPEND_PROGRESS -> new Message.AppendProgress(in.getLayer(), in.getLong(), in.getStatus());
            case FORWARD -> new Message.Forward(in.getLong(), in.getLong(), in.getLong(), in.getBytes());
            case FORWARD_APPLIED ->
                new Message.ForwardReply(
                        in.getLong(), new WriteOutcome.Applied(in.getInt(), in.getLong(), in.getLong(), in.getInt()));
            case FORWARD_REDIRECTED -> new Message.ForwardReply(in.getLong(), new WriteOutcome.Redirected(in.getInt()));
            case FORWARD_REFUSED ->
                new Message.ForwardReply(in.getLong(), new WriteOutcome.Refused(in.getEnum(Refusal.values())));
            case PEER_REPORT ->
                new Message.PeerReport(
                        in.getStatus(),
                        in.getStatus(),
                        in.getPosition(),
                        in.getLong(),
                        in.getLong(),
                        in.getLong(),
                        in.getLong(),
                        in.getClockReading(),
                        new TimestampEcho(in.getLong(), in.getLong(), in.getLong()),
                        new DigestSample(in.getLong(), in.getLong()),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getBoolean());
            case PRE_VOTE -> new Message.PreVote(in.getLayer(), in.getLong(), in.getPosition());
            case PRE_VOTE_REPLY ->
                new Message.PreVoteReply(in.getLayer(), in.getLong(), in.getBoolean(), in.getLong(), in.getStatus());
            case ROUND_REQUEST -> new Message.RoundRequest(in.getKind(), in.getLong(), in.getLong(), in.getPosition());
            case ROUND_REPLY ->
                new Message.RoundReply(
                        in.getKind(),
                        in.getLong(),
                        in.getBoolean(),
                        in.getLong(),
                        in.getPosition(),
                        in.getStatus(),
                        in.getBoolean());
            case CONFIRM -> new Message.Confirm(in.getKind(), in.getLong());
            case CONFIRM_REPLY -> new Message.ConfirmReply(in.getKind(), in.getLong(), in.getStatus());
            case FETCH -> new Message.Fetch(in.getKind(), in.getLong(), in.getLong(), in.getPosition());
            case FETCH_REPLY -> new Message.FetchReply(in.getKind(), in.getLong(), in.getPosition(), in.getEntries());
            case FETCH_SNAPSHOT -> new Message.FetchSnapshot(in.getKind(), in.getLong(), in.getSnapshot());
            case COPY ->
                new Message.Copy(
                        in.getLong(), in.getFence(), in.getPosition(), in.getInt(), in.getLong(), in.getEntries());
            case SNAPSHOT_OFFER -> new Message.SnapshotOffer(in.getLayer(), in.getLong(), in.getSnapshot());
            case CHUNK_REQUEST -> new Message.ChunkRequest(in.getLong(), in.getLong());
            case CHUNK_REPLY -> new Message.ChunkReply(in.getLong(), in.getLong(), in.getBytes());
            case CONTROL_REQUEST ->
                new Message.ControlRequest(
                        in.getLayer(), in.getEnum(EntryType.values()), in.getLong(), in.getLong(), in.getBytes());
            case RESIGNATION -> new Message.Resignation(in.getLayer(), in.getLong(), in.getInt());
            case TIME_REQUEST -> new Message.TimeRequest(in.getLong());
            case TIME_REPLY -> new Message.TimeReply(in.getLong(), in.getLong(), in.getLong());
            case HISTORY_CONFLICT -> new Message.HistoryConflict(in.getLong());
            case TRANSFER_REQUEST -> new Message.TransferRequest(in.getLayer(), in.getLong(), in.getInt());
            case DIGEST_CONFLICT -> new Message.DigestConflict(in.getInt(), in.getLong());
            case KNOWN_VERDICTS -> new Message.KnownVerdicts(in.getBytes());
            case DIGEST_REPORT -> new Message.DigestReport(in.getLong(), in.getLong());
        };
    }
}
