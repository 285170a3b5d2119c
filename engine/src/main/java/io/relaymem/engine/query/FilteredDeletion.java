package io.relaymem.engine.query;

import io.relaymem.api.filter.Filter;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Forgets the memories of a namespace that satisfy a filter, in bounded steps of its partition's writer. It first collects
 * them, without a lock, and then deletes them. Nothing else changes the namespace between two steps.
 */
public final class FilteredDeletion {
    // A step's budget is in bytes of commands. These are the sizes of commands that take as long to apply.
    private static final int TEST_COST_BYTES = 32;
    private static final int DELETION_COST_BYTES = 256;

    /** Parsing or hashing this many bytes of a record takes as long as applying one byte of a command. */
    private static final int RECORD_BYTES_PER_COST_BYTE = 8;

    private static final int PREFETCHED_RECORD_COUNT = 32;

    private final MemoryStore memories;
    private final long namespace;
    private final RecordFilter filter;
    private final int signature;
    private final int memoryCount;
    private final Prefetcher prefetcher = new Prefetcher();
    private final LongArrayList candidates = new LongArrayList();
    private final LongArrayList matches = new LongArrayList();
    private final @Nullable NarrowedRecords narrowed;
    private long position;
    private boolean isCollected;
    private int deletedCount;

    public FilteredDeletion(MemoryStore memories, long namespace, Filter filter) {
        this.memories = memories;
        this.namespace = namespace;
        this.filter = new RecordFilter(filter);
        this.signature = Tags.computeSignature(filter.allTags());
        this.memoryCount = memories.countMemories(namespace);
        this.position = VersionIndex.getLastPosition(namespace);
        this.narrowed = NarrowedRecords.findOrRequest(memories, namespace, List.of(), filter, memoryCount / 2);
        // The same entry may have expired some memories, which are still present at the previous index.
        if (memories.getNamespaces().isShardLocked(namespace)) {
            memories.getNamespaces().setIncomplete(namespace, true);
        }
    }

    public int getMatchCount() {
        return matches.size();
    }

    /** Works for about {@code budgetBytes}, and returns whether the deletion is complete. */
    public boolean runStep(int budgetBytes) {
        boolean isComplete = collectAndDelete(budgetBytes);
        if (isComplete && memories.getNamespaces().getShardOf(namespace).isIncomplete(namespace)) {
            memories.getNamespaces().setIncomplete(namespace, false);
        }
        return isComplete;
    }

    private boolean collectAndDelete(int budgetBytes) {
        long remainingBytes = budgetBytes;
        while (!isCollected) {
            if (remainingBytes <= 0) {
                return false;
            }
            remainingBytes -= collectMatches();
        }
        if (matches.size() == memoryCount) {
            memories.deleteNamespace(namespace);
            return true;
        }
        return matches.isEmpty() || deleteMatches(budgetBytes);
    }

    /** Tests the next few records, and returns the cost. */
    private long collectMatches() {
        candidates.clear();
        if (narrowed == null) {
            position =
                    VersionIndex.collectBackwards(namespace, position, signature, PREFETCHED_RECORD_COUNT, candidates);
            isCollected = position == VersionIndex.NO_POSITION;
        } else {
            isCollected = narrowed.moveBatch(PREFETCHED_RECORD_COUNT, candidates);
        }
        MemoryRecord.prefetchReplyFields(candidates, prefetcher);
        long expiryTimeMs = memories.getExpiryTimeMs(namespace);
        long costBytes = TEST_COST_BYTES;
        for (int i = 0; i < candidates.size(); i++) {
            long record = candidates.getLong(i);
            if (!Expiry.isRecordExpired(record, expiryTimeMs) && filter.matchesRecord(record)) {
                matches.add(record);
            }
            costBytes += TEST_COST_BYTES + MemoryRecord.getLogicalBytes(record) / RECORD_BYTES_PER_COST_BYTE;
        }
        return costBytes * filter.getCostFactor();
    }

    private boolean deleteMatches(int budgetBytes) {
        if (memories.getNamespaces().hasBlockedReader()) {
            return false;
        }
        for (long costBytes = 0; costBytes < budgetBytes && deletedCount < matches.size(); deletedCount++) {
            long record = matches.getLong(deletedCount);
            costBytes += DELETION_COST_BYTES + MemoryRecord.getLogicalBytes(record) / RECORD_BYTES_PER_COST_BYTE;
            memories.deleteRecord(namespace, record);
        }
        if (deletedCount < matches.size()) {
            memories.getNamespaces().setIncomplete(namespace, true);
            return false;
        }
        memories.finishChanges(namespace);
        return true;
    }
}
