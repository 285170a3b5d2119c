package io.relaymem.server.request;

import io.netty.buffer.ByteBuf;
import io.relaymem.api.RequestException;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.loop.WorkerPool;
import io.relaymem.server.reply.ReplyBuffer;
import java.util.function.Consumer;

/** The threads for recalls that would block an event loop: long scans and large replies. */
public final class RecallWorkers {
    static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

    private static final ThreadLocal<ReplyBuffer> BUFFERS = ThreadLocal.withInitial(ReplyBuffer::new);

    private final WorkerPool pool;

    public RecallWorkers(Consumer<Throwable> onFatalError) {
        pool = new WorkerPool("recall-worker", THREAD_COUNT, onFatalError);
    }

    /** Returns whether all workers have stopped. */
    public boolean stop() {
        return pool.stop();
    }

    /** Executes {@code recall}. Its loop then sends the reply and runs {@code onFinished}. */
    void submitRecall(MemoryEngine engine, PendingRecall recall, Runnable onFinished) {
        var reservation = new ReplyReservation(recall.connection.processor.budget, recall.deadlineNanos);
        pool.execute(() -> {
            Runnable sendReply = executeRecall(engine, recall, reservation);
            recall.connection.processor.getLoop().execute(() -> {
                recall.connection.processor.refreshTime();
                sendReply.run();
                reservation.releaseBytes();
                onFinished.run();
            });
        });
    }

    private static Runnable executeRecall(MemoryEngine engine, PendingRecall recall, ReplyReservation reservation) {
        RequestProcessor processor = recall.connection.processor;
        try {
            ByteBuf reply = encodeReply(engine, recall, reservation);
            return () -> processor.sendReply(recall, reply);
        } catch (RequestException e) {
            return () -> processor.failRequest(recall, e);
        }
    }

    private static ByteBuf encodeReply(MemoryEngine engine, PendingRecall recall, ReplyReservation reservation) {
        ReplyBuffer buffer = BUFFERS.get();
        try {
            if (BoundedRecall.tryExecute(engine, recall, buffer, reservation)) {
                return buffer.detachContent();
            }
        } catch (OutOfMemoryError e) {
            // The JVM's direct memory limit is below the size of this reply. A recall changes no state.
        } finally {
            // This thread's next reply, to any client, uses the same buffer.
            buffer.clear();
        }
        throw Refusals.NO_REPLY_MEMORY;
    }
}
