package io.relaymem.peers.driver;

import io.netty.channel.EventLoop;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.client.core.RecallReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The client of every peer. It combines waiting requests of one kind into a batch and sends it on an idle connection,
 * so that a recall never waits behind the fsync of a write.
 */
public final class BatchingDriver implements Driver {
    private static final int MAX_BATCH_SIZE = 256;
    private static final long RETRY_DELAY_MS = 10;

    /** The idle connections to one node. After a failure, it gets no requests for the retry delay. */
    private static final class Node {
        final Deque<BatchConnection> idleConnections;
        boolean suspended;

        Node(List<BatchConnection> connections) {
            idleConnections = new ArrayDeque<>(connections);
        }

        boolean isAvailable() {
            return !suspended && !idleConnections.isEmpty();
        }
    }

    private final EventLoop loop;
    private final List<List<BatchConnection>> connections;
    private final List<Node> nodes;
    private final int batchSize;
    private final long timeoutNanos;
    private final Deque<Call> writes = new ArrayDeque<>();
    private final Deque<Call> idRecalls = new ArrayDeque<>();
    private final Deque<Call> rankedRecalls = new ArrayDeque<>();
    private final RecallReply reply = new RecallReply();
    private int leaderIndex;
    private int recallNodeIndex;
    private boolean closed;

    /** {@code connections} has a list for each node that serves recalls, and {@code leaderIndex} is an index into it. */
    public BatchingDriver(
            EventLoop loop,
            List<List<BatchConnection>> connections,
            int leaderIndex,
            int pipelineDepth,
            Duration timeout) {
        this.loop = loop;
        this.connections = connections;
        this.leaderIndex = leaderIndex;
        nodes = connections.stream().map(Node::new).toList();
        batchSize = Math.min(pipelineDepth, MAX_BATCH_SIZE);
        timeoutNanos = timeout.toNanos();
    }

    @Override
    public void submit(Request request, Completion completion) {
        selectQueue(request).add(new Call(request, completion, System.nanoTime() + timeoutNanos));
    }

    private Deque<Call> selectQueue(Request request) {
        return switch (request) {
            case WriteRequest _ -> writes;
            case RecallRequest.Get _ -> idRecalls;
            case RecallRequest _ -> rankedRecalls;
        };
    }

    @Override
    public void flush() {
        boolean sent = !closed;
        while (sent) {
            sent = trySendWrites();
            sent |= trySendRecalls(idRecalls);
            sent |= trySendRecalls(rankedRecalls);
        }
    }

    private boolean trySendWrites() {
        Node leader = nodes.get(leaderIndex);
        if (writes.isEmpty() || !leader.isAvailable()) {
            return false;
        }
        List<Call> batch = removeBatch(writes);
        sendBatch(
                leader,
                batch,
                connection -> connection.sendWrites(batch),
                _ -> batch.forEach(call -> call.completion().onWritten(Completion.NO_INDEX, 1)));
        return true;
    }

    private boolean trySendRecalls(Deque<Call> queue) {
        for (int attempt = 0; attempt < nodes.size() && !queue.isEmpty(); attempt++) {
            recallNodeIndex = (recallNodeIndex + 1) % nodes.size();
            Node node = nodes.get(recallNodeIndex);
            if (node.isAvailable()) {
                List<Call> batch = removeBatch(queue);
                this.<List<List<byte[]>>>sendBatch(
                        node,
                        batch,
                        connection -> connection.sendRecalls(batch),
                        results -> completeRecalls(batch, results));
                return true;
            }
        }
        return false;
    }

    private List<Call> removeBatch(Deque<Call> queue) {
        List<Call> batch = new ArrayList<>(Math.min(batchSize, queue.size()));
        while (batch.size() < batchSize && !queue.isEmpty()) {
            batch.add(queue.remove());
        }
        return batch;
    }

    private <T> void sendBatch(
            Node node,
            List<Call> batch,
            Function<BatchConnection, CompletableFuture<? extends T>> sender,
            Consumer<T> onSuccess) {
        BatchConnection connection = node.idleConnections.remove();
        var _ = sender.apply(connection)
                .whenComplete((result, error) -> loop.execute(() -> {
                    node.idleConnections.add(connection);
                    if (error == null) {
                        onSuccess.accept(result);
                    } else if (!closed) {
                        retryBatch(node, batch, error);
                    }
                    flush();
                }));
    }

    private void completeRecalls(List<Call> batch, List<List<byte[]>> results) {
        for (int i = 0; i < batch.size(); i++) {
            reply.reset(Completion.NO_INDEX);
            for (byte[] value : results.get(i)) {
                MemoryCodec.decodeMemory(value, reply);
            }
            batch.get(i).completion().onRecalled(reply);
        }
    }

    private void retryBatch(Node node, List<Call> batch, Throwable error) {
        boolean isWrite = batch.getFirst().request() instanceof WriteRequest;
        if (isWrite && nodes.indexOf(node) == leaderIndex) {
            leaderIndex = (leaderIndex + 1) % nodes.size();
        }
        suspendNode(node);
        for (Call call : batch.reversed()) {
            if (System.nanoTime() - call.deadlineNanos() < 0) {
                selectQueue(call.request()).addFirst(call);
            } else {
                call.completion().onFailed(isWrite ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.NO_QUORUM, error.toString());
            }
        }
    }

    private void suspendNode(Node node) {
        node.suspended = true;
        var _ = loop.schedule(
                () -> {
                    node.suspended = false;
                    flush();
                },
                RETRY_DELAY_MS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        closed = true;
        connections.stream().flatMap(List::stream).forEach(BatchConnection::close);
    }
}
