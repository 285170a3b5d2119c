package io.relaymem.server.request;

import io.relaymem.api.RequestException;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.clock.MonotonicClock;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Executes one loop's recalls that have passed their read barrier, in time slices, or passes them to the workers. */
final class RecallScheduler {
    /** Refuses the recalls of an overloaded loop well before their deadline. */
    private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(650);

    private static final long EXPIRY_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** More than the threads, so that a worker finds its next recall without waiting for the loop. */
    private static final int MAX_WORKER_RECALLS = RecallWorkers.THREAD_COUNT + 1;

    /** Connections with few requests have their own queue, so that they do not wait behind deep pipelines. */
    private static final int MAX_QUIET_IN_FLIGHT_COUNT = 4;

    private final RequestProcessor processor;
    private final RequestGateway replica;
    private final RecallWorkers workers;
    private final ArrayDeque<PendingRecall> busyQueue = new ArrayDeque<>();
    private final ArrayDeque<PendingRecall> quietQueue = new ArrayDeque<>();
    private final ArrayDeque<PendingRecall> workerQueue = new ArrayDeque<>();
    private final ArrayDeque<PendingRecall> expiredQueue = new ArrayDeque<>();

    private long lastExpiryScanNanos = MonotonicClock.getNanos();
    private int workerRecallCount;
    private boolean quietQueueSelected;

    RecallScheduler(RequestProcessor processor, RequestGateway replica, RecallWorkers workers) {
        this.processor = processor;
        this.replica = replica;
        this.workers = workers;
    }

    void enqueueRecall(PendingRecall recall) {
        recall.queuedNanos = processor.getNowNanos();
        if (recall.connection.inFlightCount <= MAX_QUIET_IN_FLIGHT_COUNT) {
            quietQueue.add(recall);
        } else {
            busyQueue.add(recall);
        }
    }

    /** A deferred recall has been through the queue already, so it runs next. */
    void resumeDeferredRecall(PendingRecall recall) {
        recall.deferred = false;
        recall.excludePipelineDelay();
        recall.queuedNanos = processor.getNowNanos();
        (isExpired(recall) ? expiredQueue : busyQueue).addFirst(recall);
    }

    boolean hasQueuedRecalls() {
        return hasRunnableRecalls() || !expiredQueue.isEmpty();
    }

    private boolean hasRunnableRecalls() {
        return !busyQueue.isEmpty() || !quietQueue.isEmpty();
    }

    void executeRecalls(long timeSliceNanos) {
        long endNanos = processor.refreshTime() + timeSliceNanos;
        while (hasRunnableRecalls() && processor.getNowNanos() - endNanos < 0) {
            PendingRecall recall = removeNextRecall();
            if (recall.predecessor != null) {
                // Otherwise it could return an older state than the recall before it.
                recall.deferred = true;
            } else if (prepareExecution(recall)) {
                executeOnLoop(recall);
            }
            processor.refreshTime();
        }
        while (!workerQueue.isEmpty() && (workerRecallCount < MAX_WORKER_RECALLS || isExpired(workerQueue.element()))) {
            PendingRecall recall = workerQueue.remove();
            if (prepareExecution(recall)) {
                workerRecallCount++;
                workers.submitRecall(replica.getEngine(), recall, () -> workerRecallCount--);
            }
        }
        refuseExpiredRecalls();
    }

    /** Runs outside the time slice, which on a slow loop covers one recall. The queues are not in deadline order. */
    private void refuseExpiredRecalls() {
        if (processor.getNowNanos() - lastExpiryScanNanos > EXPIRY_SCAN_INTERVAL_NANOS) {
            lastExpiryScanNanos = processor.getNowNanos();
            collectExpiredRecalls(busyQueue);
            collectExpiredRecalls(quietQueue);
            collectExpiredRecalls(workerQueue);
        }
        for (PendingRecall recall = expiredQueue.poll(); recall != null; recall = expiredQueue.poll()) {
            if (recall.predecessor != null) {
                recall.deferred = true;
            } else {
                processor.failRequest(recall, Refusals.OVERLOADED);
            }
        }
    }

    private void collectExpiredRecalls(ArrayDeque<PendingRecall> queue) {
        for (int remaining = queue.size(); remaining > 0; remaining--) {
            PendingRecall recall = queue.remove();
            (isExpired(recall) ? expiredQueue : queue).add(recall);
        }
    }

    /** Alternates between the queues, so that neither starves the other. */
    private PendingRecall removeNextRecall() {
        quietQueueSelected = busyQueue.isEmpty() || (!quietQueueSelected && !quietQueue.isEmpty());
        ArrayDeque<PendingRecall> queue = quietQueueSelected ? quietQueue : busyQueue;
        return queue.remove();
    }

    /** Returns true if {@code recall} can run now, and otherwise refuses or suspends it. */
    private boolean prepareExecution(PendingRecall recall) {
        if (isAbandoned(recall)) {
            processor.failRequest(recall, Refusals.OVERLOADED);
            return false;
        }
        if (!recall.connection.hasSpaceForReply(recall)) {
            recall.connection.suspendRecall(recall);
            return false;
        }
        return true;
    }

    private boolean isAbandoned(PendingRecall recall) {
        return recall.connection.isClosed() || isExpired(recall);
    }

    private boolean isExpired(PendingRecall recall) {
        long nowNanos = processor.getNowNanos();
        return nowNanos - recall.queuedNanos > MAX_QUEUE_NANOS || nowNanos - recall.deadlineNanos > 0;
    }

    private void executeOnLoop(PendingRecall recall) {
        long nowNanos = processor.getNowNanos();
        processor.admission.recordDelay(recall.kind, nowNanos - recall.queuedNanos, nowNanos);
        MemoryEngine engine = replica.getEngine();
        try {
            if (!engine.isExpensive(recall.request)
                    && BoundedRecall.tryExecute(engine, recall, processor.beginReply(), /* reservation= */ null)) {
                processor.sendEncodedReply(recall);
            } else {
                workerQueue.add(recall);
            }
        } catch (RequestException e) {
            processor.failRequest(recall, e);
        }
    }
}
