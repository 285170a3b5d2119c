package io.relaymem.client.core;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The calls that a change of the leader or a refusal has delayed. They are late already, and sent at once they would make the
 * new ones late too. So few are in flight at first. See journal/client-failover.md.
 *
 * <p>It uses no lambda: linking one at the first failover would discard the compiled code of its callers.
 */
final class CallBacklog {
    static final int FIRST_WINDOW_SIZE = 32;

    /** Bounds the added delay to about a second, whatever the round trip and the size of the backlog. */
    static final long DOUBLING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_DOUBLING_COUNT = 20;

    private final ArrayDeque<Call> sendQueue;
    private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();
    private final ArrayDeque<Call> releasedCalls = new ArrayDeque<>();

    /** Whether the last {@link #releaseCalls} left calls waiting. */
    private boolean limiting;

    private long startNanos;

    CallBacklog(ArrayDeque<Call> sendQueue) {
        this.sendQueue = sendQueue;
    }

    /** Moves all calls of the send queue into the backlog. */
    void takeQueuedCalls() {
        for (Call call = sendQueue.poll(); call != null; call = sendQueue.poll()) {
            addCall(call);
        }
    }

    /** Returns whether no call waits or counts against the window. */
    boolean isEmpty() {
        return waitingCalls.isEmpty() && releasedCalls.isEmpty();
    }

    void addCall(Call call) {
        call.releasedFromBacklog = false;
        waitingCalls.addLast(call);
    }

    /** Moves the oldest calls to the send queue while the window has room. */
    void releaseCalls(long nowNanos) {
        for (int remaining = releasedCalls.size(); remaining > 0; remaining--) {
            Call call = releasedCalls.removeFirst();
            if (call.releasedFromBacklog && !call.finished) {
                releasedCalls.addLast(call);
            }
        }
        if (!limiting && releasedCalls.isEmpty()) {
            startNanos = nowNanos;
        }
        long doublingCount = Math.min((nowNanos - startNanos) / DOUBLING_INTERVAL_NANOS, MAX_DOUBLING_COUNT);
        while (!waitingCalls.isEmpty() && releasedCalls.size() < FIRST_WINDOW_SIZE << doublingCount) {
            Call call = waitingCalls.removeFirst();
            if (!call.finished) {
                call.releasedFromBacklog = true;
                releasedCalls.addLast(call);
                sendQueue.addLast(call);
            }
        }
        limiting = !waitingCalls.isEmpty();
    }

    /** Moves all calls to the send queue, and resets the window. */
    void releaseAllCalls() {
        for (Call call = waitingCalls.poll(); call != null; call = waitingCalls.poll()) {
            sendQueue.addLast(call);
        }
        releasedCalls.clear();
        limiting = false;
    }
}
