package io.relaymem.client.core;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The writes that a change of the leader or a refusal has delayed. Sent at once, they would become one large batch, for which
 * all new writes and the recalls of most namespaces would wait. So few are in flight at first, beside the new writes. See
 * journal/client-failover.md.
 *
 * <p>It uses no lambda: linking one at the first failover would discard the compiled code of its callers.
 */
final class WriteBacklog {
    static final int FIRST_WINDOW_SIZE = 32;

    /** Bounds the added delay to about a second, whatever the round trip and the size of the backlog. */
    static final long DOUBLING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_DOUBLING_COUNT = 20;

    private final ArrayDeque<Call> sendQueue;
    private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();
    private final ArrayDeque<Call> releasedCalls = new ArrayDeque<>();
    private boolean releasing;
    private long startNanos;

    WriteBacklog(ArrayDeque<Call> sendQueue) {
        this.sendQueue = sendQueue;
    }

    /** Moves all calls of the send queue into the backlog. */
    void takeQueuedCalls() {
        for (Call call = sendQueue.poll(); call != null; call = sendQueue.poll()) {
            addCall(call);
        }
    }

    boolean isEmpty() {
        return waitingCalls.isEmpty();
    }

    void addCall(Call call) {
        call.releasedFromBacklog = false;
        waitingCalls.addLast(call);
    }

    /** Moves the oldest calls to the send queue while the window has room. */
    void releaseCalls(long nowNanos) {
        if (!releasing) {
            releasing = true;
            startNanos = nowNanos;
        }
        long doublingCount = Math.min((nowNanos - startNanos) / DOUBLING_INTERVAL_NANOS, MAX_DOUBLING_COUNT);
        for (int remaining = releasedCalls.size(); remaining > 0; remaining--) {
            Call call = releasedCalls.removeFirst();
            if (call.releasedFromBacklog && !call.finished) {
                releasedCalls.addLast(call);
            }
        }
        while (!waitingCalls.isEmpty() && releasedCalls.size() < FIRST_WINDOW_SIZE << doublingCount) {
            Call call = waitingCalls.removeFirst();
            if (!call.finished) {
                call.releasedFromBacklog = true;
                releasedCalls.addLast(call);
                sendQueue.addLast(call);
            }
        }
        if (waitingCalls.isEmpty()) {
            releaseAllCalls();
        }
    }

    /** Moves all calls to the send queue, and resets the window. */
    void releaseAllCalls() {
        for (Call call = waitingCalls.poll(); call != null; call = waitingCalls.poll()) {
            sendQueue.addLast(call);
        }
        releasedCalls.clear();
        releasing = false;
    }
}
