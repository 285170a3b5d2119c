package io.relaymem.engine.keyword;

import io.relaymem.engine.offheap.NativeMemory;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Tags;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds one {@link Segment} from the texts of records. */
final class SegmentBuilder {
    private static final int NONE = -1;

    /** For each term, the position of its last posting. Each posting has the position of the term's previous one. */
    private final Long2IntOpenHashMap lastPositions = new Long2IntOpenHashMap(64, 0.5f);

    private final IntArrayList postings = new IntArrayList(64);
    private final IntArrayList previousPositions = new IntArrayList(64);
    private final TermHasher hasher = TermHasher.getForCurrentThread();
    private final LongArrayList terms = new LongArrayList(64);
    private byte[] text = {};

    private SegmentBuilder() {
        lastPositions.defaultReturnValue(NONE);
    }

    /**
     * Indexes {@code records}, which are pinned, in version order and not empty.
     *
     * @param selectedTerms the only terms that get postings, or null for all
     */
    static Segment buildSegment(LongList records, @Nullable LongSet selectedTerms) {
        SegmentBuilder builder = new SegmentBuilder();
        int[] lengths = new int[records.size()];
        for (int document = 0; document < lengths.length; document++) {
            lengths[document] = builder.addDocument(document, records.getLong(document), selectedTerms);
        }
        SegmentWriter writer = new SegmentWriter(lengths.length, builder.postings.size(), builder.lastPositions.size());
        for (int document = 0; document < lengths.length; document++) {
            long record = records.getLong(document);
            writer.putDocument(
                    document,
                    record,
                    MemoryRecord.getVersion(record),
                    MemoryRecord.getExpiresAtMs(record),
                    Tags.computeSignature(record),
                    lengths[document]);
        }
        builder.writePostings(writer);
        return writer.finishSegment();
    }

    /** Returns the number of the record's terms. */
    private int addDocument(int document, long record, @Nullable LongSet selectedTerms) {
        int textLength = MemoryRecord.getTextLength(record);
        if (text.length < textLength) {
            text = new byte[2 * textLength];
        }
        NativeMemory.copyToArray(MemoryRecord.getTextAddress(record), text, 0, textLength);
        terms.clear();
        hasher.hashText(text, textLength, terms);
        for (int i = 0; i < terms.size(); i++) {
            if (selectedTerms == null || selectedTerms.contains(terms.getLong(i))) {
                addOccurrence(document, terms.getLong(i));
            }
        }
        return terms.size();
    }

    private void addOccurrence(int document, long term) {
        int occurrence = 1 << Segment.FREQUENCY_SHIFT;
        int position = lastPositions.get(term);
        if (position == NONE || Segment.getDocument(postings.getInt(position)) != document) {
            lastPositions.put(term, postings.size());
            previousPositions.add(position);
            postings.add(occurrence | document);
        } else if (postings.getInt(position) >>> Segment.FREQUENCY_SHIFT < Character.MAX_VALUE) {
            postings.set(position, postings.getInt(position) + occurrence);
        }
    }

    private void writePostings(SegmentWriter writer) {
        long[] sortedTerms = lastPositions.keySet().toLongArray();
        Arrays.sort(sortedTerms);
        for (long term : sortedTerms) {
            for (int position = lastPositions.get(term);
                    position != NONE;
                    position = previousPositions.getInt(position)) {
                writer.addPosting(postings.getInt(position));
            }
            writer.endTerm(term);
        }
    }
}
