package io.relaymem.storage.wal;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.DamagedEntryException;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.WalRecordSink;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.MetadataCodec;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.file.CorruptionException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the hash chain from the WAL manifest to its end, and decides whether what follows is a torn tail or damage. */
public final class WalReader {
    private final StorageContext context;
    private final DataDirectory directory;
    private final Hasher64 hasher;
    private final WalManifest manifest;
    private final Witness.@Nullable Content witnessed;
    private final BoundsTracker sink;
    private final List<Long> fileNumbers;
    private final List<Segment> segments = new ArrayList<>();
    private BatchId lastBatch;
    private long lastBatchOffset;
    private long endOffset;
    private boolean containsWitness;

    /** The writer of the last batch, if that follows the witnessed one. */
    private @Nullable Long unwitnessedWriterId;

    private boolean continuesWitness;

    private WalReader(StorageContext context, Witness.@Nullable Content witnessed, WalRecordSink sink)
            throws IOException {
        this.context = context;
        this.directory = context.getDirectory();
        this.hasher = BatchHeader.createHasher(directory.config());
        this.manifest = WalManifest.read(directory);
        this.witnessed = witnessed;
        this.sink = new BoundsTracker(sink);
        this.fileNumbers = new ArrayList<>(directory.listNumbers(DataDirectory.Series.WAL_SEGMENT));
        this.lastBatch = manifest.predecessor();
        fileNumbers.removeIf(number -> number < manifest.firstSegment());
    }

    /**
     * Passes the retained records to {@code sink}, without changing any file.
     *
     * @throws CorruptionException if a batch that is known to have been fsynced is damaged
     */
    public static WalTail replayRecords(StorageContext context, Witness.@Nullable Content witnessed, WalRecordSink sink)
            throws IOException {
        WalReader reader = new WalReader(context, witnessed, sink);
        reader.replaySegments();
        reader.requireSameParameters();
        return reader.verifyTail();
    }

    private void replaySegments() throws IOException {
        long totalBytes = 0;
        for (long number : fileNumbers) {
            totalBytes += directory.getFileSize(Segment.getFileName(number));
        }
        long doneBytes = 0;
        for (long number = manifest.firstSegment(); fileNumbers.contains(number); number++) {
            try (SegmentReader reader = new SegmentReader(directory, number, hasher)) {
                if (!replaySegment(reader, number)) {
                    return;
                }
                doneBytes += reader.getSize();
            }
            context.getListener().onLoadProgress("wal", doneBytes, totalBytes);
        }
    }

    /** Returns whether the segment continues the chain. */
    private boolean replaySegment(SegmentReader reader, long number) throws IOException {
        BatchId predecessor = lastBatch;
        sink.bounds = RecordBounds.EMPTY;
        long offset = 0;
        while (replayBatch(reader, offset)) {
            offset = endOffset;
        }
        if (offset > 0) {
            segments.add(new Segment(number, predecessor, sink.bounds));
        }
        return offset > 0;
    }

