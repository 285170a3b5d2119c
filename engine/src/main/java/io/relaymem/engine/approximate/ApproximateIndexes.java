package io.relaymem.engine.approximate;

import io.relaymem.engine.store.MemoryStore;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of the large namespaces that this node has recently searched with {@code "exact": false}. No file holds them, and
 * no write changes them. See journal/approximate-search.md.
 */
public final class ApproximateIndexes implements AutoCloseable {
    private static final long EVICTION_INTERVAL_HOURS = 12;

    private final Map<Long, ApproximateIndex> indexesByNamespace = new ConcurrentHashMap<>();
    private final Set<ApproximateIndex> usedIndexes = ConcurrentHashMap.newKeySet();
    private final AtomicLong byteCount = new AtomicLong();
    private @Nullable Future<?> evictionTimer;

    /** Returns the native memory of the indexes. Any thread may call this. */
    public long getByteCount() {
        return byteCount.get();
    }

    /** Returns whether some index is being built or extended. */
    public boolean isIndexing() {
        return indexesByNamespace.values().stream().anyMatch(ApproximateIndex::isScheduled);
    }

    /** The writer calls this when it drops {@code namespace}. */
    public void removeNamespace(long namespace) {
        ApproximateIndex index = indexesByNamespace.isEmpty() ? null : indexesByNamespace.get(namespace);
        if (index != null) {
            removeIndex(namespace, index);
        }
    }

    /** Removes the indexes that no search has used since the previous call. */
    public void evictUnusedIndexes() {
        indexesByNamespace.forEach((namespace, index) -> {
            if (!usedIndexes.remove(index)) {
                removeIndex(namespace, index);
            }
        });
    }

    @Override
    public synchronized void close() {
        if (evictionTimer != null) {
            evictionTimer.cancel(false);
        }
        indexesByNamespace.forEach(this::removeIndex);
    }

    /** Requires the shard's lock. */
    ApproximateIndex findOrCreateIndex(MemoryStore memories, long namespace) {
        ApproximateIndex index = indexesByNamespace.computeIfAbsent(
                namespace, _ -> new ApproximateIndex(memories, namespace, byteCount));
        if (!usedIndexes.contains(index)) {
            usedIndexes.add(index);
            startEvictionTimer();
        }
        return index;
    }

    private synchronized void startEvictionTimer() {
        if (evictionTimer == null) {
            evictionTimer = ForkJoinPool.commonPool()
                    .scheduleWithFixedDelay(
                            this::evictUnusedIndexes, EVICTION_INTERVAL_HOURS, EVICTION_INTERVAL_HOURS, TimeUnit.HOURS);
        }
    }

    /** It is closed first, because the writer no longer cancels an index that the map lacks. */
    private void removeIndex(long namespace, ApproximateIndex index) {
        index.close();
        indexesByNamespace.remove(namespace, index);
        usedIndexes.remove(index);
    }
}
