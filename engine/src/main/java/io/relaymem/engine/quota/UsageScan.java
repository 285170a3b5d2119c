package io.relaymem.engine.quota;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceShard;
import io.relaymem.engine.store.NamespaceTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads the sizes of namespaces, on any thread. Each is read at its own index, and writes continue between the steps. */
public final class UsageScan {
    private static final int MAX_NAMES_PER_STEP = 64;

    private UsageScan() {}

    /** Passes each namespace of {@code memories} with {@code prefix} to {@code visitor}, which runs without a lock. */
    public static void visitNamespaces(MemoryStore memories, byte[] prefix, Consumer<NamespaceUsage> visitor) {
        for (int shardIndex = 0; shardIndex < NamespaceTable.SHARD_COUNT; shardIndex++) {
            for (byte[] nextName = prefix; nextName != null; ) {
                List<NamespaceUsage> usages = readStep(memories, shardIndex, prefix, nextName);
                usages.stream().filter(usage -> usage.memoryCount() > 0).forEach(visitor);
                byte[] lastName = usages.size() < MAX_NAMES_PER_STEP
                        ? null
                        : usages.getLast().name();
                nextName = lastName == null ? null : Arrays.copyOf(lastName, lastName.length + 1);
            }
        }
    }

    /** Returns zeros if the namespace has no memory. */
    public static NamespaceUsage readNamespace(MemoryStore memories, byte[] name) {
        long nameHash = memories.getNamespaces().hashName(name);
        return readLocked(
                memories,
                memories.getNamespaces().getShardByHash(nameHash),
                () -> measureNamespace(memories, memories.findUnexpiredNamespace(name, nameHash), name));
    }

    private static List<NamespaceUsage> readStep(
            MemoryStore memories, int shardIndex, byte[] prefix, byte[] firstName) {
        return readLocked(memories, memories.getNamespaces().getShard(shardIndex), () -> {
            List<NamespaceUsage> usages = new ArrayList<>();
            long commonTimeMs = memories.getExpirer().getSlotTimes().getCommonTimeMs();
            memories.getNamespaces()
                    .getTree(shardIndex)
                    .visitNames(
                            firstName,
                            commonTimeMs,
                            (namespace, name) -> Arrays.equals(
                                            name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length)
                                    && usages.add(measureNamespace(memories, namespace, name))
                                    && usages.size() < MAX_NAMES_PER_STEP);
            return usages;
        });
    }

    private static NamespaceUsage measureNamespace(MemoryStore memories, long namespace, byte[] name) {
        return namespace == NULL
                ? new NamespaceUsage(name, 0, 0)
                : new NamespaceUsage(name, memories.countBytes(namespace), memories.countMemories(namespace));
    }

    private static <T> T readLocked(MemoryStore memories, NamespaceShard shard, Supplier<T> reader) {
        shard.lockRead();
        try {
            if (memories.isClosed()) {
                throw new RequestException(ErrorCode.RECOVERING, "this node is loading a snapshot; use another node");
            }
            return reader.get();
        } finally {
            shard.unlockRead();
        }
    }
}
