package io.relaymem.client.core;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The writes that a change of the leader or a refusal has delayed. Sent at once, they would become one large batch, for which
 * all new writes and the recalls of most namespaces would wait. So few are in flight at first, beside the new writes. See
 * journal/client-failover.md.
 */
final class WriteBacklog {
    static final int FIRST_WINDOW_SIZE = 32;

    /** Bounds the added delay to about a second, whatever the round trip and the size of the backlog. */
    static final long DOUBLING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_DOUBLING_COUNT = 20;

    private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();
    private final ArrayDeque<Call> releasedCalls = new ArrayDeque<>();
    private boolean releasing;
    private long startNanos;

    boolean isEmpty() {
        return waitingCalls.isEmpty();
    }

    void addCall(Call call) {
        call.releasedFromBacklog = false;
        waitingCalls.addLast(call);
    }

    /** Passes the oldest calls to {@code action} while the window has room. */
    void releaseCalls(Consumer<Call> action, long nowNanos) {
        if (!releasing) {
            releasing = true;
            startNanos = nowNanos;
        }
        long doublingCount = Math.min((nowNanos - startNanos) / DOUBLING_INTERVAL_NANOS, MAX_DOUBLING_COUNT);
        releasedCalls.removeIf(call -> call.finished || !call.releasedFromBacklog);
        while (!waitingCalls.isEmpty() && releasedCalls.size() < FIRST_WINDOW_SIZE << doublingCount) {
            Call call = waitingCalls.removeFirst();
            if (!call.finished) {
                call.releasedFromBacklog = true;
                releasedCalls.addLast(call);
                action.accept(call);
            }
        }
        if (waitingCalls.isEmpty()) {
            releaseAllCalls(action);
        }
    }

    /** Passes all calls to {@code action}, and resets the window. */
    void releaseAllCalls(Consumer<Call> action) {
        for (Call call = waitingCalls.poll(); call != null; call = waitingCalls.poll()) {
            action.accept(call);
        }
        releasedCalls.clear();
        releasing = false;
    }
}
