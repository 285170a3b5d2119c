package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An upcoming change of one memory. The stages of the {@link WritePrefetch} follow the pointers that the change will follow, and
 * change nothing. A stage reads only what earlier stages queued.
 */
public sealed class MemoryChange permits PreparedCommand {
    private final MemoryStore memories;
    private final byte[] namespaceName;
    private final long nameHash;
    private final byte[] id;
    private final long idHash;

    /** 0 for a deletion. */
    private final int insertedBodyLength;

    private final boolean insertsVector;

    /** The expiry time of the inserted record if it is known, or {@link MemoryRecord#NO_EXPIRY}. */
    private final long expiresAtMs;

    // The probable namespace and record during the prefetch.
    private long namespace;
    private long record;

    /** The last queued node on the path to the name in its {@link NamespaceTree}. */
    private long treeNode;

    /** {@code insertedBody} is a {@link MemoryBody}, or null for a deletion. */
    public MemoryChange(
            MemoryStore memories,
            byte[] namespaceName,
            byte[] id,
            @Nullable UnsafeBuffer insertedBody,
            long expiresAtMs) {
        this.memories = memories;
        this.namespaceName = namespaceName;
        this.nameHash = memories.getNamespaces().hashName(namespaceName);
        this.id = id;
        this.idHash = memories.hashId(id);
        this.insertedBodyLength = insertedBody == null ? 0 : insertedBody.capacity();
        this.insertsVector = insertedBody != null && MemoryBody.hasVector(insertedBody);
        this.expiresAtMs = expiresAtMs;
    }

    /** Returns the namespace, even if it has expired, or null. */
    public long findNamespace() {
        return memories.getNamespaces().findNamespace(namespaceName, nameHash);
    }

    public byte[] getId() {
        return id;
    }

    /** Returns the {@link MemoryStore#hashId} of {@link #getId}. */
    public long getIdHash() {
        return idHash;
    }

    MemoryStore getStore() {
        return memories;
    }

    /** A namespace that is being loaded can be empty. */
    boolean hasNamespace() {
        return namespace != NULL && Namespace.getMemoryCount(namespace) > 0;
    }

    void queueNamespaceSlot(Prefetcher prefetcher) {
        HashIndex.prefetchSlots(memories.getNamespaces().getTableByHash(nameHash), nameHash, prefetcher);
        memories.getNamespaces().getShardByHash(nameHash).prefetchState();
        if (insertedBodyLength > 0) {
            MemoryRecord.prefetchCreation(memories.getRecordAllocator(), insertedBodyLength, prefetcher);
        } else {
            memories.getDeletions().prefetchTail(prefetcher);
        }
    }

    void queueNamespace(Prefetcher prefetcher) {
        namespace = HashIndex.findProbableItem(memories.getNamespaces().getTableByHash(nameHash), nameHash);
        if (namespace != NULL) {
            Namespace.prefetchFields(namespace, prefetcher);
        }
    }

    void queueDirectories(Prefetcher prefetcher) {
        HashIndex.prefetchDirectory(Namespace.getIdTable(namespace), idHash, prefetcher);
        memories.getSlotTotals().prefetchSlot(namespace);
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

    /** Returns whether the change probably creates or drops its namespace, or moves the time at which that expires. */
    boolean beginNamespaceTreePath() {
        boolean changesTree = namespace == NULL ? insertedBodyLength > 0 : changesNamespaceExpiry();
        treeNode =
                changesTree ? memories.getNamespaces().getTreeByHash(nameHash).getRoot() : NULL;
        return treeNode != NULL;
    }

    /** Returns whether the path continues. */
    boolean queueNamespaceTreeLevel(Prefetcher prefetcher) {
        treeNode = NamespaceTree.prefetchChild(treeNode, namespaceName, prefetcher);
        return treeNode != NULL;
    }

    private boolean changesNamespaceExpiry() {
        long namespaceExpiryMs = Expiry.getNamespaceExpiryMs(namespace);
        if (namespaceExpiryMs == MemoryRecord.NO_EXPIRY) {
            return record != NULL && insertedBodyLength == 0 && Namespace.getMemoryCount(namespace) == 1;
        }
        return (insertedBodyLength > 0 && expiresAtMs > namespaceExpiryMs)
                || (record != NULL && MemoryRecord.getExpiresAtMs(record) == namespaceExpiryMs);
    }

    private boolean queueExpiryPaths(long header, long timeMs, int depth, Prefetcher prefetcher) {
        int rank = record == NULL ? 0 : MemoryRecord.getRank(record);
        boolean hasChildren =
                ExpiryTree.prefetchPath(ExpiryHeader.getTree(header), timeMs, rank, record, depth, prefetcher);
        if (!ExpiryAccounting.isDedicated(header)) {
            long sharedTree = ExpiryGroup.getTree(ExpiryHeader.getGroup(header));
            hasChildren |= ExpiryTree.prefetchPath(
                    sharedTree, timeMs, Namespace.getRank(namespace), namespace, depth, prefetcher);
        }
        return hasChildren;
    }
}
