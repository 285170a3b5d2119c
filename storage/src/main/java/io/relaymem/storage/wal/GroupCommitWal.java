package io.relaymem.storage.wal;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.StoredLog;
import io.relaymem.consensus.port.WriteAheadLog;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.StorageLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking front of the WAL. The replica's thread copies records into the last pending batch. The WAL executor
 * takes the first one whenever the previous fsync has ended, so one fsync covers all that arrived during the last. The
 * monitor is never held during I/O.
 */
public final class GroupCommitWal implements WriteAheadLog {
    /** One buffer is being filled while the other is being written. */
    private static final int POOLED_BUFFER_COUNT = 2;

    private final StorageContext context;
    private final StorageLimits limits;
    private final WalWriter writer;
    private final SegmentPool pool;
    private final WalStoredLog storedLog;
    private final Consumer<HardState> hardStateListener;
    private volatile LongConsumer durabilityListener = syncId -> {};

    // Guarded by this.
    private final Deque<PendingBatch> pending = new ArrayDeque<>();
    private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();
    private long pendingBytes;
    private long recordCount;
    private boolean flushScheduled;

    /** {@code hardStateListener} receives hard states once they are durable, on the replica's thread. */
    public GroupCommitWal(StorageContext context, WalWriter writer, Consumer<HardState> hardStateListener) {
        this.context = context;
        this.limits = context.getLimits();
        this.writer = writer;
        this.storedLog = new WalStoredLog(context, writer.getFirstSegmentNumber());
        this.pool = storedLog.getPool();
        this.hardStateListener = hardStateListener;
        // Holds back requests that the replica's constructor makes until startFlushing names their receiver.
        this.flushScheduled = true;
    }

    /** Starts to serve requests. {@code listener} receives completed sync ids on the replica's thread. Call once. */
    public void startFlushing(LongConsumer listener) {
        durabilityListener = listener;
        scheduleNextFlush();
    }

    public WalEraser createEraser() {
        return new WalEraser(context, writer, pool);
    }

    /** Starts to delete the segments that an earlier process kept for a lagging peer. Call once, before any other method. */
    public void deleteSurplusSegments() throws IOException {
        pool.deleteSurplusAtStart();
    }

    public StoredLog getStoredLog() {
        return storedLog;
    }

    /** An installed snapshot can continue another history than the records before it, even at the same index. */
    public synchronized void onSnapshotInstalled() {
        for (Layer layer : Layer.values()) {
            storedLog.getIndex(layer).clear(recordCount + 1);
        }
    }

    @Override
    public synchronized void appendHardState(HardState hardState) {
        PendingBatch batch = reserveBytes(RecordCodec.getEncodedSize(hardState));
        RecordCodec.encodeHardState(hardState, batch.bytes);
        batch.bounds = batch.bounds.merge(new RecordBounds(++recordCount, 0, 0));
        batch.lastHardState = hardState;
    }

    @Override
    public synchronized void appendEntries(Position previous, long commitIndex, EntryBatch entries) {
        PendingBatch batch = reserveBytes(RecordCodec.ENTRIES_HEADER_BYTES + entries.getByteCount());
        RecordCodec.encodeEntries(previous, commitIndex, entries, batch.bytes);
        batch.bounds = batch.bounds.merge(RecordBounds.ofEntries(++recordCount, previous, entries));
        long endIndex = previous.index() + entries.entryCount();
        batch.lastMarks[previous.layer().ordinal()] = recordCount;
        batch.endIndexes[previous.layer().ordinal()] = endIndex;
        storedLog.getIndex(previous.layer()).recordAppend(recordCount, previous.index(), endIndex);
    }

    @Override
    public void requestSync(long syncId) {
        synchronized (this) {
            reserveBytes(0).syncId = syncId;
        }
        scheduleFlush();
    }

    @Override
    public synchronized long getUnwrittenBytes() {
        long byteCount = 0;
        for (PendingBatch batch : pending) {
            byteCount += batch.bytes.position() - BatchHeader.BYTES;
        }
        return byteCount;
    }

    @Override
    public synchronized long createMark() {
        return recordCount;
    }

    /** Takes effect once all records appended so far are durable, among them those that replace the released ones. */
    @Override
    public void releasePrefix(long mark, long legacyIndex, long raftIndex) {
        synchronized (this) {
            reserveBytes(0).releaseLimit = new RecordBounds(mark, legacyIndex, raftIndex);
        }
        scheduleFlush();
    }

    /** Returns the last pending batch, after starting a new one if it lacks {@code byteCount} free bytes. */
    private PendingBatch reserveBytes(int byteCount) {
        PendingBatch last = pending.peekLast();
        if (last != null && last.bytes.remaining() >= byteCount) {
            return last;
        }
        int capacity = Math.max(limits.batchBytes(), BatchHeader.BYTES + byteCount);
        boolean reuse = capacity == limits.batchBytes() && !freeBuffers.isEmpty();
        PendingBatch batch = new PendingBatch(reuse ? freeBuffers.pop() : Buffers.allocate(capacity));
        pending.addLast(batch);
        pendingBytes += capacity;
        if (pendingBytes > limits.maxPendingBytes()) {
            context.reportFatalError(new StorageException(
                    "the disk is stalled: %d bytes of WAL buffers are unwritten, and the limit is %d"
                            .formatted(pendingBytes, limits.maxPendingBytes())));
        }
        return batch;
    }

    /** Submits outside the monitor, which the woken WAL thread needs at once. */
    private void scheduleFlush() {
        if (claimFlush()) {
            context.submitWalTask(this::flushBatch);
        }
    }

    private synchronized boolean claimFlush() {
        if (flushScheduled || pending.isEmpty()) {
            return false;
        }
        flushScheduled = pending.size() > 1 || pending.getFirst().hasRequest();
        return flushScheduled;
    }

    private void scheduleNextFlush() {
        synchronized (this) {
            flushScheduled = false;
        }
        scheduleFlush();
    }

    /** An exception leaves {@code flushScheduled} set, so a failed write or fsync is never retried. */
    private void flushBatch() throws IOException {
        PendingBatch batch = takeFirstBatch();
        BatchRange range = batch.hasRecords() ? writeBatch(batch) : null;
        recycleBuffer(batch.bytes);
        context.submitCallback(() -> notifyListeners(batch, range));
        if (batch.releaseLimit != null) {
            writer.releaseSegments(batch.releaseLimit, pool);
        }
        scheduleNextFlush();
    }

    private BatchRange writeBatch(PendingBatch batch) throws IOException {
        long startNanos = System.nanoTime();
        int byteCount = batch.bytes.position();
        writer.rotateIfFull(byteCount, pool);
        BatchRange range = writer.writeBatch(batch.bytes.flip(), batch.bounds, batch.lastHardState);
        context.getListener().onWalSynced(byteCount, System.nanoTime() - startNanos);
        return range;
    }

    private void notifyListeners(PendingBatch batch, @Nullable BatchRange range) {
        if (range != null) {
            storedLog.recordWrite(batch, range);
        }
        if (batch.lastHardState != null) {
            hardStateListener.accept(batch.lastHardState);
        }
        if (batch.syncId != 0) {
            durabilityListener.accept(batch.syncId);
        }
    }

    private synchronized PendingBatch takeFirstBatch() {
        PendingBatch batch = pending.removeFirst();
        pendingBytes -= batch.bytes.capacity();
        return batch;
    }

    private synchronized void recycleBuffer(ByteBuffer buffer) {
        if (buffer.capacity() == limits.batchBytes() && freeBuffers.size() < POOLED_BUFFER_COUNT) {
            freeBuffers.push(buffer);
        }
    }
}
