package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;

/** Loads what applying one command will access. Of a batch, only the first operation is followed. */
final class WritePrefetch extends StagedPrefetch {

    private final EngineState state;
    private final long requestKeyHash;
    private final long idHash;

    /** 0 for a forget. */
    private final int insertedBodyLength;

    private final boolean insertsVector;
    private long record;

    WritePrefetch(EngineState state, Command command) {
        super(state.getMemories(), state.getMemories().getNamespaces().hashName(command.namespace()));
        Mutation mutation = command.mutations().getFirst();
        this.state = state;
        requestKeyHash = state.getRequestIds().hashKey(command.requestKey());
        idHash = memories.hashId(MemoryBody.decodeId(mutation.body()));
        insertedBodyLength =
                mutation.kind() == Mutation.Kind.FORGET ? 0 : mutation.body().capacity();
        insertsVector = MemoryBody.hasVector(mutation.body());
    }

    @Override
    void queueLines(Stage stage, Prefetcher prefetcher) {
        switch (stage) {
            case NAMESPACE_SLOT -> queueAllocation(prefetcher);
            case NAMESPACE -> HashIndex.prefetchChange(state.getRequestIds().getTable(), requestKeyHash, prefetcher);
            case DIRECTORIES -> queueDirectories(prefetcher);
            case ID_SLOT -> queueIdSlot(prefetcher);
            case RECORD -> queueRecord(prefetcher);
            case INDEX_ENTRIES -> queueIndexEntries(prefetcher);
        }
    }

    private void queueAllocation(Prefetcher prefetcher) {
        HashIndex.prefetchDirectory(state.getRequestIds().getTable(), requestKeyHash, prefetcher);
        if (insertedBodyLength > 0) {
            MemoryRecord.prefetchCreation(state.getRecordAllocator(), insertedBodyLength, prefetcher);
        }
    }

    private void queueDirectories(Prefetcher prefetcher) {
        HashIndex.prefetchDirectory(Namespace.getIdTable(namespace), idHash, prefetcher);
        VersionIndex.prefetchDirectory(namespace, prefetcher);
        memories.getVectorIndex().prefetchDirectories(namespace, insertsVector, prefetcher);
    }

    private void queueIdSlot(Prefetcher prefetcher) {
        HashIndex.prefetchChange(Namespace.getIdTable(namespace), idHash, prefetcher);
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
