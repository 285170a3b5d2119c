package io.relaymem.server.request;

import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one recall against the engine, and stops encoding once a large reply may not grow. */
final class BoundedRecall implements RecallSink {
    /** The size above which a reply is encoded by a worker, and only while the node has buffer space. */
    private static final int LARGE_REPLY_BYTES = 1 << 20;

    private final ReplyFormat.RecallEncoder encoder;
    private final ReplyBuffer buffer;
    private final @Nullable ReplyReservation reservation;
    private final long deadlineNanos;
    private boolean truncated;

    private BoundedRecall(PendingRecall recall, ReplyBuffer buffer, @Nullable ReplyReservation reservation) {
        this.buffer = buffer;
        this.reservation = reservation;
        deadlineNanos = recall.deadlineNanos;
        encoder = recall.format.createRecallEncoder(buffer, recall.request.withVector());
    }

    /**
     * Encodes the reply into {@code buffer}. Returns false if the reply is large, and {@code reservation} is null or refuses it.
     */
    static boolean tryExecute(
            MemoryEngine engine, PendingRecall recall, ReplyBuffer buffer, @Nullable ReplyReservation reservation) {
        BoundedRecall sink = new BoundedRecall(recall, buffer, reservation);
        engine.recall(recall.request, sink);
        if (sink.truncated) {
            // Frees the direct memory now, because the thread's next reply may be much later.
            buffer.clear();
            return false;
        }
        sink.encoder.finishReply();
        return true;
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
        encoder.onHeader(index, cursor, memoryCount);
    }

    @Override
    public void onMemory(MemoryView memory) {
        if (!truncated && buffer.getByteCount() > LARGE_REPLY_BYTES) {
            truncated = reservation == null || !reservation.tryReserveBytes(buffer.getByteCount());
        }
        if (!truncated) {
            encoder.onMemory(memory);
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
    public void checkDeadline() {
        if (MonotonicClock.getNanos() - deadlineNanos > 0) {
            throw Refusals.SCAN_TIMEOUT;
        }
    }
}
