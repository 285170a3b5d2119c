package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.store.MemoryStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a memory by id. One thread reuses an instance. */
public final class GetScan extends Scan {
    private final LongArrayList results = new LongArrayList(1);
    private @Nullable MemoryStore store;
    private byte[] id = {};

    public Scan begin(RecallRequest.Get request, MemoryStore memories) {
        store = memories;
        id = request.id();
        results.clear();
        return this;
    }

    @Override
    public void setExpiryTimeMs(long timeMs) {
        // MemoryStore.findRecord omits an expired record.
    }

    @Override
    public boolean runStep(long namespace, long index) {
        long record = Objects.requireNonNull(store).findRecord(namespace, id);
        if (record != NULL) {
            results.add(record);
        }
        return true;
    }

    @Override
    public void mergeRemovedRecords(LongArrayList records) {
        // The only step saw the state at the recall's index.
    }

    @Override
    public LongArrayList getResults() {
        return results;
    }
}
