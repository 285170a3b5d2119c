package io.relaymem.server.request;

import io.netty.buffer.ByteBuf;
import io.relaymem.api.RequestException;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.loop.BatchQueue;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Experiment: one loop executes all unordered recalls of a namespace. A recall goes from the replica to that loop, and
 * its encoded reply to the connection's loop, both in batches.
 */
public final class RecallPartition {
    private final ReplicaGateway replica;
    private final RequestProcessor owner;
    private final BatchQueue<PendingRecall> recalls;
    private final IdentityHashMap<RequestProcessor, BatchQueue<Runnable>> replies = new IdentityHashMap<>();

    public RecallPartition(RequestProcessor owner, ReplicaGateway replica) {
        this.owner = owner;
        this.replica = replica;
        recalls = new BatchQueue<>(owner.getLoop(), this::executeRecalls);
    }

    void addRecall(PendingRecall recall) {
        recalls.add(recall);
    }

    public void flushRecalls() {
        recalls.flush();
    }

    private void executeRecalls(List<PendingRecall> batch) {
        owner.refreshTime();
        batch.forEach(this::executeRecall);
        replies.values().forEach(BatchQueue::flush);
    }

    private void executeRecall(PendingRecall recall) {
        RequestProcessor origin = recall.connection.processor;
        BatchQueue<Runnable> tasks = replies.computeIfAbsent(
                origin, key -> new BatchQueue<>(key.getLoop(), batch -> batch.forEach(Runnable::run)));
        MemoryEngine engine = replica.getEngine();
        try {
            if (engine.isExpensive(recall.request)
                    || !BoundedRecall.tryExecute(engine, recall, owner.replyBuffer, BoundedRecall.LARGE_REPLY_BYTES)) {
                tasks.add(() -> origin.recalls.enqueueRecall(recall));
            } else if (origin.equals(owner)) {
                owner.sendEncodedReply(recall);
            } else {
                ByteBuf reply = owner.replyBuffer.detachContent();
                tasks.add(() -> {
                    recall.connection.replies.fillSlot(recall.slot, reply);
                    origin.finishRequest(recall);
                });
            }
        } catch (RequestException e) {
            tasks.add(() -> origin.failRequest(recall, e));
        }
    }
}
