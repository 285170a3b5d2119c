package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import java.util.ArrayList;
import java.util.List;

/** Loads what a get reads, or what a list or a search reads before its own prefetching can start. */
public final class RecallPrefetch extends StagedPrefetch {
    private final RecallRequest request;
    private final long idHash;

    private RecallPrefetch(MemoryStore memories, long nameHash, RecallRequest request) {
        super(memories, nameHash);
        this.request = request;
        idHash = request instanceof RecallRequest.Get get ? memories.hashId(get.id()) : 0;
    }

    /** Holds several read locks at once, so it never waits for one: it skips the requests whose shard the writer needs. */
    public static void prefetchRecalls(MemoryStore memories, List<RecallRequest> requests, Prefetcher prefetcher) {
        NamespaceTable namespaces = memories.getNamespaces();
        List<StagedPrefetch> batch = new ArrayList<>(requests.size());
        long lockedShards = 0;
        try {
            for (int i = 0; i < requests.size(); i++) {
                RecallRequest request = requests.get(i);
                long nameHash = namespaces.hashName(request.namespace());
                long shardBit = 1L << NamespaceTable.getShardIndex(nameHash);
                if ((lockedShards & shardBit) != 0
                        || namespaces.getShardByHash(nameHash).tryLockRead()) {
                    lockedShards |= shardBit;
                    batch.add(new RecallPrefetch(memories, nameHash, request));
                }
            }
            if (!memories.isClosed()) {
                runStages(batch, prefetcher);
            }
        } finally {
            for (; lockedShards != 0; lockedShards &= lockedShards - 1) {
                namespaces.getShard(Long.numberOfTrailingZeros(lockedShards)).unlockRead();
            }
        }
    }

    @Override
    void queueLines(Stage stage, Prefetcher prefetcher) {
        if (request instanceof RecallRequest.Get) {
            queueGetLines(stage, prefetcher);
        } else if (stage == Stage.DIRECTORIES || stage == Stage.ID_SLOT) {
            queueScanLines(stage, prefetcher);
        }
    }

    private void queueGetLines(Stage stage, Prefetcher prefetcher) {
        long table = Namespace.getIdTable(namespace);
        switch (stage) {
            case DIRECTORIES -> HashIndex.prefetchDirectory(table, idHash, prefetcher);
            case ID_SLOT -> HashIndex.prefetchLookup(table, idHash, prefetcher);
            case RECORD -> {
                long record = HashIndex.findProbableItem(table, idHash);
                if (record != NULL) {
                    MemoryRecord.prefetchReplyFields(record, prefetcher);
                }
            }
            default -> {}
        }
    }

    private void queueScanLines(Stage stage, Prefetcher prefetcher) {
        if (request instanceof RecallRequest.Search && VectorIndex.isEnabled(namespace)) {
            if (stage == Stage.DIRECTORIES) {
                memories.getVectorIndex().prefetchDirectories(namespace, /* includesAxis= */ true, prefetcher);
            }
        } else if (stage == Stage.DIRECTORIES) {
            VersionIndex.prefetchLastDescriptors(namespace, prefetcher);
        } else {
            VersionIndex.prefetchLastPages(namespace, prefetcher);
        }
    }
}
