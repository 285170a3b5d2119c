package io.relaymem.server.request;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Slows down a namespace that sends one large write after another while the loop serves other users. A write is one log
 * entry, so every later write waits while it is replicated and synced. The throttle delays the reply instead of the write,
 * so it causes no error and changes no order.
 */
final class LargeWriteThrottle {
    /** Only the part of a command above this size counts. */
    private static final int FREE_BYTES = 256 << 10;

    /** 6.25 MB/s. */
    private static final long NANOS_PER_BYTE = 160;

    /** The longest delay, and the allowance of an idle namespace. It covers the largest request. */
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long CONTENTION_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record DelayedReply(PendingWrite write, long dueNanos, Runnable sender) {}

    /** The time at which a namespace has its whole allowance again. Earlier times are removed. */
    private final Map<Long, Long> refillNanosByNamespace = new HashMap<>();

    private final ArrayDeque<DelayedReply> delayedReplies = new ArrayDeque<>();
    private long lastSmallRequestHash;
    private long lastSmallRequestNanos;

    LargeWriteThrottle(long nowNanos) {
        lastSmallRequestNanos = nowNanos - CONTENTION_WINDOW_NANOS;
    }

    static boolean isLargeWrite(PendingRequest request) {
        return request instanceof PendingWrite write && write.getCommand().length > FREE_BYTES;
    }

    void recordRequest(PendingRequest request) {
        if (!isLargeWrite(request)) {
            lastSmallRequestHash = request.namespaceHash;
            lastSmallRequestNanos = request.receivedNanos;
        }
    }

    /** Lets {@link #sendDueReplies} run {@code sender} for the large {@code write}, which has been applied. */
    void addReply(PendingWrite write, Runnable sender, long nowNanos) {
        refillNanosByNamespace.values().removeIf(refillNanos -> refillNanos - nowNanos < 0);
        long delayNanos = 0;
        if (lastSmallRequestHash != write.namespaceHash && nowNanos - lastSmallRequestNanos < CONTENTION_WINDOW_NANOS) {
            long usedNanos = refillNanosByNamespace.getOrDefault(write.namespaceHash, nowNanos)
                    - nowNanos
                    + NANOS_PER_BYTE * (write.getCommand().length - FREE_BYTES);
            usedNanos = Math.min(usedNanos, 2 * MAX_DELAY_NANOS);
            refillNanosByNamespace.put(write.namespaceHash, nowNanos + usedNanos);
            delayNanos = Math.min(usedNanos - MAX_DELAY_NANOS, write.getDeadlineNanos() - nowNanos);
        }
        delayedReplies.add(new DelayedReply(write, nowNanos + delayNanos, sender));
    }

    void sendDueReplies(long nowNanos) {
        for (int remaining = delayedReplies.size(); remaining > 0; remaining--) {
            DelayedReply reply = delayedReplies.remove();
            if (nowNanos - reply.dueNanos >= 0 || blocksConnection(reply.write)) {
                reply.sender.run();
            } else {
                delayedReplies.add(reply);
            }
        }
    }

    /** A connection may carry other users' requests, which must not wait for the delay. */
    private static boolean blocksConnection(PendingWrite write) {
        return (write.ordered && write.session.replies.getOpenSlotCount() > 1) || write.session.checkBackpressure();
    }
}
