package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.Prefetcher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * For one field of one namespace, the records that have each term. It is built from the newest record to the oldest, and
 * follows the writes from the start. Readers use it once it is complete, under the shard's lock. If it grows while the {@link PostingsBudget} is exceeded, it is discarded for good, in steps like those of its build.
 */
public final class FieldPostings {
    /** The only term of a record that has too many. A reader must include its records with those of any other term. */
    public static final long OVERFLOW_TERM = 0;

    /** Bounds the memory for an array, whose elements can take as little as two bytes each. */
    private static final int MAX_TERMS_PER_RECORD = 64;

    private static final ThreadLocal<Prefetcher> PREFETCHER = ThreadLocal.withInitial(Prefetcher::new);

    private final TermTables tables;
    private final long namespace;
    private final String name;
    private final Postings.TermReader reader;
    private long table = NULL;

    /** Exactly the records from this version to {@link #maxVersion} are indexed. */
    private long minVersion;

    /** No later record is indexed. It is finite only once the postings are discarded. */
    private long maxVersion = Long.MAX_VALUE;

    private volatile boolean isComplete;

    FieldPostings(TermTables tables, long namespace, String name, Postings.TermReader reader) {
        this.tables = tables;
        this.namespace = namespace;
        this.name = name;
        this.reader = reader;
        minVersion =
                MemoryRecord.getVersion(VersionIndex.getRecord(namespace, VersionIndex.getLastPosition(namespace))) + 1;
    }

    public boolean isComplete() {
        return isComplete;
    }

    /** Returns the posting list of {@code term}, for {@link TermTables}, or null if no record has it. */
    public long findList(long term) {
        return table == NULL ? NULL : tables.findList(table, term);
    }

    String getName() {
        return name;
    }

    long getNamespace() {
        return namespace;
    }

    boolean isDiscarded() {
        return maxVersion != Long.MAX_VALUE;
    }

    /** Ends the use of the postings. The caller has the write lock, or they are incomplete. {@link #runStep} then frees them. */
    void discard() {
        isComplete = false;
        maxVersion =
                MemoryRecord.getVersion(VersionIndex.getRecord(namespace, VersionIndex.getLastPosition(namespace)));
    }

    /** Indexes or frees at least {@code recordCount} more records, in whole versions, and returns whether none remains. */
    boolean runStep(int recordCount) {
        LongArrayList records = new LongArrayList(recordCount);
        long position = VersionIndex.findLastPositionUpTo(namespace, isDiscarded() ? maxVersion : minVersion - 1);
        for (;
                position != VersionIndex.NO_POSITION
                        && (records.size() < recordCount || hasVersionOfLast(position, records));
                position = VersionIndex.getPreviousPosition(namespace, position)) {
            records.add(VersionIndex.getRecord(namespace, position));
        }
        MemoryRecord.prefetchReplyFields(records, PREFETCHER.get());
        long lowestVersion = position == VersionIndex.NO_POSITION ? 0 : MemoryRecord.getVersion(records.topLong());
        if (isDiscarded()) {
            records.forEach((long record) -> removeRecord(record, tables.ids().hashItem(record)));
            maxVersion = lowestVersion - 1;
            if (maxVersion < minVersion) {
                freeTable();
            }
            return maxVersion < minVersion;
        }
        minVersion = lowestVersion;
        records.forEach((long record) -> addRecord(record, tables.ids().hashItem(record)));
        isComplete = position == VersionIndex.NO_POSITION;
        return isComplete;
    }

    void addRecord(long record, long idHash) {
        for (long term : readIndexedTerms(record)) {
            if (table == NULL) {
                table = tables.createTable();
            }
            tables.addRecord(table, term, record, idHash);
        }
    }

    void removeRecord(long record, long idHash) {
        for (long term : readIndexedTerms(record)) {
            tables.removeRecord(table, term, record, idHash);
        }
    }

    void relocateRecord(long previousAddress, long record) {
        for (long term : readIndexedTerms(record)) {
            tables.relocateRecord(table, term, previousAddress, record);
        }
    }

    void freeTable() {
        if (table != NULL) {
            tables.freeTable(table);
            table = NULL;
        }
    }

    private boolean hasVersionOfLast(long position, LongArrayList records) {
        return MemoryRecord.getVersion(VersionIndex.getRecord(namespace, position))
                == MemoryRecord.getVersion(records.topLong());
    }

    /** Returns the distinct terms of {@code record}, or none if the build has not reached it. */
    private long[] readIndexedTerms(long record) {
        LongArrayList terms = new LongArrayList(2);
        if (MemoryRecord.getVersion(record) >= minVersion && MemoryRecord.getVersion(record) <= maxVersion) {
            reader.collectTerms(record, terms);
        }
        if (terms.size() > MAX_TERMS_PER_RECORD) {
            return new long[] {OVERFLOW_TERM};
        }
        long[] sorted = terms.toLongArray();
        Arrays.sort(sorted);
        int distinctCount = 0;
        for (long term : sorted) {
            if (distinctCount == 0 || term != sorted[distinctCount - 1]) {
                sorted[distinctCount++] = term;
            }
        }
        return distinctCount == sorted.length ? sorted : Arrays.copyOf(sorted, distinctCount);
    }
}
