package io.relaymem.consensus.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.ChunkPool;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.HistoryEnd;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.numbering.IndexRange;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Round trips and seeded fuzzing of the peer protocol's encoding. */
class MessageCodecTest {
    private static final DiskGenerations DISK_GENERATIONS =
            DiskGenerations.INITIAL.withGeneration(2, 5).withGeneration(7, 1L << 40);
    private static final HistoryOrigin ORIGIN = new HistoryOrigin(5, -6);
    private static final ClientNumbering NUMBERING = new ClientNumbering(
            ORIGIN,
            new ClientNumbering.Offsets(1L << 52, 2),
            new ClientNumbering.Offsets(3, 4),
            Collections.nCopies(100, new IndexRange(6, 7)));
    private static final HistoryEnd HISTORY_END = new HistoryEnd(1, -2, 3, -4);
    private static final LeaderHistory HISTORY =
            new LeaderHistory(Collections.nCopies(20, new LeaderHistory.Span(3, -4)));

    private static final Generations GENERATIONS =
            Generations.INITIAL.merge(1, new Generation(1, "a 1 2 3")).merge(7, new Generation(4, "::1 4 5 6"));

    @Test
    void everyMessageTypeSurvivesARoundTrip() {
        Set<Class<?>> coveredTypes = new HashSet<>();
        for (Message message : createSamples()) {
            assertThat(MessageCodec.decode(encode(message)))
                    .usingRecursiveComparison()
                    .isEqualTo(new Envelope(
                            3,
                            -17,
                            GENERATIONS,
                            DISK_GENERATIONS,
                            ORIGIN,
                            HISTORY_END,
                            message,
                            NodeVersions.FIRST,
                            0,
                            0));
            coveredTypes.add(message.getClass());
        }
        assertThat(coveredTypes).containsExactlyInAnyOrder(Message.class.getPermittedSubclasses());
    }

    @Test
    void versionsFollowTheBytesThatTheFirstVersionReads() {
        NodeVersions versions = new NodeVersions(3, 2, 1);
        for (Message message : createSamples()) {
            Envelope envelope = new Envelope(
                    3,
                    -17,
                    GENERATIONS,
                    DISK_GENERATIONS,
                    ORIGIN,
                    HISTORY_END,
                    message,
                    versions,
                    77,
                    Envelope.IMPAIRED);
            ByteBuffer bytes = ByteBuffer.allocate(MessageCodec.getMaxEncodedSize(envelope))
                    .order(ByteOrder.LITTLE_ENDIAN);
            MessageCodec.encode(envelope, bytes);
            assertThat(bytes.slice(0, bytes.position() - MessageCodec.TRAILER_BYTES))
                    .isEqualTo(encode(message));
            assertThat(MessageCodec.decode(bytes.flip()))
                    .usingRecursiveComparison()
                    .isEqualTo(envelope);
        }
    }

    @Test
    void truncatedMessageIsRejected() {
        for (Message message : createSamples()) {
            for (int length = 0; length < encode(message).limit(); length++) {
                ByteBuffer truncated = encode(message).limit(length);
                assertThatIllegalArgumentException().isThrownBy(() -> MessageCodec.decode(truncated));
            }
        }
    }

    @Test
    void damagedMessageDecodesOrIsRejected() {
        SplittableRandom random = new SplittableRandom(1);
        List<Throwable> failures = new ArrayList<>();
        for (Message message : createSamples()) {
            for (int attempt = 0; attempt < 2_000; attempt++) {
                ByteBuffer bytes = encode(message);
                bytes.put(random.nextInt(bytes.limit()), (byte) random.nextInt());
                failures.add(catchThrowable(() -> MessageCodec.decode(bytes)));
            }
        }
        assertThat(failures)
                .filteredOn(Objects::nonNull)
                .isNotEmpty()
                .hasOnlyElementsOfType(IllegalArgumentException.class);
    }

    private static ByteBuffer encode(Message message) {
        Envelope envelope = new Envelope(
                3, -17, GENERATIONS, DISK_GENERATIONS, ORIGIN, HISTORY_END, message, NodeVersions.FIRST, 0, 0);
        ByteBuffer output =
                ByteBuffer.allocate(MessageCodec.getMaxEncodedSize(envelope)).order(ByteOrder.LITTLE_ENDIAN);
        MessageCodec.encode(envelope, output);
        return output.flip();
    }

