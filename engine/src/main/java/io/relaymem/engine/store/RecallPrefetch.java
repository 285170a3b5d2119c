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
    private final MemoryStore[] stores = new MemoryStore[CAPACITY];
    private final int[] requestIndexes = new int[CAPACITY];
    private final long[] nameHashes = new long[CAPACITY];
    private final long[] idHashes = new long[CAPACITY];
    private final long[] namespaces = new long[CAPACITY];

    /** Follows the first {@link #CAPACITY} requests, except those whose shard the writer holds or awaits. */
    public void prefetchRecalls(EngineState state, List<RecallRequest> requests) {
        int count = 0;
        try {
            for (int index = 0; index < Math.min(requests.size(), CAPACITY); index++) {
                MemoryStore memories = state.findStore(requests.get(index).namespace());
                long nameHash =
                        memories.getNamespaces().hashName(requests.get(index).namespace());
                // Waiting for a second lock could deadlock with a writer that holds several.
                if (memories.getNamespaces().getShardByHash(nameHash).tryLockRead()) {
                    stores[count] = memories;
                    requestIndexes[count] = index;
                    nameHashes[count++] = nameHash;
                    if (memories.isClosed()) {
                        return;
                    }
                }
            }
            loadNamespaces(count);
            loadDirectories(requests, count);
            loadIndexEntries(requests, count);
            loadRecords(requests, count);
        } finally {
            for (int i = 0; i < count; i++) {
                stores[i].getNamespaces().getShardByHash(nameHashes[i]).unlockRead();
            }
        }
    }

    /** A hash collision can select another namespace, but only one of the same shard. */
    private void loadNamespaces(int count) {
        for (int i = 0; i < count; i++) {
            HashIndex.prefetchProbes(
                    stores[i].getNamespaces().getTableByHash(nameHashes[i]), nameHashes[i], prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            namespaces[i] =
                    HashIndex.findProbableItem(stores[i].getNamespaces().getTableByHash(nameHashes[i]), nameHashes[i]);
            if (namespaces[i] != NULL) {
                Namespace.prefetchFields(namespaces[i], prefetcher);
            }
        }
        prefetcher.loadLines();
    }

    private void loadDirectories(List<RecallRequest> requests, int count) {
        for (int i = 0; i < count; i++) {
            RecallRequest request = requests.get(requestIndexes[i]);
            if (namespaces[i] == NULL) {
                continue;
            }
            if (request instanceof RecallRequest.Get get) {
                idHashes[i] = stores[i].hashId(get.id());
                HashIndex.prefetchDirectory(Namespace.getIdTable(namespaces[i]), idHashes[i], prefetcher);
            } else if (usesVectorIndex(request, namespaces[i])) {
                stores[i].getVectorIndex().prefetchDirectories(namespaces[i], /* includesAxis= */ true, prefetcher);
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
