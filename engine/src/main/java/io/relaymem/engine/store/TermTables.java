package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteKeyIndex;
import io.relaymem.engine.offheap.FixedKeyIndex;
import io.relaymem.engine.offheap.HashIndex;
import java.util.function.LongConsumer;

/**
 * Operations on off-heap tables from terms to posting lists. A list is an unordered set of records, hashed by their ids.
 * Until it gets a second record, it holds the first in place of the set's header, so a unique value takes about 45 bytes.
 */
public record TermTables(Allocator allocator, FixedKeyIndex terms, ByteKeyIndex ids) {
    private static final int TERM = 0;
    private static final int RECORDS = 8;

    /** The size of the set, or 0 if the list has one record and no set. */
    private static final int SET_SIZE = RECORDS + HashIndex.HEADER_BYTES;

    private static final int LIST_BYTES = SET_SIZE + Integer.BYTES;

    public static int getRecordCount(long list) {
        return Math.max(1, getInt(list + SET_SIZE));
    }

    public static void visitRecords(long list, LongConsumer visitor) {
        if (!hasSet(list)) {
            visitor.accept(getLong(list + RECORDS));
            return;
        }
        long cursor = 0;
        do {
            cursor = HashIndex.visitSegment(list + RECORDS, cursor, visitor);
        } while (cursor != 0);
    }

    long createTable() {
        return allocator.allocateZeroed(HashIndex.HEADER_BYTES);
    }

    /** Frees an empty table. */
    void freeTable(long table) {
        terms.freeTable(table);
        allocator.free(table);
    }

    long findList(long table, long term) {
        return terms.findItem(table, term, 0);
    }

    void addRecord(long table, long term, long record, long idHash) {
        long list = findList(table, term);
        if (list == NULL) {
            list = allocator.allocateZeroed(LIST_BYTES);
            putLong(list + TERM, term);
            putLong(list + RECORDS, record);
            terms.addItem(table, list);
            return;
        }
        if (!hasSet(list)) {
            long firstRecord = getLong(list + RECORDS);
            putLong(list + RECORDS, NULL);
            ids.addItem(list + RECORDS, firstRecord);
        }
        ids.addItem(list + RECORDS, record, idHash);
        putInt(list + SET_SIZE, getRecordCount(list) + 1);
    }

    void removeRecord(long table, long term, long record, long idHash) {
        long list = findList(table, term);
        if (getRecordCount(list) > 1) {
            ids.removeItem(list + RECORDS, record, idHash);
            putInt(list + SET_SIZE, getRecordCount(list) - 1);
            return;
        }
        if (hasSet(list)) {
            ids.freeTable(list + RECORDS);
        }
        terms.removeItem(table, list);
        allocator.free(list);
    }

    void relocateRecord(long table, long term, long previousAddress, long record) {
        long list = findList(table, term);
        if (hasSet(list)) {
            ids.relocateItem(list + RECORDS, previousAddress, record);
        } else {
            putLong(list + RECORDS, record);
        }
    }

    private static boolean hasSet(long list) {
        return getInt(list + SET_SIZE) != 0;
    }
}
