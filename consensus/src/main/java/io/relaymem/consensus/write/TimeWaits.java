package io.relaymem.consensus.write;

import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.time.TimeConfirmation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Holds the writes that await a confirmed time, and those that must follow them, so that other namespaces pass. */
final class TimeWaits {
    private final Deque<RoutedWrite> waiting = new ArrayDeque<>();
    private final Map<Long, RoutedWrite> lastWaitingByNamespace = new HashMap<>();

    /** Until such a write is answered, the applied state may lack its expiry time. */
    private final Map<Long, RoutedWrite> lastTtlWriteByNamespace = new HashMap<>();

    int getWaitingCount() {
        return waiting.size();
    }

    void addTtlWrite(RoutedWrite write) {
        lastTtlWriteByNamespace.put(write.namespaceHash, write);
    }

    boolean hasUnansweredTtlWrite(long namespaceHash) {
        RoutedWrite write = lastTtlWriteByNamespace.isEmpty() ? null : lastTtlWriteByNamespace.get(namespaceHash);
        return write != null && !write.isAnswered;
    }

    /** Takes {@code write} and returns true if it needs a round, or must follow a write that waits for one. */
    boolean tryAddWrite(RoutedWrite write) {
        boolean mustWait = write.timeRound != TimeConfirmation.NO_ROUND
                || (!waiting.isEmpty()
                        && (WriteBarrier.isBarrier(write.submission)
                                || lastWaitingByNamespace.containsKey(write.namespaceHash)));
        if (mustWait) {
            waiting.add(write);
            lastWaitingByNamespace.put(write.namespaceHash, write);
        }
        return mustWait;
    }

    /** Moves the writes through {@code confirmedRound} to the end of {@code target}, in order. */
    void releaseWrites(long confirmedRound, Deque<RoutedWrite> target) {
        while (!waiting.isEmpty() && waiting.getFirst().timeRound <= confirmedRound) {
            RoutedWrite write = waiting.removeFirst();
            lastWaitingByNamespace.remove(write.namespaceHash, write);
            target.add(write);
        }
    }

    /** Refuses the writes that have waited too long, and forgets the answered ones. */
    void expireWrites(long nowNanos, Refusal refusal) {
        if (waiting.removeIf(write -> write.refuseIfHeldTooLong(nowNanos, refusal))) {
            lastWaitingByNamespace.clear();
            waiting.forEach(write -> lastWaitingByNamespace.put(write.namespaceHash, write));
        }
        lastTtlWriteByNamespace.values().removeIf(write -> write.isAnswered);
    }
}
