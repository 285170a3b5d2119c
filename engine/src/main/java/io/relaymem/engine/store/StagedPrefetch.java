package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import java.util.List;

/**
 * Follows the pointers that one request will follow, one level in each stage, and changes nothing. A request has a chain
 * of up to six dependent cache misses; running each stage for a batch of requests overlaps their chains. A stage reads
 * only what earlier stages queued.
 */
abstract sealed class StagedPrefetch permits WritePrefetch, RecallPrefetch {
    /** The stages, in order. They are named after what they queue on the path to a record with a given id. */
    enum Stage {
        NAMESPACE_SLOT,
        NAMESPACE,
        DIRECTORIES,
        ID_SLOT,
        RECORD,
        INDEX_ENTRIES
    }

    private static final Stage[] STAGES = Stage.values();

    final MemoryStore memories;

    /** Probably the request's namespace, or null. If it is null, the stages after {@link Stage#NAMESPACE} do not run. */
    long namespace;

    private final long nameHash;

    StagedPrefetch(MemoryStore memories, long nameHash) {
        this.memories = memories;
        this.nameHash = nameHash;
    }

    /** The requests' namespaces must not change during the call. */
    static void runStages(List<StagedPrefetch> batch, Prefetcher prefetcher) {
        for (Stage stage : STAGES) {
            for (int i = 0; i < batch.size(); i++) {
                batch.get(i).runStage(stage, prefetcher);
            }
            prefetcher.loadLines();
        }
    }

    /** Queues what the request reads in addition to its namespace. */
    abstract void queueLines(Stage stage, Prefetcher prefetcher);

    private void runStage(Stage stage, Prefetcher prefetcher) {
        if (stage == Stage.NAMESPACE_SLOT) {
            HashIndex.prefetchLookup(memories.getNamespaces().getTableByHash(nameHash), nameHash, prefetcher);
        } else if (stage == Stage.NAMESPACE) {
            namespace = HashIndex.findProbableItem(memories.getNamespaces().getTableByHash(nameHash), nameHash);
            if (namespace != NULL) {
                Namespace.prefetchFields(namespace, prefetcher);
            }
        } else if (namespace == NULL) {
            return;
        }
        queueLines(stage, prefetcher);
    }
}
