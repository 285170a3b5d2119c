package io.relaymem.server.request;

import io.relaymem.api.RequestException;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.MemoryEngine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Executes one loop's recalls that have passed their barrier or condition, in time slices, or passes them to the workers. */
final class RecallScheduler {
    private static final long EXPIRY_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    final WorkerDispatcher workers;

    private final RequestScheduler scheduler;
    private final RecallQueue queue = new RecallQueue();

    /** Refusing a recall can add its successor, so this list replaces a recursion. */
    private final ArrayDeque<PendingRecall> expiredRecalls = new ArrayDeque<>();

    private long lastExpiryScanNanos;
    private long lastDelayNanos;

    RecallScheduler(RequestScheduler scheduler) {
        this.scheduler = scheduler;
        workers = new WorkerDispatcher(scheduler);
        lastExpiryScanNanos = scheduler.getNowNanos();
    }

    void enqueueRecall(PendingRecall recall) {
        recall.queuedNanos = scheduler.getNowNanos();
        queue.addLast(recall);
    }

    /**
     * Queues {@code recalls}, which have waited and are in arrival order. Those that arrived before the first queued recall
     * precede it, so that the two waits do not add up.
     */
    void enqueueByArrival(List<PendingRecall> recalls) {
        int earlierCount = 0;
        while (earlierCount < recalls.size() && queue.arrivedBeforeFirst(recalls.get(earlierCount))) {
            earlierCount++;
        }
        for (int index = earlierCount - 1; index >= 0; index--) {
            recalls.get(index).queuedNanos = scheduler.getNowNanos();
            queue.addFirst(recalls.get(index));
        }
        for (int index = earlierCount; index < recalls.size(); index++) {
            enqueueRecall(recalls.get(index));
        }
    }

    /** A deferred recall has been through the queue already, so it runs next. */
    void resumeDeferredRecall(PendingRecall recall) {
        recall.deferred = false;
        recall.queuedNanos = scheduler.getNowNanos();
        if (!collectIfExpired(recall)) {
            queue.addFirst(recall);
        }
    }

    boolean hasQueuedRecalls() {
        return !queue.isEmpty() || !expiredRecalls.isEmpty();
    }

    long getLastDelayNanos() {
        return lastDelayNanos;
    }

    void executeRecalls(long timeSliceNanos) {
        long nowNanos = scheduler.getNowNanos();
        long endNanos = nowNanos + timeSliceNanos;
        while (!queue.isEmpty() && nowNanos - endNanos < 0) {
            PendingRecall recall = queue.removeNext();
            if (!tryDefer(recall) && prepareExecution(recall)) {
                executeOnLoop(recall, nowNanos);
            }
            long startNanos = nowNanos;
            nowNanos = scheduler.refreshTime();
            queue.chargeTime(recall, nowNanos - startNanos);
        }
        workers.startRecalls();
        refuseExpiredRecalls(nowNanos);
    }

    /** A recall waits for its predecessor's execution; otherwise it could return an older state. */
    private static boolean tryDefer(PendingRecall recall) {
        recall.deferred = recall.predecessor != null;
        return recall.deferred;
    }

    /** Runs outside the time slice, which on a slow loop covers one recall. The queue is not in deadline order. */
    private void refuseExpiredRecalls(long nowNanos) {
        if (nowNanos - lastExpiryScanNanos > EXPIRY_SCAN_INTERVAL_NANOS) {
            lastExpiryScanNanos = nowNanos;
            queue.removeIf(this::collectIfExpired);
            workers.removeIf(this::collectIfExpired);
        }
        for (PendingRecall recall = expiredRecalls.poll(); recall != null; recall = expiredRecalls.poll()) {
            if (!tryDefer(recall)) {
                scheduler.failRequest(
                        recall, recall.cancelled ? PreallocatedErrors.CANCELLED : PreallocatedErrors.OVERLOADED);
            }
        }
    }

    private boolean collectIfExpired(PendingRecall recall) {
        return (recall.isExpired(scheduler.getNowNanos()) || recall.cancelled) && expiredRecalls.add(recall);
    }

    /** Returns true if {@code recall} can run now, and otherwise refuses or suspends it. */
    boolean prepareExecution(PendingRecall recall) {
        if (recall.session.transport.isClosed() || recall.isExpired(scheduler.getNowNanos())) {
            scheduler.failRequest(recall, PreallocatedErrors.OVERLOADED);
            return false;
        }
        if (recall.cancelled) {
            scheduler.failRequest(recall, PreallocatedErrors.CANCELLED);
            return false;
        }
        if (!recall.session.hasSpaceForReply(recall)) {
            recall.session.suspendRecall(recall);
            return false;
        }
        if (scheduler.replica.isQuarantined()) {
            scheduler.failRequest(recall, PreallocatedErrors.getError(Refusal.RECOVERING));
            return false;
        }
        return scheduler.authorizeRequest(recall);
    }

    private void executeOnLoop(PendingRecall recall, long nowNanos) {
        lastDelayNanos = Math.max(nowNanos - recall.queuedNanos, queue.getBacklogDelayNanos(nowNanos));
        scheduler.admission.recordDelay(recall.kind, lastDelayNanos, nowNanos);
        MemoryEngine engine = scheduler.replica.getEngine();
        try {
            if (!BoundedRecall.tryExecuteOnLoop(engine, recall, scheduler.beginReply(), nowNanos)) {
                workers.addRecall(recall);
                return;
            }
        } catch (RequestException e) {
            scheduler.failRequest(recall, e);
            return;
        }
        scheduler.sendEncodedReply(recall);
    }
}
