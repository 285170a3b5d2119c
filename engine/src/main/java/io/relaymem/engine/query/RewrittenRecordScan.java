package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.VersionHistory;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/**
 * Finds the memories that a list has not returned yet and that were rewritten after its first page. The version index
 * has them above the cursor. They are merged into the page at the positions that they had at the first page's index.
 */
final class RewrittenRecordScan {
    /** A record and its version at the first page's index, in list order. */
    private record ListEntry(long listVersion, long record) implements Comparable<ListEntry> {
        @Override
        public int compareTo(ListEntry other) {
            int order = Long.compare(other.listVersion, listVersion);
            return order != 0 ? order : MemoryRecord.compareIds(record, other.record);
        }
    }

    private final ListCursor cursor;
    private final ListVersions listVersions;
    private final long baseIndex;
    private final int limit;
    private final LongPredicate isMatch;

    /** The first entries after the cursor, up to one more than {@link #limit}. */
    private final NavigableSet<ListEntry> entries = new TreeSet<>();

    /** The highest list version after the cursor that does not match, which a page with other conditions would need. */
    private long maxUnmatchedVersion = VersionHistory.ABSENT;

    private long resumeRecord = NULL;

    /** Scans the records whose version is above {@code baseIndex}, a result of {@link ListCursor#selectBaseIndex}. */
    RewrittenRecordScan(
            ListCursor cursor, ListVersions listVersions, long baseIndex, int limit, LongPredicate isMatch) {
        this.listVersions = listVersions;
        this.cursor = cursor;
        this.baseIndex = baseIndex;
        this.limit = limit;
        this.isMatch = isMatch;
    }

    /** Collects up to {@code maxCount} records at {@code index} for {@link #addMatches}. Returns whether they are the last. */
    boolean collectCandidates(long namespace, long index, int maxCount, LongArrayList candidates) {
        long position = resumeRecord == NULL
                ? VersionIndex.findLastPositionUpTo(namespace, index)
                : VersionIndex.findPositionAtOrBefore(namespace, resumeRecord);
        long basePosition = VersionIndex.findLastPositionUpTo(namespace, baseIndex);

        for (;
                position > basePosition && candidates.size() < maxCount;
                position = VersionIndex.getPreviousPosition(namespace, position)) {
            candidates.add(VersionIndex.getRecord(namespace, position));
        }

        resumeRecord = position > basePosition ? VersionIndex.getRecord(namespace, position) : NULL;
        return resumeRecord == NULL;
    }

    /** Considers {@code records}, which may have any version and may have been considered before. */
    void addMatches(LongArrayList records) {
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            if (MemoryRecord.getVersion(record) <= baseIndex || cursor.hasIdOf(record)) {
                continue;
            }
            long listVersion = listVersions.findVersion(record);
            if (listVersion != ListVersions.UNKNOWN) {
                offerEntry(new ListEntry(listVersion, record));
            } else if (isMatch.test(record)) {
                // Its position may be on this page. A later page on another node would then take it as returned.
                throw createUnknownPositionError();
            } else {
                maxUnmatchedVersion = cursor.version();
            }
        }
    }

    /**
     * Merges the matches into {@code results}, the unchanged records of the page, and returns the next cursor's {@link
     * ListCursor#maxPendingVersion}.
     */
    long mergeInto(LongArrayList results) {
        long maxPendingVersion = Math.max(
                maxUnmatchedVersion,
                baseIndex == cursor.startIndex() ? VersionHistory.ABSENT : cursor.maxPendingVersion());
        if (entries.isEmpty()) {
            return maxPendingVersion;
        }
        results.forEach((long record) -> entries.add(new ListEntry(MemoryRecord.getVersion(record), record)));
        results.clear();
        for (ListEntry entry : entries) {
            if (results.size() >= limit && MemoryRecord.getVersion(entry.record) > cursor.startIndex()) {
                maxPendingVersion = Math.max(maxPendingVersion, entry.listVersion);
            }
            results.add(entry.record);
        }
        return maxPendingVersion;
    }

    private static RequestException createUnknownPositionError() {
        return new RequestException(
                ErrorCode.VERSION_MISMATCH,
                "a memory was rewritten so often since the list's first page that this node cannot tell whether it was"
                        + " returned; start the list again, or prefix the cursor with '"
                        + RecallRequest.DUPLICATES_CURSOR_PREFIX + "' and skip repeated ids");
    }

    private void offerEntry(ListEntry entry) {
        if (entry.listVersion == VersionHistory.ABSENT
                || (entries.size() > limit && entry.compareTo(entries.last()) >= 0)
                || !cursor.precedesRecord(entry.record, entry.listVersion)) {
            return;
        }
        if (!isMatch.test(entry.record)) {
            maxUnmatchedVersion = Math.max(maxUnmatchedVersion, entry.listVersion);
        } else if (entries.add(entry) && entries.size() > limit + 1) {
            entries.pollLast();
        }
    }
}
