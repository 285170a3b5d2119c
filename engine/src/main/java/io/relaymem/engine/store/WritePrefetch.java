package io.relaymem.engine.store;

import io.relaymem.engine.offheap.Prefetcher;
import java.util.Arrays;

/**
 * Loads the memory that some {@link MemoryChange}s will access. A write has a chain of about six dependent cache misses, and
 * running each stage for all changes overlaps the chains. One thread reuses an instance, as the writer of the changes' partitions.
 */
public final class WritePrefetch {
    /** The lines of one stage of this many changes fit the {@link Prefetcher}, and those of all stages the L2 cache. */
    public static final int MAX_CHANGE_COUNT = 16;

    private final Prefetcher prefetcher = new Prefetcher();
    private final MemoryChange[] changes = new MemoryChange[MAX_CHANGE_COUNT];

    /** The changes that need the current stage. */
    private final MemoryChange[] selected = new MemoryChange[MAX_CHANGE_COUNT];

    private int changeCount;

    public void addChange(MemoryChange change) {
        changes[changeCount++] = change;
    }

    /** Prefetches for the added changes, and removes them. */
    public void runStages() {
        for (int i = 0; i < changeCount; i++) {
            changes[i].queueNamespaceSlot(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < changeCount; i++) {
            changes[i].queueNamespace(prefetcher);
        }
        prefetcher.loadLines();
        int count = 0;
        for (int i = 0; i < changeCount; i++) {
            if (changes[i].hasNamespace()) {
                selected[count++] = changes[i];
            }
        }
        runNamespaceStages(count);
        runNamespaceTreeStages();
        clear();
    }

    /** Releases the changes, which can refer to large commands. */
    public void clear() {
        Arrays.fill(changes, 0, changeCount, null);
        Arrays.fill(selected, 0, changeCount, null);
        changeCount = 0;
    }

    private void runNamespaceStages(int count) {
        for (int i = 0; i < count; i++) {
            selected[i].queueDirectories(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            selected[i].queueIdSlot(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            selected[i].queueRecord(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            selected[i].queueIndexEntries(prefetcher);
        }
        // The roots of the expiry trees are loaded together with the index entries.
        for (int depth = 0, remainingCount = count; remainingCount > 0; depth++) {
            remainingCount = queueExpiryNodes(remainingCount, depth);
            prefetcher.loadLines();
        }
    }

    /** Keeps the changes that have deeper nodes selected, and returns their number. */
    private int queueExpiryNodes(int count, int depth) {
        int remainingCount = 0;
        for (int i = 0; i < count; i++) {
            if (selected[i].queueExpiryNodes(depth, prefetcher)) {
                selected[remainingCount++] = selected[i];
            }
        }
        return remainingCount;
    }

    private void runNamespaceTreeStages() {
        int count = 0;
        for (int i = 0; i < changeCount; i++) {
            if (changes[i].beginNamespaceTreePath()) {
                selected[count++] = changes[i];
            }
        }
        while (count > 0) {
            int remainingCount = 0;
            for (int i = 0; i < count; i++) {
                if (selected[i].queueNamespaceTreeLevel(prefetcher)) {
                    selected[remainingCount++] = selected[i];
                }
            }
            prefetcher.loadLines();
            count = remainingCount;
        }
    }
}
