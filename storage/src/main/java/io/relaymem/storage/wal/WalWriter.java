package io.relaymem.storage.wal;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Extends the hash chain one durable batch at a time, and tracks the retained segments. All methods block. */
public final class WalWriter implements Closeable {
    private static final long FIRST_SEGMENT = 1;

    private final DataDirectory directory;
    private final Witness witness;
    private final long writerId;
    private final Hasher64 hasher;
    private final SegmentAppender appender;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private BatchId lastBatch = BatchId.ORIGIN;
    private HardState lastHardState = HardState.INITIAL;

    public WalWriter(DataDirectory directory, Witness witness, long writerId) {
        this.directory = directory;
        this.witness = witness;
        this.writerId = writerId;
        this.hasher = BatchHeader.createHasher(directory.config());
        this.appender = new SegmentAppender(directory);
    }

    /**
     * Durably appends {@code hardState} after {@code tail}, or to a new WAL if it is null, then writes the witness.
     *
     * @param logBase the position of the snapshot that a new WAL continues, if any, so that recovery notices its loss
     */
    public void startWriting(@Nullable WalTail tail, HardState hardState, @Nullable Position logBase)
            throws IOException {
        if (tail == null) {
            appender.createSegment(FIRST_SEGMENT);
            segments.add(new Segment(FIRST_SEGMENT, lastBatch, RecordBounds.EMPTY));
        } else {
            appender.resumeSegment(tail);
            segments.addAll(tail.segments());
            lastBatch = tail.lastBatch();
        }
        ByteBuffer batch = Buffers.allocate(
                BatchHeader.BYTES + RecordCodec.getEncodedSize(hardState) + RecordCodec.ENTRIES_HEADER_BYTES);
        RecordCodec.encodeHardState(hardState, batch.position(BatchHeader.BYTES));
        if (logBase != null) {
            RecordCodec.encodeEntries(logBase, logBase.index(), EntryBatch.EMPTY, batch);
        }
        writeBatch(batch.flip(), RecordBounds.EMPTY, hardState);
        createManifest().write(directory);
    }

    /**
     * Writes, fsyncs and witnesses {@code batch}, whose records follow {@link BatchHeader#BYTES} reserved bytes.
     *
     * @param hardState the last one among the records, if any
     */
    BatchRange writeBatch(ByteBuffer batch, RecordBounds bounds, @Nullable HardState hardState) throws IOException {
        if (hardState != null) {
            lastHardState = hardState;
        }
        lastBatch = BatchHeader.encode(batch, writerId, lastBatch, lastHardState.diskVersion(), hasher);
        long startOffset = appender.getOffset();
        appender.appendDurably(batch);
        witness.recordBatch(lastBatch, lastHardState);
        segments.addLast(segments.removeLast().withRecords(bounds));
        return new BatchRange(getLastSegmentNumber(), startOffset, appender.getOffset());
    }

    /**
     * Moves to the next segment if {@code byteCount} more bytes exceed the current one. A commit never waits for
     * {@code pool}: until the next segment is ready, the current file grows.
     */
    void rotateIfFull(int byteCount, SegmentPool pool) throws IOException {
        long nextNumber = getLastSegmentNumber() + 1;
        long endOffset = appender.getOffset() + byteCount;
        if (!pool.isPrepared(nextNumber)) {
            pool.requestSegment(nextNumber, endOffset, appender.getPrewrittenBytes());
        } else if (endOffset > appender.getPrewrittenBytes()) {
            openNextSegment();
        }
    }

    /** Hands the leading segments that are within {@code limit} to {@code pool}. The last segment always stays. */
    void releaseSegments(RecordBounds limit, SegmentPool pool) {
        int releasedCount = 0;
        while (segments.size() > 1 && segments.getFirst().bounds().isWithin(limit)) {
            segments.removeFirst();
            releasedCount++;
        }
        if (releasedCount > 0) {
            pool.releaseSegments(createManifest(), releasedCount);
        }
    }

    /** Moves to the next segment, which is prepared. It gets a batch at once, because the chain cannot skip a file. */
    void rotateWithEmptyBatch() throws IOException {
        appender.truncateUnusedPages();
        openNextSegment();
        writeBatch(Buffers.allocate(BatchHeader.BYTES), RecordBounds.EMPTY, null);
    }

    /** Stops retaining the segments before {@code number}, and returns the manifest that permits their deletion. */
    WalManifest dropSegmentsBefore(long number) {
        segments.removeIf(segment -> segment.number() < number);
        return createManifest();
    }

    public long getLastSegmentNumber() {
        return segments.getLast().number();
    }

    long getLastSegmentBytes() {
        return appender.getPrewrittenBytes();
    }

    long getFirstSegmentNumber() {
        return segments.getFirst().number();
    }

    @Override
    public void close() throws IOException {
        appender.close();
    }

    private void openNextSegment() throws IOException {
        long number = getLastSegmentNumber() + 1;
        appender.openSegment(number);
        segments.addLast(new Segment(number, lastBatch, RecordBounds.EMPTY));
    }

    private WalManifest createManifest() {
        Segment first = segments.getFirst();
        return new WalManifest(
                first.number(),
                first.predecessor(),
                lastBatch.sequence(),
                writerId,
                directory.config().parameters());
    }
}
