package io.relaymem.engine.keyword;

import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of the keyword indexes of the namespaces that this node has searched by text. They change no result, and no
 * file holds them. See journal/keyword-recall.md.
 */
public final class KeywordIndexes implements AutoCloseable {
    /** An index takes about 500 bytes of heap. */
    private static final int MAX_INDEX_COUNT = 1 << 16;

    private final Map<Long, KeywordIndex> indexesByNamespace = new ConcurrentHashMap<>();
    private final AtomicLong byteCount = new AtomicLong();
    private final LongSupplier maxBytes;

    /** The hand of the CLOCK algorithm. */
    private Iterator<Map.Entry<Long, KeywordIndex>> evictionCursor = Collections.emptyIterator();

    /** Saves the writer a lookup until the first index exists. */
    private volatile boolean isUsed;

    public KeywordIndexes(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns the native memory of the indexes. Any thread may call this. */
    public long getByteCount() {
        return byteCount.get();
    }

    /** Returns whether some index has a running {@link KeywordBuild}. */
    public boolean isIndexing() {
        return indexesByNamespace.values().stream().anyMatch(KeywordIndex::isBuilding);
    }

    /** Like the next two methods, this is for the writer. */
    public void removeRecord(long namespace, long record) {
        KeywordIndex index = findIndex(namespace);
        if (index != null) {
            index.removeRecord(record);
        }
    }

    public void relocateRecord(long namespace, long previousAddress, long record) {
        KeywordIndex index = findIndex(namespace);
        if (index != null) {
            index.relocateRecord(previousAddress, record);
        }
    }

    public void removeNamespace(long namespace) {
        KeywordIndex index = findIndex(namespace);
        if (index != null) {
            removeIndex(namespace, index);
        }
    }

    @Override
    public void close() {
        indexesByNamespace.forEach(this::removeIndex);
    }

    @Nullable
    KeywordIndex findIndex(long namespace) {
        return isUsed ? indexesByNamespace.get(namespace) : null;
    }

    /** Requires the shard's lock. */
    KeywordIndex findOrCreateIndex(long namespace) {
        isUsed = true;
        return indexesByNamespace.computeIfAbsent(namespace, _ -> new KeywordIndex(byteCount));
    }

    /** Returns the size that one index may reach, if necessary in place of all others. */
    long getMaxBytes() {
        return maxBytes.getAsLong();
    }

    /** Removes the least recently used indexes other than {@code retainedIndex} while a limit is exceeded. */
    void evictIndexes(KeywordIndex retainedIndex) {
        if (!isOverLimit()) {
            return;
        }
        synchronized (this) {
            for (int remaining = 3 * indexesByNamespace.size(); remaining > 0 && isOverLimit(); remaining--) {
                if (!evictionCursor.hasNext()) {
                    evictionCursor = indexesByNamespace.entrySet().iterator();
                    continue;
                }
                Map.Entry<Long, KeywordIndex> entry = evictionCursor.next();
                if (!entry.getValue().equals(retainedIndex) && !entry.getValue().clearRecentUse()) {
                    removeIndex(entry.getKey(), entry.getValue());
                }
            }
        }
    }

    private boolean isOverLimit() {
        return byteCount.get() > maxBytes.getAsLong() || indexesByNamespace.size() > MAX_INDEX_COUNT;
    }

    /** It is closed first, because the writer no longer updates an index that the map lacks. */
    private void removeIndex(long namespace, KeywordIndex index) {
        index.close();
        indexesByNamespace.remove(namespace, index);
    }
}