    /** Returns whether the successor of {@code lastBatch} is at {@code offset}. */
    private boolean replayBatch(SegmentReader reader, long offset) throws IOException {
        BatchHeader header = reader.readHeader(offset);
        if (header == null || !header.previous().equals(lastBatch)) {
            return false;
        }
        ByteBuffer records = reader.readRecords(offset, header);
        if (records == null) {
            return false;
        }
        MetadataCodec.requireSupportedVersion(
                header.version(), BatchHeader.FORMAT_VERSION, directory.config().dataDirectory());
        lastBatch = header.getId();
        lastBatchOffset = offset;
        endOffset = offset + context.getLimits().roundUpToSector(header.byteCount());
        if (containsWitness) {
            // A process on the witness's host would have witnessed its first batch before it wrote a second.
            continuesWitness |= unwitnessedWriterId != null && unwitnessedWriterId == header.writerId();
            unwitnessedWriterId = header.writerId();
        }
        containsWitness |= witnessed != null && lastBatch.equals(witnessed.batch());
        try {
            RecordCodec.decodeRecords(records, sink);
        } catch (DamagedEntryException damage) {
            throw new CorruptionException(
                    "WAL batch " + lastBatch.sequence() + " holds an entry that was damaged in memory");
        } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException error) {
            throw new StorageException(
                    "WAL batch " + lastBatch.sequence() + " is intact but cannot be replayed", error);
        }
        return true;
    }

    /** A stale disk without entries is exempt, so that a wrong configuration of an empty node can be corrected. */
    private void requireSameParameters() {
        StorageConfig config = directory.config();
        boolean holdsState = Witness.isWrittenUnder(sink.lastHardState)
                || segments.stream().anyMatch(segment -> !segment.bounds().equals(RecordBounds.EMPTY));
        if (holdsState && manifest.parameters() != null && !config.parameters().equals(manifest.parameters())) {
            throw new StorageException(
                    "%s belongs to node %d of a cluster with %s, but the configuration has %s; these values cannot change"
                            .formatted(
                                    config.dataDirectory(),
                                    config.nodeId(),
                                    manifest.parameters(),
                                    config.parameters()));
        }
    }

    private WalTail verifyTail() throws IOException {
        if (segments.isEmpty()) {
            throw new CorruptionException(
                    "the first WAL segment, number " + manifest.firstSegment() + ", is missing or invalid");
        }
        if (lastBatch.sequence() < manifest.durableSequence()) {
            throw createDamageException(DataDirectory.WAL_MANIFEST);
        }
        long lastNumber = segments.getLast().number();
        for (long number : fileNumbers.subList(fileNumbers.indexOf(lastNumber), fileNumbers.size())) {
            try (SegmentReader reader = new SegmentReader(directory, number, hasher)) {
                long offset = number == lastNumber ? endOffset : 0;
                if (isDamagedWitnessedBatch(reader.readHeader(offset))) {
                    throw createDamageException("the witness");
                }
                if (containsLaterBatch(reader, offset)) {
                    throw createDamageException("a later batch in " + Segment.getFileName(number));
                }
            }
        }
        return new WalTail(
                segments, lastBatch, lastBatchOffset, endOffset, matchWitness(), manifest.parameters() != null);
    }

    private WalTail.WitnessMatch matchWitness() {
        if (!Witness.isWrittenUnder(sink.lastHardState)) {
            return WalTail.WitnessMatch.NOT_WITNESSED;
        }
        if (witnessed == null) {
            return WalTail.WitnessMatch.NO_WITNESS;
        }
        if (containsWitness) {
            return continuesWitness ? WalTail.WitnessMatch.NEWER : WalTail.WitnessMatch.EXACT;
        }
        // On another host, the disk was unverified until it rejoined under a higher generation.
        boolean releasedBeforeRejoin = getDiskGeneration() == witnessed.diskGeneration()
                && sink.lastHardState.getHighestStatus() == DiskStatus.UNVERIFIED
                && witnessed.batch().sequence() <= manifest.predecessor().sequence();
        return releasedBeforeRejoin || getDiskGeneration() > witnessed.diskGeneration()
                ? WalTail.WitnessMatch.NEWER
                : WalTail.WitnessMatch.OLDER;
    }

    private long getDiskGeneration() {
        return sink.lastHardState
                .diskGenerations()
                .getGeneration(directory.config().nodeId());
    }

    /** Distinguishes damage at or before the witnessed batch from an old copy, in which the next batch never began. */
    private boolean isDamagedWitnessedBatch(@Nullable BatchHeader next) {
        return witnessed != null
                && Witness.isWrittenUnder(sink.lastHardState)
                && getDiskGeneration() <= witnessed.diskGeneration()
                && witnessed.batch().sequence() > lastBatch.sequence()
                && next != null
                && (next.previous().sequence() == lastBatch.sequence()
                        || next.previous().hash() == lastBatch.hash());
    }

    /** Searches for a valid batch that names the successor of {@code lastBatch}, or a later one, as fsynced. */
    private boolean containsLaterBatch(SegmentReader reader, long startOffset) throws IOException {
        for (long offset = startOffset;
                offset < reader.getSize();
                offset += context.getLimits().sectorBytes()) {
            BatchHeader header = reader.readHeader(offset);
            if (header != null
                    && header.writerId() == manifest.writerId()
                    && header.previous().sequence() > lastBatch.sequence()
                    && reader.readRecords(offset, header) != null) {
                return true;
            }
        }
        return false;
    }

    private CorruptionException createDamageException(String evidence) {
        return new CorruptionException(
                "WAL batch %d, which follows offset %d of %s, is missing or invalid, but %s shows that it was fsynced"
                        .formatted(
                                lastBatch.sequence() + 1,
                                endOffset,
                                Segment.getFileName(segments.getLast().number()),
                                evidence));
    }

    /** Forwards records and accumulates their bounds. */
    private static final class BoundsTracker implements WalRecordSink {
        private final WalRecordSink delegate;
        private RecordBounds bounds = RecordBounds.EMPTY;
        private HardState lastHardState = HardState.INITIAL;

        BoundsTracker(WalRecordSink delegate) {
            this.delegate = delegate;
        }

        @Override
        public void appendHardState(HardState hardState) {
            lastHardState = hardState;
            delegate.appendHardState(hardState);
        }

        @Override
        public void appendEntries(Position previous, long commitIndex, EntryBatch entries) {
            bounds = bounds.merge(RecordBounds.ofEntries(0, previous, entries));
            delegate.appendEntries(previous, commitIndex, entries);
        }
    }
}
