package io.relaymem.server.request;

import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.engine.query.SharedWork;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one recall against the engine, and stops encoding once a large reply may not grow. */
final class BoundedRecall implements RecallSink {
    /** A larger reply could not reliably be encoded within the timeout. Only the escapes and numbers of JSON can reach it. */
    static final int MAX_REPLY_BYTES = 128 << 20;

    /** The size above which a reply is encoded by a worker, and only while the node has buffer space. */
    private static final int LARGE_REPLY_BYTES = 1 << 20;

    /** Above this size, a reply also moves to a worker once it has taken {@link #MAX_LOOP_NANOS}, as JSON vectors do. */
    private static final int TIMED_REPLY_BYTES = 64 << 10;

    private static final long MAX_LOOP_NANOS = 250_000;

    private final PendingRecall recall;
    private final ReplyFormat.RecallEncoder encoder;
    private final ReplyBuffer buffer;
    private final @Nullable ReplyReservation reservation;
    private final long encodingEndNanos;
    private boolean truncated;

    /** A lower bound of the size of the memories that a worker did not encode. */
    private long skippedBytes;

    private BoundedRecall(
            PendingRecall recall, ReplyBuffer buffer, @Nullable ReplyReservation reservation, long encodingEndNanos) {
        this.recall = recall;
        this.buffer = buffer;
        this.reservation = reservation;
        this.encodingEndNanos = encodingEndNanos;
        encoder = recall.format.createRecallEncoder(buffer, recall.request.withVector());
    }

    /** Encodes the reply into {@code buffer}. Returns false if it is too large or too slow for an event loop. */
    static boolean tryExecuteOnLoop(MemoryEngine engine, PendingRecall recall, ReplyBuffer buffer, long nowNanos) {
        return new BoundedRecall(recall, buffer, /* reservation= */ null, nowNanos + MAX_LOOP_NANOS).tryExecute(engine);
    }

    /** Encodes the reply into {@code buffer}. Returns false if {@code reservation} or the deadline stops it. */
    static boolean tryExecuteOnWorker(
            MemoryEngine engine, PendingRecall recall, ReplyBuffer buffer, ReplyReservation reservation) {
        return new BoundedRecall(recall, buffer, reservation, recall.getDeadlineNanos()).tryExecute(engine);
    }

    private boolean tryExecute(MemoryEngine engine) {
        if (reservation != null) {
            engine.recall(recall.request, this);
        } else if (!engine.tryRecallInline(recall.request, NamespaceHashes.getSlot(recall.namespaceHash), this)) {
            return false;
        }
        if (exceedsLimit()) {
            buffer.clear();
            throw PreallocatedErrors.REPLY_TOO_LARGE;
        }
        if (truncated) {
            // Frees the direct memory now, because the thread's next reply may be much later.
            buffer.clear();
            return false;
        }
        encoder.finishReply();
        return true;
    }

    private boolean exceedsLimit() {
        return buffer.getByteCount() + skippedBytes > MAX_REPLY_BYTES;
    }

    private boolean tryContinueReply(int byteCount) {
        return !exceedsLimit()
                && !hasPassed(encodingEndNanos)
                && (byteCount <= LARGE_REPLY_BYTES || (reservation != null && reservation.tryReserveBytes(byteCount)));
    }

    private boolean hasPassed(long timeNanos) {
        return recall.session.scheduler.ports.clock().getAsLong() - timeNanos > 0;
    }

    @Override
    public void onCoveredSlots(BitSet slots) {
        encoder.onCoveredSlots(slots);
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
        encoder.onHeader(index, cursor, memoryCount);
    }

    @Override
    public void onMemory(MemoryView memory) {
        if (!truncated && buffer.getByteCount() > TIMED_REPLY_BYTES) {
            truncated = !tryContinueReply(buffer.getByteCount());
        }
        if (!truncated) {
            encoder.onMemory(memory);
        } else if (reservation != null && !exceedsLimit()) {
            // A reply that no retry can deliver must not get a retryable error.
            skippedBytes += encoder.computeMinimumBytes(memory);
        }
    }

    @Override
    public void onCount(long index, long memoryCount) {
        encoder.onCount(index, memoryCount);
    }

    @Override
    public void onNamespaces(long index, byte @Nullable [] cursor, List<byte[]> names) {
        encoder.onNamespaces(index, cursor, names);
    }

    @Override
    public void offerWork(SharedWork work) {
        RequestPorts ports = recall.session.scheduler.ports;
        if (reservation != null) {
            ports.workerQueue().startHelpers(work, ports.workers());
        }
    }

    @Override
    public void checkDeadline() {
        if (recall.cancelled) {
            throw PreallocatedErrors.CANCELLED;
        }
        if (hasPassed(recall.getDeadlineNanos())) {
            throw PreallocatedErrors.SCAN_TIMEOUT;
        }
    }
}
