package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import java.util.List;

/**
 * Follows the pointers that applying one command will follow, one level in each stage, and changes nothing. A stage
 * reads only what earlier stages queued. Of a batch, only the first operation is followed.
 */
public final class WritePrefetch {
    /** The lines of one stage of this many commands fit the {@link Prefetcher}, and those of all stages the L2 cache. */
    public static final int MAX_COMMAND_COUNT = 16;

    private static final Stage[] STAGES = Stage.values();
    private static final ThreadLocal<Prefetcher> PREFETCHER = ThreadLocal.withInitial(Prefetcher::new);

    /** The stages, in order. They are named after what they queue on the path to the stored record. */
    private enum Stage {
        NAMESPACE_SLOT,
        NAMESPACE,
        DIRECTORIES,
        ID_SLOT,
        RECORD,
        INDEX_ENTRIES
    }

    private final MemoryStore memories;
    private final IndexedLog results;
    private final long requestKeyHash;
    private final long nameHash;
    private final long idHash;

    /** 0 for a forget. */
    private final int insertedBodyLength;

    private final boolean insertsVector;
    private long namespace;
    private long record;

    public WritePrefetch(EngineState state, Command command) {
        Mutation mutation = command.mutations().getFirst();

        memories = state.getStores().get(EngineState.getPartition(command.getSlot()));
        results = state.getRequestIds().getSlotPartition(command).getResults();
        requestKeyHash = results.hashKey(command.slottedKey());
        nameHash = memories.getNamespaces().hashName(command.namespace());
        idHash = memories.hashId(MemoryBody.decodeId(mutation.body()));
        insertedBodyLength =
                mutation.kind() == Mutation.Kind.FORGET ? 0 : mutation.body().capacity();
        insertsVector = MemoryBody.hasVector(mutation.body());
    }

    /** A write has a chain of about six dependent cache misses. Running each stage for all commands overlaps the chains. */
    public static void runStages(List<WritePrefetch> prefetches) {
        Prefetcher prefetcher = PREFETCHER.get();
        for (Stage stage : STAGES) {
            for (int i = 0; i < prefetches.size(); i++) {
                prefetches.get(i).runStage(stage, prefetcher);
            }
            prefetcher.loadLines();
        }
    }

    private void runStage(Stage stage, Prefetcher prefetcher) {
        if (namespace == NULL && stage.compareTo(Stage.NAMESPACE) > 0) {
            return;
        }
        switch (stage) {
            case NAMESPACE_SLOT -> queueNamespaceSlot(prefetcher);
            case NAMESPACE -> queueNamespace(prefetcher);
            case DIRECTORIES -> queueDirectories(prefetcher);
            case ID_SLOT -> queueIdSlot(prefetcher);
            case RECORD -> queueRecord(prefetcher);
            case INDEX_ENTRIES -> queueIndexEntries(prefetcher);
        }
    }

    private void queueNamespaceSlot(Prefetcher prefetcher) {
        HashIndex.prefetchSlots(memories.getNamespaces().getTableByHash(nameHash), nameHash, prefetcher);
        HashIndex.prefetchDirectory(results.getTable(), requestKeyHash, prefetcher);
        if (insertedBodyLength > 0) {
            MemoryRecord.prefetchCreation(memories.getRecordAllocator(), insertedBodyLength, prefetcher);
        }
    }

    private void queueNamespace(Prefetcher prefetcher) {
        HashIndex.prefetchSlots(results.getTable(), requestKeyHash, prefetcher);
        namespace = HashIndex.findProbableItem(memories.getNamespaces().getTableByHash(nameHash), nameHash);
        if (namespace != NULL) {
            Namespace.prefetchFields(namespace, prefetcher);
        }
    }

    private void queueDirectories(Prefetcher prefetcher) {
        HashIndex.prefetchDirectory(Namespace.getIdTable(namespace), idHash, prefetcher);
        VersionIndex.prefetchDirectory(namespace, prefetcher);
        memories.getVectorIndex().prefetchDirectories(namespace, insertsVector, prefetcher);
    }

    private void queueIdSlot(Prefetcher prefetcher) {
        HashIndex.prefetchSlots(Namespace.getIdTable(namespace), idHash, prefetcher);
        if (insertedBodyLength > 0) {
            VersionIndex.prefetchAppend(namespace, prefetcher);
        }
    }

    private void queueRecord(Prefetcher prefetcher) {
        record = HashIndex.findProbableItem(Namespace.getIdTable(namespace), idHash);
        if (record != NULL) {
            MemoryRecord.prefetchRemoval(record, prefetcher);
        } else if (insertsVector) {
            memories.getVectorIndex().prefetchInsertion(namespace, prefetcher);
        }
    }

    private void queueIndexEntries(Prefetcher prefetcher) {
        if (record != NULL) {
            MemoryRecord.prefetchEnd(record, prefetcher);
            VersionIndex.prefetchVersion(namespace, MemoryRecord.getVersion(record), prefetcher);
            memories.getVectorIndex().prefetchRemoval(namespace, record, insertsVector, prefetcher);
        }
    }
}
