package io.relaymem.engine.query;

import io.relaymem.engine.store.MemoryRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The best records seen so far, by descending score and then by id. It is a binary heap with the worst at the root. */
final class TopRecords {
    private long[] records = new long[0];
    private int[] scores = new int[0];
    private int capacity;
    private int size;

    void reset(int maxCount) {
        if (records.length < maxCount) {
            records = new long[maxCount];
            scores = new int[maxCount];
        }
        capacity = maxCount;
        size = 0;
    }

    int getCapacity() {
        return capacity;
    }

    /** Returns the lowest score with which a record can still enter. */
    int getMinScore() {
        return size < capacity ? Integer.MIN_VALUE : scores[0];
    }

    boolean containsRecord(long record) {
        for (int i = 0; i < size; i++) {
            if (records[i] == record) {
                return true;
            }
        }
        return false;
    }

    void offerRecord(long record, int score) {
        if (size < capacity) {
            int position = size++;
            while (position > 0 && !ranksLower((position - 1) / 2, record, score)) {
                position = moveEntry((position - 1) / 2, position);
            }
            putEntry(position, record, score);
        } else if (ranksLower(0, record, score)) {
            replaceRoot(record, score);
        }
    }

    /** Empties the heap into {@code results}, best first. {@link #getSortedScore} then returns their scores. */
    void sortInto(LongArrayList results) {
        int count = size;
        while (size > 1) {
            size--;
            long record = records[size];
            int score = scores[size];
            moveEntry(0, size);
            replaceRoot(record, score);
        }
        size = 0;
        results.clear();
        results.addElements(0, records, 0, count);
    }

    int getSortedScore(int rank) {
        return scores[rank];
    }

    private void replaceRoot(long record, int score) {
        int position = 0;
        while (position < size / 2) {
            int child = 2 * position + 1;
            if (child + 1 < size && ranksLower(child + 1, records[child], scores[child])) {
                child++;
            }
            if (!ranksLower(child, record, score)) {
                break;
            }
            position = moveEntry(child, position);
        }
        putEntry(position, record, score);
    }

    private boolean ranksLower(int position, long record, int score) {
        return scores[position] < score
                || (scores[position] == score && MemoryRecord.compareIds(records[position], record) > 0);
    }

    /** Returns {@code source}, which is then vacant. */
    private int moveEntry(int source, int target) {
        putEntry(target, records[source], scores[source]);
        return source;
    }

    private void putEntry(int position, long record, int score) {
        records[position] = record;
        scores[position] = score;
    }
}
