package io.relaymem.engine;

import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Pin;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The best records of several namespaces. A namespace stays pinned while it has one of them, so none is copied. */
final class PrefixRanking implements AutoCloseable {
    /** A namespace that has been scanned, or is being scanned. */
    static final class Source {
        final byte[] name;
        final MemoryStore memories;
        private @Nullable Pin pin;
        private int entryCount;

        Source(byte[] name, MemoryStore memories) {
            this.name = name;
            this.memories = memories;
        }

        /** Returns whether the ranking releases {@code scanPin}, which covers the records that it has been offered. */
        boolean adoptPin(Pin scanPin) {
            pin = entryCount > 0 ? scanPin : null;
            return pin != null;
        }

        private void removeEntry() {
            if (--entryCount == 0 && pin != null) {
                memories.releasePin(pin);
            }
        }
    }

    private record Entry(Source source, long record, double score, long wallOffsetMs) {}

    private static final Comparator<Entry> BY_NAME = Comparator.<Entry, byte[]>comparing(
                    entry -> entry.source().name, Arrays::compareUnsigned)
            .thenComparing((left, right) -> MemoryRecord.compareIds(left.record(), right.record()));
    private static final Comparator<Entry> BY_SCORE =
            Comparator.comparingDouble(Entry::score).reversed().thenComparing(BY_NAME);
    private static final Comparator<Entry> BY_TIME = Comparator.<Entry>comparingLong(
                    entry -> MemoryRecord.getUpdatedAtMs(entry.record()))
            .thenComparingLong(entry -> MemoryRecord.getContentVersion(entry.record()))
            .reversed()
            .thenComparing(BY_NAME);

    private final NavigableSet<Entry> entries;
    private final int limit;

    PrefixRanking(int limit, boolean isByScore) {
        this.limit = limit;
        entries = new TreeSet<>(isByScore ? BY_SCORE : BY_TIME);
    }

    /** Returns the lowest score with which a record can still enter. */
    double getMinScore() {
        return entries.size() < limit
                ? Double.NEGATIVE_INFINITY
                : entries.last().score();
    }

    /** Returns the lowest {@code updated_at_ms} with which a record can still enter. */
    long getMinUpdatedAtMs() {
        return entries.size() < limit
                ? 0
                : MemoryRecord.getUpdatedAtMs(entries.last().record());
    }

    /** The caller holds no lock. */
    void offerMemory(Source source, MemoryView memory) {
        entries.add(new Entry(source, memory.getRecord(), memory.getScore(), memory.getWallOffsetMs()));
        source.entryCount++;
        if (entries.size() > limit) {
            entries.removeLast().source().removeEntry();
        }
    }

    void emitMemories(long index, RecallSink sink) {
        MemoryView view = new MemoryView();
        sink.onHeader(index, /* cursor= */ null, entries.size());
        for (Entry entry : entries) {
            view.setRecord(entry.record(), entry.score());
            view.setWallOffsetMs(entry.wallOffsetMs());
            view.setNamespace(entry.source().name);
            sink.onMemory(view);
        }
    }

    @Override
    public void close() {
        entries.forEach(entry -> entry.source().removeEntry());
    }
}
