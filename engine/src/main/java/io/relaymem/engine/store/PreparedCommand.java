package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;

/**
 * A decoded command, with the hashes that its prefetch and its application share. The stages of the {@link WritePrefetch} follow
 * the pointers that applying it will follow, and change nothing. A stage reads only what earlier stages queued. Of a batch,
 * only the first operation is followed.
 */
public final class PreparedCommand {
    private static final byte[] NO_ID = {};

    private final Command command;
    private final MemoryStore memories;
    private final IndexedLog results;
    private final long nameHash;
    private final byte[] firstId;
    private final long idHash;

    /** 0 for a forget. */
    private final int insertedBodyLength;

    private final boolean insertsVector;

    /** The expiry time that a TTL gives the inserted record, or {@link MemoryRecord#NO_EXPIRY}. */
    private final long expiresAtMs;

    // The probable namespace and record during the prefetch.
    private long namespace;
    private long record;

    public PreparedCommand(EngineState state, MemoryStore memories, Command command, long timestampMs) {
        this.command = command;
        this.memories = memories;
        results = state.getRequestIds().getSlotPartition(command).getResults();
        nameHash = memories.getNamespaces().hashName(command.namespace());
        Mutation mutation = command.mutations().isEmpty() || command.isForgetAll()
                ? null
                : command.mutations().getFirst();
        firstId = mutation == null ? NO_ID : MemoryBody.decodeId(mutation.body());
        idHash = memories.hashId(firstId);
        insertedBodyLength = mutation == null || mutation.kind() == Mutation.Kind.FORGET
                ? 0
                : mutation.body().capacity();
        expiresAtMs = mutation != null && mutation.hasTtl() ? timestampMs + mutation.ttlMs() : MemoryRecord.NO_EXPIRY;
        insertsVector = mutation != null && MemoryBody.hasVector(mutation.body());
    }

    public Command getCommand() {
        return command;
    }

    /** Returns the namespace, even if it has expired, or null. */
    public long findNamespace() {
        return memories.getNamespaces().findNamespace(command.namespace(), nameHash);
    }

    /** Returns the id of the first operation, which is no forget-all. */
    public byte[] getFirstId() {
        return firstId;
    }

    /** Returns the {@link MemoryStore#hashId} of {@link #getFirstId}. */
    public long getFirstIdHash() {
        return idHash;
    }

    boolean hasNamespace() {
        return namespace != NULL;
    }

    void queueNamespaceSlot(Prefetcher prefetcher) {
        HashIndex.prefetchSlots(memories.getNamespaces().getTableByHash(nameHash), nameHash, prefetcher);
        results.prefetchDirectory(command.getSlottedKeyPrefix(), prefetcher);
        if (insertedBodyLength > 0) {
            MemoryRecord.prefetchCreation(memories.getRecordAllocator(), insertedBodyLength, prefetcher);
        } else {
            memories.getDeletions().prefetchTail(prefetcher);
        }
    }

    void queueNamespace(Prefetcher prefetcher) {
        results.prefetchAddition(command.getSlottedKeyPrefix(), prefetcher);
        namespace = HashIndex.findProbableItem(memories.getNamespaces().getTableByHash(nameHash), nameHash);
        if (namespace != NULL) {
            Namespace.prefetchFields(namespace, prefetcher);
        }
    }

    void queueDirectories(Prefetcher prefetcher) {
        HashIndex.prefetchDirectory(Namespace.getIdTable(namespace), idHash, prefetcher);
        if (insertedBodyLength > 0) {
            VersionIndex.prefetchLastPage(namespace, prefetcher);
        }
        if (Namespace.getExpiryHeader(namespace) != NULL) {
            ExpiryHeader.prefetchFields(Namespace.getExpiryHeader(namespace), prefetcher);
        }
        memories.getVectorIndex().prefetchDirectories(namespace, insertsVector, prefetcher);
    }

    void queueIdSlot(Prefetcher prefetcher) {
        HashIndex.prefetchSlots(Namespace.getIdTable(namespace), idHash, prefetcher);
        if (insertedBodyLength > 0) {
            VersionIndex.prefetchAppend(namespace, prefetcher);
        }
        if (Namespace.getExpiryHeader(namespace) != NULL) {
            ExpiryGroup.prefetchFields(ExpiryHeader.getGroup(Namespace.getExpiryHeader(namespace)), prefetcher);
        }
    }

    void queueRecord(Prefetcher prefetcher) {
        record = HashIndex.findProbableItem(Namespace.getIdTable(namespace), idHash);
        if (record != NULL) {
            MemoryRecord.prefetchRemoval(record, prefetcher);
            VersionIndex.prefetchDirectory(namespace, prefetcher);
        } else if (insertsVector) {
            memories.getVectorIndex().prefetchInsertion(namespace, prefetcher);
        }
    }

    void queueIndexEntries(Prefetcher prefetcher) {
        if (record != NULL) {
            MemoryRecord.prefetchEnd(record, prefetcher);
            VersionIndex.prefetchVersion(namespace, MemoryRecord.getVersion(record), prefetcher);
            memories.getVectorIndex().prefetchRemoval(namespace, record, insertsVector, prefetcher);
        }
    }

    /** Queues the nodes at {@code depth} of the expiry trees that the write changes. Returns whether one has children. */
    boolean queueExpiryNodes(int depth, Prefetcher prefetcher) {
        long header = Namespace.getExpiryHeader(namespace);
        boolean removesExpiry = header != NULL && record != NULL && MemoryRecord.hasExpiry(record);
        if (header == NULL || (expiresAtMs == MemoryRecord.NO_EXPIRY && !removesExpiry)) {
            return false;
        }
        // All paths start at the root, and the record's end is not loaded yet.
        if (depth == 0) {
            return queueExpiryPaths(header, expiresAtMs, depth, prefetcher);
        }
        boolean hasChildren =
                expiresAtMs != MemoryRecord.NO_EXPIRY && queueExpiryPaths(header, expiresAtMs, depth, prefetcher);
        if (removesExpiry) {
            hasChildren |= queueExpiryPaths(header, MemoryRecord.getExpiresAtMs(record), depth, prefetcher);
        }
        return hasChildren;
    }

    private boolean queueExpiryPaths(long header, long timeMs, int depth, Prefetcher prefetcher) {
        boolean hasChildren = ExpiryTree.prefetchPath(ExpiryHeader.getTree(header), timeMs, record, depth, prefetcher);
        if (!ExpiryAccounting.isDedicated(header)) {
            long sharedTree = ExpiryGroup.getTree(ExpiryHeader.getGroup(header));
            hasChildren |= ExpiryTree.prefetchPath(sharedTree, timeMs, namespace, depth, prefetcher);
        }
        return hasChildren;
    }
}
