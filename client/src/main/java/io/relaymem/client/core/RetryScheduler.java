package io.relaymem.client.core;

import java.util.PriorityQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Decides whether and when a call is retried, and holds the calls that are in backoff. */
final class RetryScheduler {
    /** A redirect, a closed connection or one node's refusal says nothing about the next node. */
    private static final int IMMEDIATE_RETRY_COUNT = 3;

    private static final long BASE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_BACKOFF_EXPONENT = 9;

    /** A call in backoff. */
    private record DelayedCall(Call call, long dueNanos) {}

    private final PriorityQueue<DelayedCall> delayedCalls =
            new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos() - b.dueNanos()));
    private final Consumer<Call> sender;

    RetryScheduler(Consumer<Call> sender) {
        this.sender = sender;
    }

    /** Retries at once the first few times, and then with backoff. */
    void retryCall(Call call, long nowNanos) {
        if (call.retryCount < IMMEDIATE_RETRY_COUNT) {
            call.retryCount++;
            sender.accept(call);
        } else {
            delayCall(call, nowNanos);
        }
    }

    /** Waits for the node's {@code retry_after_ms} plus a random time whose range doubles with each retry. */
    void delayCall(Call call, long nowNanos) {
        long hintNanos = call.lastRefusal == null ? 0 : TimeUnit.MILLISECONDS.toNanos(call.lastRefusal.retryAfterMs());
        long rangeNanos = Math.max(hintNanos, BASE_BACKOFF_NANOS << Math.min(++call.retryCount, MAX_BACKOFF_EXPONENT));
        delayedCalls.add(new DelayedCall(
                call, nowNanos + hintNanos + ThreadLocalRandom.current().nextLong(rangeNanos)));
    }

    boolean hasDelayedCalls() {
        return !delayedCalls.isEmpty();
    }

    void sendDueCalls(long nowNanos) {
        while (!delayedCalls.isEmpty() && delayedCalls.element().dueNanos() - nowNanos <= 0) {
            sender.accept(delayedCalls.remove().call());
        }
    }
}
