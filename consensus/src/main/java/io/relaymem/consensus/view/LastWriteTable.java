package io.relaymem.consensus.view;

import io.relaymem.consensus.request.NamespaceHashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * For each namespace, an upper bound on the history index of its last write. Namespaces that share a bucket share a
 * bound, and no bound ever falls. One thread writes, and any thread reads.
 */
public final class LastWriteTable {
    private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] namespaceBounds;
    private final long[] slotBounds;
    private volatile long globalBound;

    /** {@code bucketCount} must be a power of two. */
    public LastWriteTable(int bucketCount) {
        namespaceBounds = new long[bucketCount];
        slotBounds = new long[Math.min(bucketCount, NamespaceHashes.SLOT_COUNT)];
    }

    public long getBound(long namespaceHash) {
        long namespaceBound = getElement(namespaceBounds, (int) namespaceHash);
        long slotBound = getElement(slotBounds, NamespaceHashes.getSlot(namespaceHash));
        return Math.max(globalBound, Math.max(namespaceBound, slotBound));
    }

    public void raiseNamespaceBound(long namespaceHash, long historyIndex) {
        raiseElement(namespaceBounds, (int) namespaceHash, historyIndex);
    }

    public void raiseSlotBound(int slot, long historyIndex) {
        raiseElement(slotBounds, slot, historyIndex);
    }

    public void raiseGlobalBound(long historyIndex) {
        if (historyIndex > globalBound) {
            globalBound = historyIndex;
        }
    }

    private static long getElement(long[] bounds, int key) {
        return (long) ELEMENT.getAcquire(bounds, key & (bounds.length - 1));
    }

    private static void raiseElement(long[] bounds, int key, long historyIndex) {
        if (historyIndex > getElement(bounds, key)) {
            ELEMENT.setRelease(bounds, key & (bounds.length - 1), historyIndex);
        }
    }
}
