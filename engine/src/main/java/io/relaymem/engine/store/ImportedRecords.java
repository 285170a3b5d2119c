package io.relaymem.engine.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The first record that a slot move has added to each namespace of one partition since the last snapshot. Such a record keeps its
 * version, so a delta cannot recognize it as new. The partition's writer and a snapshot's thread use an instance.
 */
final class ImportedRecords {
    /** Imported before the latest capture began, which may not have been committed. */
    private Long2ObjectMap<RecordKey> captured = new Long2ObjectOpenHashMap<>(0);

    private Long2ObjectMap<RecordKey> recent = new Long2ObjectOpenHashMap<>(0);
    private volatile boolean isEmpty = true;

    /** {@code key} is not before the earlier ones of {@code namespace}. */
    synchronized void addKey(long namespace, RecordKey key) {
        recent.putIfAbsent(namespace, key);
        isEmpty = false;
    }

    void removeNamespace(long namespace) {
        if (!isEmpty) {
            synchronized (this) {
                captured.remove(namespace);
                recent.remove(namespace);
            }
        }
    }

    synchronized void beginCapture() {
        recent.putAll(captured);
        captured = recent;
        recent = new Long2ObjectOpenHashMap<>(0);
    }

    /** Returns the first record of the open capture that was imported since the last committed one, or null. */
    @Nullable
    RecordKey findCapturedKey(long namespace) {
        if (isEmpty) {
            return null;
        }
        synchronized (this) {
            return captured.get(namespace);
        }
    }

    synchronized void commitCapture() {
        captured = new Long2ObjectOpenHashMap<>(0);
        isEmpty = recent.isEmpty();
    }
}
