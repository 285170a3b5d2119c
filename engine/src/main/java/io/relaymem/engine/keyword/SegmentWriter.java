package io.relaymem.engine.keyword;

import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import org.agrona.UnsafeApi;

/** Fills the block of one {@link Segment}: all documents, and the postings of each term in ascending order of terms. */
final class SegmentWriter {
    private final int documentCount;
    private final long block;
    private final long postings;
    private final long dictionary;
    private int postingCount;
    private int endedPostingCount;
    private int termCount;

    SegmentWriter(int documentCount, long maxPostingCount, long maxTermCount) {
        this.documentCount = documentCount;
        long dictionaryOffset = Segment.getPostingsOffset(documentCount) + maxPostingCount * Integer.BYTES;
        block = UnsafeApi.allocateMemory(dictionaryOffset + maxTermCount * Segment.ENTRY_BYTES);
        postings = block + Segment.getPostingsOffset(documentCount);
        dictionary = block + dictionaryOffset;
    }

    void putDocument(int document, long record, long version, long expiryMs, int tagSignature, int length) {
        putLong(block + (long) document * Long.BYTES, Segment.NOT_REMOVED << Segment.STAMP_SHIFT | length);
        long fields = block + (long) documentCount * Long.BYTES + (long) document * Segment.DOCUMENT_BYTES;
        putLong(fields + Segment.RECORD, record);
        putLong(fields + Segment.VERSION, version);
        putLong(fields + Segment.EXPIRY, expiryMs);
        putInt(fields + Segment.SIGNATURE, tagSignature);
    }

    void addPosting(int posting) {
        putInt(postings + (long) postingCount++ * Integer.BYTES, posting);
    }

    /** Assigns the postings since the last call to {@code term}, which is omitted if there are none. */
    void endTerm(long term) {
        if (postingCount > endedPostingCount) {
            long entry = dictionary + (long) termCount++ * Segment.ENTRY_BYTES;
            putLong(entry, term);
            putInt(entry + Segment.POSTINGS_END, postingCount);
            endedPostingCount = postingCount;
        }
    }

    /** Frees the unused space, and returns the segment with one reference. */
    Segment finishSegment() {
        long postingsEnd = postings + (long) postingCount * Integer.BYTES;
        long dictionaryBytes = (long) termCount * Segment.ENTRY_BYTES;
        copyBytes(dictionary, postingsEnd, dictionaryBytes);
        long shrunkBlock = UnsafeApi.reallocateMemory(block, postingsEnd + dictionaryBytes - block);
        return new Segment(shrunkBlock, documentCount, postingCount, termCount);
    }
}
