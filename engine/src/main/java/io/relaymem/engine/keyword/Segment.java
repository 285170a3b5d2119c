package io.relaymem.engine.keyword;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.UnsafeApi;

/**
 * An inverted index of consecutive records of a namespace, in one block of native memory. A <i>document</i> is a record's
 * position among them, in version order. Only a document's removal stamp and record address ever change.
 *
 * <pre>
 * states: removal stamp (5) and term count (3) | documents | postings | dictionary: term (8) and end of its postings (4)
 * </pre>
 */
final class Segment {
    static final int MAX_DOCUMENT_COUNT = 1 << 16;

    /** A posting is a document in the low bits, and the term's frequency in it. */
    static final int FREQUENCY_SHIFT = 16;

    static final int RECORD = 0;
    static final int VERSION = 8;
    static final int EXPIRY = 16;
    static final int SIGNATURE = 24;
    static final int DOCUMENT_BYTES = 28;

    static final int POSTINGS_END = 8;
    static final int ENTRY_BYTES = 12;

    static final int STAMP_SHIFT = 24;
    static final long NOT_REMOVED = Long.MAX_VALUE >>> STAMP_SHIFT;

    /** What a document adds to {@link #getLiveWeight}, beside its terms. */
    static final int DOCUMENT_WEIGHT = 16;

    private static final int LENGTH_MASK = (1 << STAMP_SHIFT) - 1;

    private final long block;
    private final int documentCount;
    private final int postingCount;
    private final int termCount;
    private final long minVersion;
    private final long minExpiryMs;
    private final long initialWeight;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private int liveCount;
    private long liveLength;

    /** Takes over {@code block}, which a {@link SegmentWriter} has filled with at least one document. */
    Segment(long block, int documentCount, int postingCount, int termCount) {
        this.block = block;
        this.documentCount = documentCount;
        this.postingCount = postingCount;
        this.termCount = termCount;
        long earliestMs = Long.MAX_VALUE;
        for (int document = 0; document < documentCount; document++) {
            earliestMs = Math.min(earliestMs, getExpiryMs(document));
            liveLength += getLength(document);
        }
        liveCount = documentCount;
        minVersion = getVersion(0);
        minExpiryMs = earliestMs;
        initialWeight = getLiveWeight();
    }

    static long getPostingsOffset(int documentCount) {
        return (long) documentCount * (Long.BYTES + DOCUMENT_BYTES);
    }

    static int getDocument(int posting) {
        return posting & (MAX_DOCUMENT_COUNT - 1);
    }

    long getByteCount() {
        return getEntry(termCount) - block;
    }

    int getDocumentCount() {
        return documentCount;
    }

    int getPostingCount() {
        return postingCount;
    }

    int getTermCount() {
        return termCount;
    }

    long getMinVersion() {
        return minVersion;
    }

    /** Returns the sum of the term counts of the documents that are not removed. It requires the shard's lock. */
    long getLiveLength() {
        return liveLength;
    }

    /** Returns a measure of the size without the removed documents. It requires the shard's lock. */
    long getLiveWeight() {
        return liveLength + (long) DOCUMENT_WEIGHT * liveCount;
    }

    long getInitialWeight() {
        return initialWeight;
    }

    /** Returns false if no document was removed before the caller last held the shard's lock. */
    boolean mayHaveRemovals() {
        return liveCount < documentCount;
    }

    boolean hasExpiryUpTo(long timeMs) {
        return minExpiryMs <= timeMs;
    }

    /** Returns whether the document was present when its index had reached {@code stamp}. */
    boolean isPresent(int document, long stamp) {
        return getState(document) >>> STAMP_SHIFT > stamp;
    }

    /** Returns the number of the document's terms, with repetitions. */
    int getLength(int document) {
        return (int) getState(document) & LENGTH_MASK;
    }

    long getRecord(int document) {
        return getLong(getFields(document) + RECORD);
    }

    long getVersion(int document) {
        return getLong(getFields(document) + VERSION);
    }

    long getExpiryMs(int document) {
        return getLong(getFields(document) + EXPIRY);
    }

    int getTagSignature(int document) {
        return getInt(getFields(document) + SIGNATURE);
    }

    /** Returns the term of a dictionary entry. The terms ascend. */
    long getTerm(int entry) {
        return getLong(getEntry(entry));
    }

    /** Returns the position of the entry's first posting, which ends those of the previous entry. */
    int getPostingsStart(int entry) {
        return entry == 0 ? 0 : getInt(getEntry(entry - 1) + POSTINGS_END);
    }

    int getPosting(int position) {
        return getInt(block + getPostingsOffset(documentCount) + (long) position * Integer.BYTES);
    }

    /** Returns the dictionary entry of {@code term}, or -1. Terms are uniform, so each step interpolates. */
    int findEntry(long term) {
        int low = 0;
        int high = termCount - 1;
        double distance = (term - (double) Long.MIN_VALUE) * 0x1p-64 * termCount;
        for (int entry = 0; low <= high; ) {
            entry = Math.clamp(entry + (long) distance, low, high);
            long found = getTerm(entry);
            if (found == term) {
                return entry;
            }
            if (found < term) {
                low = entry + 1;
            } else {
                high = entry - 1;
            }
            distance = ((double) term - found) * 0x1p-64 * termCount;
        }
        return -1;
    }

    /** Returns the document of a record that is not removed, or -1. */
    int findDocument(long record, long version) {
        int low = 0;
        for (int high = documentCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getVersion(middle) < version) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (int document = low; document < documentCount && getVersion(document) == version; document++) {
            if (getRecord(document) == record && isPresent(document, NOT_REMOVED - 1)) {
                return document;
            }
        }
        return -1;
    }

    void removeDocument(int document, long stamp) {
        putLong(block + (long) document * Long.BYTES, stamp << STAMP_SHIFT | getLength(document));
        liveLength -= getLength(document);
        liveCount--;
    }

    void setRecord(int document, long record) {
        putLong(getFields(document) + RECORD, record);
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            UnsafeApi.freeMemory(block);
        }
    }

    private long getState(int document) {
        return getLong(block + (long) document * Long.BYTES);
    }

    private long getFields(int document) {
        return block + (long) documentCount * Long.BYTES + (long) document * DOCUMENT_BYTES;
    }

    private long getEntry(int entry) {
        return block
                + getPostingsOffset(documentCount)
                + (long) postingCount * Integer.BYTES
                + (long) entry * ENTRY_BYTES;
    }
}
