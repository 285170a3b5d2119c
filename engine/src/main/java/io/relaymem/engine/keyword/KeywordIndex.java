package io.relaymem.engine.keyword;

import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one namespace. They hold exactly its records up to one version. Searches add the later records, and the
 * writer only marks what it removes or moves. Every method but {@link #close} requires the shard's lock.
 */
final class KeywordIndex {
    /** Each change is a new instance, so that a search can tell whether another has replaced the one that it read. */
    record Contents(List<Segment> segments, long indexedVersion) {
        static final Contents EMPTY = new Contents(List.of(), -1);

        long countBytes() {
            long byteCount = 0;
            for (Segment segment : segments) {
                byteCount += segment.getByteCount();
            }
            return byteCount;
        }
    }

    private final AtomicLong totalBytes;
    private volatile Contents contents = Contents.EMPTY;
    private volatile boolean isRecentlyUsed;

    /** Counts the removals. A search sees the documents that were removed with a later stamp than it has read. */
    private long stamp;

    private boolean isClosed;
    private volatile @Nullable KeywordBuild build;

    /** Adds the size of its segments to {@code totalBytes}. */
    KeywordIndex(AtomicLong totalBytes) {
        this.totalBytes = totalBytes;
    }

    /** Returns the contents without a reference, so that only their heap fields may be read. */
    Contents peekContents() {
        return contents;
    }

    /** Adds a reference to each segment. */
    synchronized Contents retainContents() {
        isRecentlyUsed = true;
        contents.segments.forEach(Segment::retain);
        return contents;
    }

    /** Returns null if the index is closed, since nothing would cancel a new build. */
    synchronized @Nullable KeywordBuild findOrCreateBuild(MemoryStore memories, long namespace) {
        if (build == null && !isClosed) {
            build = new KeywordBuild(memories, namespace);
        }
        return build;
    }

    boolean isBuilding() {
        KeywordBuild found = build;
        return found != null && found.isScheduled();
    }

    synchronized long getStamp() {
        return stamp;
    }

    /** Returns whether a search has used the index since the last call. */
    boolean clearRecentUse() {
        boolean wasUsed = isRecentlyUsed;
        isRecentlyUsed = false;
        return wasUsed;
    }

    /**
     * Replaces {@code expected} by {@code updated}, unless another search was first or the index is closed.
     *
     * @param removedRecords those that the writer has removed since the caller read {@code expected}
     */
    @SuppressWarnings("ReferenceEquality")
    synchronized void replaceContents(Contents expected, Contents updated, LongList removedRecords) {
        if (isClosed || contents != expected) {
            return;
        }
        updated.segments.forEach(Segment::retain);
        setContents(updated);
        // The retained segments have these removals already, and do not find the records again.
        removedRecords.forEach((long record) -> removeRecord(record));
    }

    synchronized void removeRecord(long record) {
        changeDocument(record, record, (segment, document) -> segment.removeDocument(document, ++stamp));
    }

    /** No search is running, since the namespace has no pin. */
    synchronized void relocateRecord(long previousAddress, long record) {
        changeDocument(previousAddress, record, (segment, document) -> segment.setRecord(document, record));
    }

    synchronized void close() {
        isClosed = true;
        if (build != null) {
            build.cancel();
        }
        setContents(Contents.EMPTY);
    }

    private interface DocumentChange {
        void applyTo(Segment segment, int document);
    }

    private void changeDocument(long indexedAddress, long record, DocumentChange change) {
        long version = MemoryRecord.getVersion(record);
        List<Segment> segments = version <= contents.indexedVersion ? contents.segments : List.of();
        for (int i = segments.size() - 1; i >= 0; i--) {
            Segment segment = segments.get(i);
            int document = segment.getMinVersion() <= version ? segment.findDocument(indexedAddress, version) : -1;
            if (document >= 0) {
                change.applyTo(segment, document);
            }
            if (document >= 0 || segment.getMinVersion() < version) {
                return;
            }
        }
    }

    private void setContents(Contents updated) {
        totalBytes.addAndGet(updated.countBytes() - contents.countBytes());
        contents.segments.forEach(Segment::release);
        contents = updated;
    }
}