    private static List<Message> createSamples() {
        Position legacy = new Position(Layer.LEGACY, 4, 90);
        Position raft = new Position(Layer.RAFT, 2, 11);
        Fence fence = new Fence(new Position(Layer.RAFT, 1, 6), 5, legacy);
        EntryLog log = new EntryLog(Layer.RAFT, new ChunkPool(256, ByteBuffer::allocate));
        log.append(EntryType.FENCE, 1, 1_000, 0, EntryFormat.encodeFencePayload(5, legacy));
        log.append(EntryType.WRITE, 2, 1_001, 42, new byte[] {1, 2, 3});
        EntryBatch entries = log.copyEntries();
        return List.of(
                new Message.PreVote(Layer.RAFT, 1, raft),
                new Message.PreVoteReply(Layer.RAFT, 1, true, 2, DiskStatus.UNVERIFIED),
                new Message.RoundRequest(RoundKind.SEAL, 1, 2, legacy),
                new Message.RoundReply(RoundKind.VOTE, 1, true, 2, raft, DiskStatus.CURRENT, true),
                new Message.Confirm(RoundKind.VOTE, 1),
                new Message.ConfirmReply(RoundKind.SEAL, 1, DiskStatus.UNVERIFIED),
                new Message.Fetch(RoundKind.GRANT, 1, 2, legacy),
                new Message.FetchReply(RoundKind.SEAL, 1, legacy, entries),
                new Message.FetchSnapshot(
                        RoundKind.GRANT,
                        1,
                        new SnapshotDescriptor(2, 3, new SnapshotMetadata(legacy, 7, true, null, false))),
                new Message.Append(1, raft, 2, 3, 4, true, false, entries),
                new Message.AppendReply(Layer.RAFT, 1, Message.AppendResult.NEEDS_COPY, 2, 3, 4, DiskStatus.UNVERIFIED),
                new Message.Copy(1, fence, legacy, 2, 3, entries),
                new Message.SnapshotOffer(
                        Layer.RAFT,
                        1,
                        new SnapshotDescriptor(
                                2,
                                3,
                                new SnapshotMetadata(
                                        raft,
                                        7,
                                        true,
                                        fence,
                                        true,
                                        -8,
                                        NUMBERING,
                                        2,
                                        new Membership(3, 0b101110, 0b1000000, 6),
                                        HISTORY))),
                new Message.HistoryConflict(9),
                new Message.TimeRequest(3),
                new Message.TimeReply(9, 3, 1_800_000_000_000L),
                new Message.DigestConflict(2, 9),
                new Message.ChunkRequest(1, 2),
                new Message.ChunkReply(1, 2, new byte[] {5, 6}),
                new Message.Barrier(1, new long[] {2, 3}),
                new Message.BarrierReply(1, DiskStatus.CURRENT, raft, raft, 9, List.of(legacy, raft), 0),
                new Message.BarrierReply(1, DiskStatus.CURRENT, raft, null, 9, List.of(), 0b1101110),
                new Message.ControlRequest(Layer.RAFT, EntryType.REJOIN, 1, 2, new byte[] {3}),
                new Message.Forward(1, 2, 3, new byte[] {4}),
                new Message.ForwardReply(1, new WriteOutcome.Applied(2, 3, 4, 5)),
                new Message.ForwardReply(1, new WriteOutcome.Redirected(2)),
                new Message.ForwardReply(1, new WriteOutcome.Refused(Refusal.OVERLOADED)),
                new Message.DigestReport(1, 2),
                new Message.KnownVerdicts(new byte[] {1}),
                new Message.AppendProgress(Layer.RAFT, 1, DiskStatus.UNVERIFIED),
                new Message.TransferRequest(Layer.LEGACY, 1, 2),
                new Message.Resignation(Layer.RAFT, 1, 2),
                new Message.PeerReport(
                        DiskStatus.CURRENT,
                        DiskStatus.STALE,
                        raft,
                        1,
                        3,
                        11,
                        12,
                        new ClockReading(2, 3, 4, 5, 6, 10),
                        new TimestampEcho(7, 8, 9),
                        new DigestSample(13, 14),
                        true,
                        false,
                        false,
                        true));
    }
}
