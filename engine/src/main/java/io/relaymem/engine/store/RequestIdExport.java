package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getLong;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.offheap.ByteLog;
import java.util.BitSet;
import java.util.List;

/**
 * Follows the request ids of some slots of one partition. Each of its logs is read once, in order. An id that leaves a log
 * before it is read has entered a later log, the {@link ArchiveExport archive} or the evicted intervals, which are then sent again.
 */
public final class RequestIdExport {
    /** The forms of an id, in the order of {@link RequestIdPartition#getLogs}. The ordinals are stored in logs. */
    public enum Kind {
        RESULT(ResultLayout.ENTRY_BYTES),
        DEFERRED_UUID(EvictedUuids.ENTRY_BYTES),
        FINGERPRINT(Fingerprints.BYTES),
        /** A slot and one of its {@link EvictedIntervals}, as two longs. */
        INTERVAL(2 * Long.BYTES);

        private final int byteCount;

        Kind(int byteCount) {
            this.byteCount = byteCount;
        }

        public int getByteCount() {
            return byteCount;
        }
    }

    /** Receives the exported ids. */
    public interface Sink {
        void addEntry(Kind kind, long address);

        void addFingerprint(long fingerprint);

        void addInterval(int slot, long interval);
    }

    private static final List<Kind> KINDS = List.of(Kind.values());

    private final RequestIdPartition partition;
    private final BitSet slots;
    private final long[] offsets = new long[RequestIdTable.LOGS_PER_PARTITION];
    private final ArchiveExport archive;
    private boolean needsIntervals = true;

    public RequestIdExport(RequestIdTable table, int partition, BitSet slots) {
        this.partition = table.getPartition(partition);
        this.slots = slots;
        this.archive = new ArchiveExport(table.getArchive(partition), slots);
    }

    /** Reads about {@code budgetBytes} of the logs, as the partition's writer. Returns whether no id remains. */
    public boolean exportIds(int budgetBytes, Sink sink) {
        // A serial write of another partition can evict ids.
        synchronized (partition) {
            int remainingBytes = budgetBytes;
            List<IndexedLog> logs = partition.getLogs();
            for (int i = 0; i < offsets.length; i++) {
                ByteLog log = logs.get(i).getEntries();
                needsIntervals |= offsets[i] < log.getHeadOffset();
                offsets[i] = Math.max(offsets[i], log.getHeadOffset());
                while (offsets[i] < log.getTailOffset()) {
                    if (remainingBytes <= 0) {
                        return false;
                    }
                    ByteLog.Range range = log.findRange(offsets[i]);
                    exportRange(KINDS.get(i), range, sink);
                    offsets[i] += range.length();
                    remainingBytes -= range.length();
                }
            }
            if (!archive.exportFingerprints(remainingBytes, sink::addFingerprint)) {
                return false;
            }
            if (needsIntervals) {
                slots.stream()
                        .forEach(slot -> partition
                                .getIntervals()
                                .visitIntervals(slot, interval -> sink.addInterval(slot, interval)));
                needsIntervals = false;
            }
            return true;
        }
    }

    private void exportRange(Kind kind, ByteLog.Range range, Sink sink) {
        for (long entry = range.address(); entry < range.address() + range.length(); entry += kind.byteCount) {
            long key = getLong(entry);
            if (slots.get((int) key & (HashSlots.SLOT_COUNT - 1))
                    && (kind != Kind.FINGERPRINT || !Fingerprints.isMarker(key))) {
                sink.addEntry(kind, entry);
            }
        }
    }
}
