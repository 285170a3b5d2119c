package io.relaymem.engine.query;

import io.relaymem.engine.store.DroppedVersions;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.VersionHistory;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.jspecify.annotations.Nullable;

/** Finds list versions for one page: in a record's history, or else among the partition's {@link DroppedVersions}. */
final class ListVersions {
    /** The list version of a memory whose history may have dropped it, if this node has no record of that. */
    static final long UNKNOWN = -1;

    private final ListCursor cursor;
    private final MemoryStore memories;
    private final long namespace;
    private boolean hasReadDroppedVersions;
    private @Nullable Long2LongMap droppedVersionsByKey;

    ListVersions(ListCursor cursor, MemoryStore memories, long namespace) {
        this.cursor = cursor;
        this.memories = memories;
        this.namespace = namespace;
    }

    /**
     * Returns the list version of {@code record}, {@link VersionHistory#ABSENT} or {@link #UNKNOWN}. If the cursor allows
     * duplicates, it returns a lower bound, which is the same on all nodes.
     */
    long findVersion(long record) {
        long keptVersion = VersionHistory.findVersionAt(record, cursor.startIndex());
        if (cursor.allowsDuplicates()
                || keptVersion == VersionHistory.ABSENT
                || VersionHistory.isExactAt(record, cursor.startIndex())) {
            return keptVersion;
        }
        if (!hasReadDroppedVersions) {
            hasReadDroppedVersions = true;
            droppedVersionsByKey = memories.getDroppedVersions().findVersionsAt(cursor.startIndex());
        }
        if (droppedVersionsByKey == null) {
            return cursor.precedesRecord(record, keptVersion) ? UNKNOWN : keptVersion;
        }
        return Math.max(
                keptVersion,
                droppedVersionsByKey.get(memories.computeMemoryKey(namespace, MemoryRecord.copyId(record))));
    }
}
