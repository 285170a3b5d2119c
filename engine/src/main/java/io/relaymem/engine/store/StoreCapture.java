package io.relaymem.engine.store;

import io.relaymem.engine.offheap.HashIndex;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Yields a {@link Pin} of every namespace that existed at one index, while writes continue. Pins are created lazily: by
 * the writer before it first changes a namespace, or by the capture's reader when its iteration arrives there.
 */
public final class StoreCapture {
    private final MemoryStore store;
    private final int captureId;
    private final long index;
    private final long digest;
    private final SlotTimes slotTimes;
    private final Queue<Pin> pendingPins = new ConcurrentLinkedQueue<>();
    private int shardIndex;
    private long tableCursor;

    StoreCapture(MemoryStore store, int captureId, long index) {
        this.store = store;
        this.captureId = captureId;
        this.index = index;
        this.digest = store.getDigest();
        this.slotTimes = store.getExpirer().getSlotTimes();
    }

    /** Returns the store's running digest at the index, which covers the memories that had not expired. */
    public long getDigest() {
        return digest;
    }

    /** Returns the current namespace's pin, or null after the last namespace. One thread at a time may iterate. */
    public @Nullable Pin getCurrentPin() {
        while (pendingPins.isEmpty() && shardIndex < NamespaceTable.SHARD_COUNT) {
            pinNextSegment();
        }
        return pendingPins.peek();
    }

    /** Advances to the next namespace. */
    public void releaseCurrentPin() {
        store.releasePin(pendingPins.remove());
    }

    /** Requires the shard's read or write lock. */
    void pinIfNeeded(long namespace) {
        if (Namespace.getCaptureId(namespace) != captureId) {
            Namespace.setCaptureId(namespace, captureId);
            Pin pin = store.pinNamespace(namespace, index, slotTimes);
            pin.setFirstImportedKey(store.getImportedRecords().findCapturedKey(namespace));
            pendingPins.add(pin);
        }
    }

    void releaseAllPins() {
        while (!pendingPins.isEmpty()) {
            releaseCurrentPin();
        }
    }

    private void pinNextSegment() {
        NamespaceTable namespaces = store.getNamespaces();
        NamespaceShard shard = namespaces.getShard(shardIndex);
        shard.lockRead();
        try {
            tableCursor = HashIndex.visitSegment(namespaces.getTable(shardIndex), tableCursor, this::pinIfNeeded);
        } finally {
            shard.unlockRead();
        }
        if (tableCursor == 0) {
            shardIndex++;
        }
    }
}
