package io.relaymem.verification.check;

import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import io.relaymem.verification.model.StoredMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Each write has one timestamp on all nodes, expires_at_ms is that timestamp plus the TTL, and updates keep created_at_ms. */
final class TimestampCheck extends PromiseCheck {
    private final LongAdder comparisons = requireEvidence("timestamps compared");

    private record Creation(String id, long index) {}

    TimestampCheck(ClusterHistory cluster) {
        super(Promise.TIMESTAMPS, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Map<Long, Long> timeByIndex = new HashMap<>();
        Map<Creation, Long> timeByCreation = new HashMap<>();
        for (Recall recall : namespace.getRecalls()) {
            Map<String, StoredMemory> state =
                    namespace.getStateAt(recall.result().index());
            for (ObservedMemory observed : recall.result().memories()) {
                StoredMemory stored = state.get(observed.id());
                ObservedMemory.Times times = observed.times();
                if (times == null || stored == null || stored.version() != observed.version()) {
                    continue;
                }
                compareTime(timeByIndex, stored.version(), times.updatedAtMs(), recall);
                compareTime(
                        timeByCreation, new Creation(stored.id(), stored.createdIndex()), times.createdAtMs(), recall);
                if (stored.canExpire() != (times.expiresAtMs() != 0) || times.createdAtMs() > times.updatedAtMs()) {
                    reportViolation(times + " is impossible for " + stored, recall);
                } else if (stored.canExpire()) {
                    compareTime(timeByIndex, stored.ttlIndex(), times.expiresAtMs() - stored.ttlMs(), recall);
                }
            }
        }
    }

    private <K> void compareTime(Map<K, Long> knownTimes, K write, long timeMs, Recall recall) {
        Long expectedMs = knownTimes.putIfAbsent(write, timeMs);
        if (expectedMs != null) {
            comparisons.increment();
            if (expectedMs != timeMs) {
                reportViolation("write " + write + " has timestamps " + expectedMs + " and " + timeMs, recall);
            }
        }
    }
}
