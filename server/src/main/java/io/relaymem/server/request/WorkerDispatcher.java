package io.relaymem.server.request;

import io.netty.buffer.ByteBuf;
import io.relaymem.api.RequestException;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.reply.ReplyBuffer;
import java.util.function.Predicate;

/** Passes one loop's long scans and large replies through the {@link WorkerQueue} to the workers, and takes their replies. */
final class WorkerDispatcher {
    private static final ThreadLocal<ReplyBuffer> BUFFERS = ThreadLocal.withInitial(ReplyBuffer::new);

    private final RequestScheduler scheduler;
    private final RequestPorts ports;
    private final WorkerQueue queue;

    // These spare a loop without such recalls the queue's lock.
    private int waitingCount;
    private boolean queueChanged;

    WorkerDispatcher(RequestScheduler scheduler) {
        this.scheduler = scheduler;
        ports = scheduler.ports;
        queue = ports.workerQueue();
    }

    void addRecall(PendingRecall recall) {
        recall.session.addWorkerRecall(recall);
        queue.addRecall(recall);
        waitingCount++;
        queueChanged = true;
    }

    /** Calls {@code filter} once for each recall of this loop that waits for a worker. */
    void removeIf(Predicate<PendingRecall> filter) {
        if (waitingCount > 0) {
            queue.removeIf(recall -> {
                boolean removed = recall.session.scheduler.equals(scheduler) && filter.test(recall);
                if (removed) {
                    waitingCount--;
                    recall.session.removeWorkerRecall(recall);
                }
                return removed;
            });
        }
    }

    /** Assigns the free workers. Each recall starts from its own loop, which knows whether its client can take a reply. */
    void startRecalls() {
        while (queueChanged) {
            PendingRecall recall = queue.assignWorker();
            queueChanged = recall != null;
            if (recall != null) {
                RequestScheduler owner = recall.session.scheduler;
                owner.ports.loop().execute(() -> owner.recalls.workers.startRecall(recall));
            }
        }
    }

    private void startRecall(PendingRecall recall) {
        long startNanos = scheduler.refreshTime();
        waitingCount--;
        if (!scheduler.recalls.prepareExecution(recall)) {
            releaseWorker(recall);
            return;
        }
        if (recall.isTooLateForWorker(startNanos)) {
            scheduler.failRequest(recall, PreallocatedErrors.SCAN_TOO_LATE);
            releaseWorker(recall);
            return;
        }
        MemoryEngine engine = scheduler.replica.getEngine();
        ReplyReservation reservation = new ReplyReservation(scheduler.budget);
        ports.workers().execute(() -> {
            Runnable sendReply = executeRecall(engine, recall, reservation);
            ports.loop().execute(() -> {
                long elapsedNanos = scheduler.refreshTime() - startNanos;
                if (!recall.cancelled) {
                    queue.recordWorkerTime(recall, elapsedNanos);
                }
                sendReply.run();
                reservation.releaseBytes();
                releaseWorker(recall);
            });
        });
    }

    private void releaseWorker(PendingRecall recall) {
        recall.session.removeWorkerRecall(recall);
        queue.releaseWorker(recall);
        queueChanged = true;
    }

    /** Runs on a worker, and returns what its loop does with the result. */
    private Runnable executeRecall(MemoryEngine engine, PendingRecall recall, ReplyReservation reservation) {
        try {
            ByteBuf reply = encodeReply(engine, recall, reservation);
            return () -> scheduler.sendReply(recall, reply);
        } catch (RequestException e) {
            return () -> scheduler.failRequest(recall, e);
        }
    }

    private static ByteBuf encodeReply(MemoryEngine engine, PendingRecall recall, ReplyReservation reservation) {
        ReplyBuffer buffer = BUFFERS.get();
        try {
            if (BoundedRecall.tryExecuteOnWorker(engine, recall, buffer, reservation)) {
                return buffer.detachContent();
            }
        } catch (OutOfMemoryError e) {
            // The JVM's direct memory limit is below the size of this reply. A recall changes no state.
        } finally {
            // This thread's next reply, to any client, uses the same buffer.
            buffer.clear();
        }
        throw PreallocatedErrors.NO_REPLY_MEMORY;
    }
}
