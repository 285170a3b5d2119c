package io.relaymem.engine.query;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import java.util.List;
import java.util.function.Consumer;

/** Lists the namespace names of all partitions at one index, which all have applied and some may have passed. */
public final class NamespaceListing implements AutoCloseable {
    private final NamespacePage page;
    private final List<NamespaceScan> scans;
    private final long index;
    private final SlotTable slots;
    private int partition;

    /** {@code openCheck} throws if a store must not be read. */
    public NamespaceListing(EngineState state, RecallRequest.ListNamespaces request, Consumer<MemoryStore> openCheck) {
        page = new NamespacePage(request);
        scans = state.getStores().stream()
                .map(memories -> new NamespaceScan(memories, request, page, openCheck))
                .toList();
        index = state.getAppliedIndex();
        scans.forEach(scan -> scan.selectIndex(index));
        slots = state.getSlots().getTable();
        page.setSlotFilter(slots::isOwned);
    }

    public long getIndex() {
        return index;
    }

    public SlotTable getSlotTable() {
        return slots;
    }

    public NamespacePage getPage() {
        return page;
    }

    /** Reads some names, and returns whether the listing is complete. */
    public boolean runStep() {
        slots.requireSettled(index);
        return scans.get(partition).runStep() && ++partition == scans.size();
    }

    @Override
    public void close() {
        scans.forEach(NamespaceScan::close);
    }
}
