package io.relaymem.engine.copy;

import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.NamespaceTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Finds the stored namespaces of some slots in one partition, in steps between which the partition may change. */
public final class NameScan {
    private final NamespaceTable table;
    private final BitSet slots;
    private int shardIndex;
    private byte[] nextName = {};
    private int remainingCount;

    public NameScan(MemoryStore memories, BitSet slots) {
        this.table = memories.getNamespaces();
        this.slots = slots;
    }

    public boolean isComplete() {
        return shardIndex == NamespaceTable.SHARD_COUNT;
    }

    /** Visits up to {@code maxCount} namespaces, as the partition's writer, and returns the names of those in the slots. */
    public List<byte[]> scanNames(int maxCount) {
        List<byte[]> names = new ArrayList<>();
        for (remainingCount = maxCount; remainingCount > 0 && !isComplete(); ) {
            table.getTree(shardIndex).visitNames(nextName, Long.MIN_VALUE, (namespace, name) -> {
                if (slots.get(Namespace.getSlot(namespace))) {
                    names.add(name);
                }
                nextName = Arrays.copyOf(name, name.length + 1);
                return --remainingCount > 0;
            });
            if (remainingCount > 0) {
                shardIndex++;
                nextName = new byte[0];
            }
        }
        return names;
    }

    /** Returns whether no later step can find {@code namespace}, which has {@code name}. */
    boolean hasPassed(long namespace, byte[] name) {
        int otherIndex = Namespace.getShardIndex(namespace);
        return otherIndex < shardIndex || (otherIndex == shardIndex && Arrays.compareUnsigned(name, nextName) < 0);
    }
}
