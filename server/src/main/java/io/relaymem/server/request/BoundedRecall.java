package io.relaymem.server.request;

import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one recall against the engine, and stops encoding once the reply exceeds a size limit. */
final class BoundedRecall implements RecallSink {
    /** The size above which a reply is encoded by a worker, and only while the node has buffer space. */
    static final int LARGE_REPLY_BYTES = 1 << 20;

    private final ReplyFormat.RecallEncoder encoder;
    private final ReplyBuffer buffer;
    private final int maxBytes;
    private final long deadlineNanos;
    private boolean truncated;

    private BoundedRecall(PendingRecall recall, ReplyBuffer buffer, int maxBytes) {
        this.buffer = buffer;
        this.maxBytes = maxBytes;
        deadlineNanos = recall.getDeadlineNanos();
        encoder = recall.format.createRecallEncoder(buffer, recall.request.withVector());
    }

    /** Encodes the reply into {@code buffer}, or leaves that empty and returns false if it exceeds {@code maxBytes}. */
    static boolean tryExecute(MemoryEngine engine, PendingRecall recall, ReplyBuffer buffer, int maxBytes) {
        BoundedRecall sink = new BoundedRecall(recall, buffer, maxBytes);
        engine.recall(recall.request, sink);
        if (sink.truncated) {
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
        truncated |= buffer.getByteCount() > maxBytes;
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
        if (System.nanoTime() - deadlineNanos > 0) {
            throw Refusals.SCAN_TIMEOUT;
        }
    }
}
