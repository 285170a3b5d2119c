package io.relaymem.server.request;

import io.relaymem.api.RequestException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One loop's recalls that wait for their {@link RecallCondition}. */
final class ConditionalRecalls {
    private static final long NO_INDEX = Long.MAX_VALUE;

    private final RequestScheduler scheduler;
    private final ArrayDeque<PendingRecall> waitingRecalls = new ArrayDeque<>();
    private final List<PendingRecall> releasedRecalls = new ArrayList<>();

    // Each side writes its own field before it reads the other, so no wake-up is lost.
    private volatile long awaitedIndex = NO_INDEX;
    private final AtomicLong maxAppliedIndex = new AtomicLong();

    /** Whether a partition may have advanced since the conditions were last polled. */
    private volatile boolean hasProgress;

    ConditionalRecalls(RequestScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Queues, keeps or fails {@code recall}, as its condition decides. */
    void pollCondition(PendingRecall recall) {
        if (tryRelease(recall)) {
            scheduler.recalls.enqueueRecall(recall);
        }
    }

    /** Keeps or fails {@code recall}, unless its condition lets it run. */
    private boolean tryRelease(PendingRecall recall) {
        RecallCondition.Action action;
        try {
            action = Objects.requireNonNull(recall.condition).poll(scheduler.getNowNanos());
        } catch (RequestException e) {
            scheduler.failRequest(recall, e);
            return false;
        }
        if (action == RecallCondition.Action.WAIT) {
            waitingRecalls.add(recall);
            return false;
        }
        recall.provisional = action == RecallCondition.Action.ANSWER_PROVISIONALLY;
        return true;
    }

    void pollConditions() {
        if (hasProgress) {
            hasProgress = false;
        }
        for (int remaining = waitingRecalls.size(); remaining > 0; remaining--) {
            PendingRecall recall = waitingRecalls.remove();
            if (tryRelease(recall)) {
                releasedRecalls.add(recall);
            }
        }
        scheduler.recalls.enqueueByArrival(releasedRecalls);
        releasedRecalls.clear();
    }

    /** Publishes the lowest awaited index, and returns the nanoseconds until the conditions must be polled again. */
    long prepareWait(long nowNanos) {
        long minIndex = NO_INDEX;
        long waitNanos = Long.MAX_VALUE;
        for (PendingRecall recall : waitingRecalls) {
            RecallCondition condition = Objects.requireNonNull(recall.condition);
            minIndex = Math.min(minIndex, condition.getAwaitedIndex());
            waitNanos = Math.min(waitNanos, condition.getDeadlineNanos() - nowNanos);
        }
        if (awaitedIndex != minIndex) {
            awaitedIndex = minIndex;
        }
        return minIndex != NO_INDEX && hasProgress && maxAppliedIndex.get() >= minIndex ? 0 : Math.max(0, waitNanos);
    }

    /** Returns whether the loop must wake up. Any thread may call it. */
    boolean recordAppliedIndex(long index) {
        if (index > maxAppliedIndex.get()) {
            maxAppliedIndex.accumulateAndGet(index, Math::max);
        }
        hasProgress = true;
        return index >= awaitedIndex;
    }

    @Nullable
    PendingRecall findOldestRecall() {
        return waitingRecalls.peek();
    }
}
