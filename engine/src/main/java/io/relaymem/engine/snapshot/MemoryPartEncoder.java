package io.relaymem.engine.snapshot;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.store.DamagedStateException;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.StoreCapture;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a delta: the deletions since {@code baseIndex}, then the newer records. A base is the delta from nothing. It throws
 * {@link DamagedStateException} for a damaged record or name, and for a base that does not match the running digest.
 *
 * <p>The partitions are encoded round-robin, so that all threads of a {@link ParallelMemoryLoader} have work at once. A namespace that
 * continues in a later quantum has another {@link FrameType#NAMESPACE} frame there.
 */
final class MemoryPartEncoder implements PartEncoder {
    private static final byte[] NO_PREFIX = {};

    private static final int QUANTUM_BYTES = 64 << 10;

    /** The position of the encoder in one partition. */
    private static final class Cursor {
        final StoreCapture capture;

        /** The records of the capture's current namespace, or null between namespaces. */
        @Nullable
        RecordIterator records;

        Cursor(StoreCapture capture) {
            this.capture = capture;
        }
    }

    /** The unfinished partitions. The first one is being encoded. */
    private final Queue<Cursor> cursors = new ArrayDeque<>();

    private final long baseIndex;
    private final Iterator<ByteLog.Range> deletions;
    private final long expectedDigest;
    private long encodedDigest;
    private int quantumBytes;
    private boolean isPartStarted;
    private boolean isNamespaceStarted;

    MemoryPartEncoder(List<StoreCapture> captures, long baseIndex, List<ByteLog.Range> deletions) {
        captures.forEach(capture -> cursors.add(new Cursor(capture)));
        this.baseIndex = baseIndex;
        this.deletions = deletions.iterator();
        this.expectedDigest =
                captures.stream().mapToLong(StoreCapture::getDigest).sum();
    }

    @Override
    public boolean encodeNext(FrameQueue output) {
        if (!isPartStarted) {
            output.addFrame(FrameType.MEMORIES, NO_PREFIX);
            isPartStarted = true;
        }
        if (deletions.hasNext()) {
            ByteLog.Range range = deletions.next();
            output.addFrame(FrameType.DELETIONS, NO_PREFIX, range.address(), range.length());
            return true;
        }
        if (quantumBytes >= QUANTUM_BYTES) {
            cursors.add(cursors.remove());
            quantumBytes = 0;
            isNamespaceStarted = false;
        }
        Cursor cursor = cursors.element();
        Pin pin = cursor.capture.getCurrentPin();
        if (pin == null) {
            cursors.remove();
            if (cursors.isEmpty() && !isDelta()) {
                DamagedStateException.requireDigest("memories", encodedDigest, expectedDigest);
            }
            return !cursors.isEmpty();
        }
        encodeNextRecord(cursor, pin, output);
        return true;
    }

    private void encodeNextRecord(Cursor cursor, Pin pin, FrameQueue output) {
        if (cursor.records == null) {
            cursor.records = new RecordIterator(pin, baseIndex);
        }
        long record = cursor.records.nextRecord();
        if (record == NULL) {
            if (isDelta() && pin.getExpiryTimeMs() != Expiry.NOTHING_EXPIRED) {
                startNamespace(pin, output);
                output.addFrame(
                        FrameType.EXPIRY,
                        Buffers.allocate(Long.BYTES)
                                .putLong(pin.getExpiryTimeMs())
                                .array());
            }
            cursor.records = null;
            isNamespaceStarted = false;
            cursor.capture.releaseCurrentPin();
        } else if (isDelta() || !Expiry.isRecordExpired(record, pin.getExpiryTimeMs())) {
            // A delta includes an expired record, because that may replace an earlier part's record that does not
            // expire.
            startNamespace(pin, output);
            output.addFrame(
                    FrameType.RECORD,
                    NO_PREFIX,
                    MemoryRecord.getImageAddress(record),
                    MemoryRecord.getImageLength(record));
            quantumBytes += MemoryRecord.getImageLength(record);
            // The check follows the copy, so that it covers damage up to then.
            encodedDigest += Namespace.computeRecordDigest(pin.getNamespace(), record);
        }
    }

    private boolean isDelta() {
        return baseIndex != Long.MIN_VALUE;
    }

    private void startNamespace(Pin pin, FrameQueue output) {
        if (!isNamespaceStarted) {
            output.addFrame(FrameType.NAMESPACE, Namespace.copyName(pin.getNamespace()));
            Namespace.verifyName(pin.getNamespace());
            isNamespaceStarted = true;
        }
    }
}
