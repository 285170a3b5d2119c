package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.prefetchBytes;

import io.relaymem.engine.store.MemoryRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Loads parts of several records in one short loop, so that their cache misses overlap instead of adding up. */
final class RecordPrefetcher {
    /** Receives the loaded bytes, which keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    void prefetchHeaders(LongArrayList records) {
        int sum = 0;
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            sum += (int) MemoryRecord.getVersion(record) + MemoryRecord.getTagCount(record);
        }
        checksum = sum;
    }

    /** The headers come first, because they hold the offsets of the vectors. */
    void prefetchVectors(LongArrayList records) {
        prefetchHeaders(records);
        int sum = 0;
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            sum += prefetchBytes(MemoryRecord.getVectorAddress(record), MemoryRecord.getVectorLength(record));
        }
        checksum += sum;
    }
}
