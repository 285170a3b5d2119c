package io.relaymem.server.request;

import io.relaymem.api.RecallRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Shares the searches in one loop's queue with the overflow thread, one batch at a time. See journal/overflow-thread.md. */
final class RecallOverflow {
    /** About one time slice of recalls, which the loop executes before another thread has woken up. */
    private static final int RETAINED_COUNT = 40;

    private static final int MIN_BATCH_SIZE = 6;
    private static final int MAX_BATCH_SIZE = 24;

    /** The queued recalls that yield a full batch, if a quarter of them are searches. */
    static final int FULL_BATCH_BACKLOG = RETAINED_COUNT + 4 * MAX_BATCH_SIZE;

    private static final long RECLAIM_DELAY_NANOS = 1_000_000;

    private final RequestProcessor processor;
    private final RequestGateway replica;
    private final RecallWorkers workers;
    private final ArrayDeque<PendingRecall> queue;

    /** False beside several client loops, where the thread showed no gain. */
    private final boolean enabled;

    private @Nullable OverflowBatch<PendingRecall> activeBatch;
    private long submittedNanos;

    RecallOverflow(
            RequestProcessor processor,
            RequestGateway replica,
            RecallWorkers workers,
            ArrayDeque<PendingRecall> queue) {
        this.processor = processor;
        this.replica = replica;
        this.workers = workers;
        this.queue = queue;
        enabled = !replica.getConfig().settings().hasDedicatedReplicaLoop();
    }

    /** Offers only searches, because other recalls cost little more than passing their replies. */
    void offerSearches(Predicate<PendingRecall> isRunnable) {
        if (!enabled || activeBatch != null || queue.size() <= 2 * RETAINED_COUNT) {
            return;
        }
        List<PendingRecall> searches = new ArrayList<>();
        List<PendingRecall> others = new ArrayList<>(FULL_BATCH_BACKLOG);
        while (!queue.isEmpty() && searches.size() < MAX_BATCH_SIZE && others.size() < FULL_BATCH_BACKLOG) {
            PendingRecall recall = queue.remove();
            boolean isSuitable = others.size() >= RETAINED_COUNT
                    && recall.request instanceof RecallRequest.Search
                    && isRunnable.test(recall);
            (isSuitable ? searches : others).add(recall);
        }
        if (searches.size() >= MIN_BATCH_SIZE) {
            submitBatch(new OverflowBatch<>(searches));
        } else {
            others.addAll(RETAINED_COUNT, searches);
        }
        others.reversed().forEach(queue::addFirst);
    }

    /** Takes back the searches that are not started, if the loop would otherwise be idle or they have waited too long. */
    void reclaimSearches() {
        if (activeBatch != null
                && (queue.isEmpty() || processor.getNowNanos() - submittedNanos > RECLAIM_DELAY_NANOS)) {
            activeBatch.reclaimRecalls(queue::addFirst);
        }
    }

    private void submitBatch(OverflowBatch<PendingRecall> batch) {
        activeBatch = batch;
        submittedNanos = processor.getNowNanos();
        workers.submitOverflow(
                replica.getEngine(), batch, () -> processor.getLoop().execute(() -> finishBatch(batch)));
    }

    private void finishBatch(OverflowBatch<PendingRecall> batch) {
        processor.refreshTime();
        activeBatch = null;
        batch.finishRecalls(processor::sendReply, queue::addFirst);
    }
}
