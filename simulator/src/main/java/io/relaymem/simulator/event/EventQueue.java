package io.relaymem.simulator.event;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run in order of their time, and in order of scheduling at equal times. */
public final class EventQueue {
    public static final long MICROSECOND = 1_000;
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    /** Far above what any run needs, so only a message storm or a busy loop reaches it. */
    private static final long MAX_EVENT_COUNT = 3_000_000;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;

    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns the number of events scheduled so far. */
    public long getEventCount() {
        return eventCount;
    }

    public void scheduleEvent(long delayNanos, Runnable action) {
        if (++eventCount > MAX_EVENT_COUNT) {
            throw new IllegalStateException("the run exceeded " + MAX_EVENT_COUNT + " events");
        }
        events.add(new Event(nowNanos + delayNanos, eventCount, action));
    }

    public void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    /** Runs events until {@code condition} holds or {@code timeoutNanos} have passed. Returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long endNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            Event event = events.remove();
            nowNanos = event.timeNanos;
            event.action.run();
        }
        return true;
    }
}
