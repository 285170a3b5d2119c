package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import java.util.List;

/**
 * Loads what a batch of recalls will read first, and changes nothing. A recall starts with up to five dependent cache
 * misses; following one pointer of every recall at a time overlaps their chains. One thread reuses an instance.
 */
public final class RecallPrefetch {
    /** The searches among this many recalls do not evict the loaded lines from the L2 cache. */
    public static final int CAPACITY = 16;

    private final Prefetcher prefetcher = new Prefetcher();
    private final int[] requestIndexes = new int[CAPACITY];
    private final long[] nameHashes = new long[CAPACITY];
    private final long[] idHashes = new long[CAPACITY];
    private final long[] namespaces = new long[CAPACITY];

    /** Follows the first {@link #CAPACITY} requests, except those whose shard the writer holds or awaits. */
    public void prefetchRecalls(MemoryStore memories, List<RecallRequest> requests) {
        NamespaceTable table = memories.getNamespaces();
        long lockedShards = 0;
        int count = 0;
        try {
            for (int index = 0; index < Math.min(requests.size(), CAPACITY); index++) {
                long nameHash = table.hashName(requests.get(index).namespace());
                long shardBit = 1L << NamespaceTable.getShardIndex(nameHash);
                // Waiting for a second lock could deadlock with a writer that holds several.
                if ((lockedShards & shardBit) != 0
                        || table.getShardByHash(nameHash).tryLockRead()) {
                    lockedShards |= shardBit;
                    requestIndexes[count] = index;
                    nameHashes[count++] = nameHash;
                }
            }
            if (!memories.isClosed()) {
                loadNamespaces(table, count);
                loadDirectories(memories, requests, count);
                loadIndexEntries(requests, count);
                loadRecords(requests, count);
            }
        } finally {
            for (; lockedShards != 0; lockedShards &= lockedShards - 1) {
                table.getShard(Long.numberOfTrailingZeros(lockedShards)).unlockRead();
            }
        }
    }

    /** A hash collision can select another namespace, but only one of the same shard. */
    private void loadNamespaces(NamespaceTable table, int count) {
        for (int i = 0; i < count; i++) {
            HashIndex.prefetchProbes(table.getTableByHash(nameHashes[i]), nameHashes[i], prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            namespaces[i] = HashIndex.findProbableItem(table.getTableByHash(nameHashes[i]), nameHashes[i]);
            if (namespaces[i] != NULL) {
                Namespace.prefetchFields(namespaces[i], prefetcher);
            }
        }
        prefetcher.loadLines();
    }

    private void loadDirectories(MemoryStore memories, List<RecallRequest> requests, int count) {
        for (int i = 0; i < count; i++) {
            RecallRequest request = requests.get(requestIndexes[i]);
            if (namespaces[i] == NULL) {
                continue;
            }
            if (request instanceof RecallRequest.Get get) {
                idHashes[i] = memories.hashId(get.id());
                HashIndex.prefetchDirectory(Namespace.getIdTable(namespaces[i]), idHashes[i], prefetcher);
            } else if (usesVectorIndex(request, namespaces[i])) {
                memories.getVectorIndex().prefetchDirectories(namespaces[i], /* includesAxis= */ true, prefetcher);
            } else {
                VersionIndex.prefetchLastDescriptors(namespaces[i], prefetcher);
            }
        }
        prefetcher.loadLines();
    }

    private void loadIndexEntries(List<RecallRequest> requests, int count) {
        for (int i = 0; i < count; i++) {
            RecallRequest request = requests.get(requestIndexes[i]);
            if (namespaces[i] == NULL) {
                continue;
            }
            if (request instanceof RecallRequest.Get) {
                HashIndex.prefetchProbes(Namespace.getIdTable(namespaces[i]), idHashes[i], prefetcher);
            } else if (!usesVectorIndex(request, namespaces[i])) {
                VersionIndex.prefetchBackwards(namespaces[i], VersionIndex.getLastPosition(namespaces[i]), prefetcher);
            }
        }
        prefetcher.loadLines();
    }

    private void loadRecords(List<RecallRequest> requests, int count) {
        for (int i = 0; i < count; i++) {
            if (namespaces[i] != NULL && requests.get(requestIndexes[i]) instanceof RecallRequest.Get) {
                long record = HashIndex.findProbableItem(Namespace.getIdTable(namespaces[i]), idHashes[i]);
                if (record != NULL) {
                    MemoryRecord.prefetchStart(record, prefetcher);
                }
            }
        }
        prefetcher.loadLines();
    }

    private static boolean usesVectorIndex(RecallRequest request, long namespace) {
        return request instanceof RecallRequest.Search && VectorIndex.isEnabled(namespace);
    }
}
