package io.relaymem.server.status;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the replica's state transitions and the WAL's fsyncs. Any thread may use it. */
public final class EventCounters {
    private final Map<String, Long> eventCounts = new ConcurrentHashMap<>();
    private final AtomicLong syncCount = new AtomicLong();
    private final AtomicLong syncNanos = new AtomicLong();

    /** Every series starts at 0, because Prometheus does not count the first value of a series as an increase. */
    public EventCounters(Enum<?>[] events) {
        for (Enum<?> event : events) {
            eventCounts.put(StatusJson.formatName(event), 0L);
        }
    }

    public void countEvent(Enum<?> event) {
        eventCounts.merge(StatusJson.formatName(event), 1L, Long::sum);
    }

    public void countSync(long durationNanos) {
        syncCount.incrementAndGet();
        syncNanos.addAndGet(durationNanos);
    }

    Map<String, Long> copyEventCounts() {
        return Map.copyOf(eventCounts);
    }

    long getSyncCount() {
        return syncCount.get();
    }

    long getSyncNanos() {
        return syncNanos.get();
    }
}
