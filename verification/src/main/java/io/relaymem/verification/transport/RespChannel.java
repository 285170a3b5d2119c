package io.relaymem.verification.transport;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Batches calls onto a {@link RespConnection}, and reconnects when it fails. */
final class RespChannel implements NodeChannel {
    private static final int WINDOW_SIZE = 512;

    private final ClusterNode node;
    private final Protocol protocol;
    private final RespDecoder decoder;
    private final HistoryWriter history;
    private final BlockingQueue<RespConnection.Submission> queue = new LinkedBlockingQueue<>();
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final ExecutorService writerThread = Executors.newSingleThreadExecutor();
    private volatile @Nullable RespConnection connection;
    private volatile long reconnectTime;

    RespChannel(ClusterNode node, Protocol protocol, RespDecoder decoder, HistoryWriter history) {
        this.node = node;
        this.protocol = protocol;
        this.decoder = decoder;
        this.history = history;
        writerThread.execute(this::sendQueuedCalls);
    }

    @Override
    public boolean hasCapacity() {
        return inFlightCount.get() < WINDOW_SIZE && HistoryClock.getMicros() >= reconnectTime;
    }

    @Override
    public int getInFlightCount() {
        return inFlightCount.get();
    }

    @Override
    public void send(Call call, Consumer<Reply> callback) {
        inFlightCount.incrementAndGet();
        queue.add(new RespConnection.Submission(call, callback.andThen(_ -> inFlightCount.decrementAndGet())));
    }

    private void sendQueuedCalls() {
        try {
            while (!writerThread.isShutdown()) {
                List<RespConnection.Submission> batch = new ArrayList<>(List.of(queue.take()));
                queue.drainTo(batch, WINDOW_SIZE);
                sendBatch(batch);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void sendBatch(List<RespConnection.Submission> batch) {
        try {
            RespConnection current = connection;
            if (current == null || !current.isOpen()) {
                closeConnection();
                current = new RespConnection(node, protocol, decoder, history);
                connection = current;
            }
            current.sendBatch(batch);
        } catch (IOException e) {
            reconnectTime = HistoryClock.getMicros() + RECONNECT_DELAY_MICROS;
            batch.forEach(submission -> submission.callback().accept(NOT_SENT));
        }
    }

    private void closeConnection() {
        RespConnection current = connection;
        if (current != null) {
            current.close();
        }
    }

    @Override
    public void close() {
        writerThread.shutdownNow();
        // The first call unblocks a socket write; the second closes a connection that was opened meanwhile.
        closeConnection();
        writerThread.close();
        closeConnection();
    }
}
