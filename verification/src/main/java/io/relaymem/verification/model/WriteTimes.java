package io.relaymem.verification.model;

import io.relaymem.verification.history.ObservedMemory;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The timestamps of a namespace's writes that recalls have shown. They never decrease, so they bound all others. */
final class WriteTimes {
    private final NavigableMap<Long, Long> timeMsByIndex = new TreeMap<>();

    WriteTimes(List<Recall> recalls) {
        for (Recall recall : recalls) {
            for (ObservedMemory memory : recall.result().memories()) {
                if (memory.times() != null) {
                    timeMsByIndex.putIfAbsent(memory.version(), memory.times().updatedAtMs());
                }
            }
        }
    }

    long getEarliestMs(long index) {
        Map.Entry<Long, Long> known = timeMsByIndex.floorEntry(index);
        return known == null ? 0 : known.getValue();
    }

    long getLatestMs(long index) {
        Map.Entry<Long, Long> known = timeMsByIndex.ceilingEntry(index);
        return known == null ? Long.MAX_VALUE : known.getValue();
    }
}
