package io.relaymem.engine.keyword;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rewriting of the segments from {@code start} to before {@code end} as one, without their removed documents.
 *
 * @param weight the sum of their {@link Segment#getInitialWeight}, to which the time is proportional
 */
record SegmentMerge(int start, int end, long weight) {
    /** Merging this much takes about 10 ms. */
    private static final long MAX_WEIGHT = (long) Segment.MAX_DOCUMENT_COUNT * Segment.DOCUMENT_WEIGHT;

    /** A segment joins the newer ones unless it is this many times as large as they are together. */
    private static final int SIZE_RATIO = 4;

    private static final int MAX_SEGMENT_COUNT = 8;

    /** Returns the newest merge that is due, or null. It requires the shard's lock. */
    static @Nullable SegmentMerge findMerge(List<Segment> segments) {
        for (int end = segments.size(); end > 0; end--) {
            int start = end - 1;
            long liveWeight = segments.get(start).getLiveWeight();
            long weight = segments.get(start).getInitialWeight();
            for (; start > 0 && end - start < MAX_SEGMENT_COUNT; start--) {
                Segment older = segments.get(start - 1);
                if (older.getLiveWeight() > Math.min(SIZE_RATIO * liveWeight, MAX_WEIGHT - liveWeight)) {
                    break;
                }
                liveWeight += older.getLiveWeight();
                weight += older.getInitialWeight();
            }
            if (end - start > 1 || 3 * liveWeight < 2 * weight) {
                return new SegmentMerge(start, end, weight);
            }
        }
        return null;
    }

    /** Returns a segment of the documents in {@code sources} that are present at {@code stamp}, or null if there are none. */
    static @Nullable Segment mergeSegments(List<Segment> sources, long stamp) {
        int[][] newDocuments = new int[sources.size()][];
        int documentCount = 0;
        long postingCount = 0;
        long termCount = 0;
        for (int i = 0; i < newDocuments.length; i++) {
            Segment source = sources.get(i);
            newDocuments[i] = new int[source.getDocumentCount()];
            for (int document = 0; document < newDocuments[i].length; document++) {
                newDocuments[i][document] = source.isPresent(document, stamp) ? documentCount++ : -1;
            }
            postingCount += source.getPostingCount();
            termCount += source.getTermCount();
        }
        if (documentCount == 0) {
            return null;
        }
        SegmentWriter writer = new SegmentWriter(documentCount, postingCount, termCount);
        for (int i = 0; i < newDocuments.length; i++) {
            copyDocuments(sources.get(i), newDocuments[i], writer);
        }
        mergePostings(sources.toArray(Segment[]::new), newDocuments, writer);
        return writer.finishSegment();
    }

    private static void copyDocuments(Segment source, int[] newDocuments, SegmentWriter writer) {
        for (int document = 0; document < newDocuments.length; document++) {
            if (newDocuments[document] >= 0) {
                writer.putDocument(
                        newDocuments[document],
                        source.getRecord(document),
                        source.getVersion(document),
                        source.getExpiryMs(document),
                        source.getTagSignature(document),
                        source.getLength(document));
            }
        }
    }

    private static void mergePostings(Segment[] sources, int[][] newDocuments, SegmentWriter writer) {
        int[] entries = new int[sources.length];
        for (boolean hasTerm = true; hasTerm; ) {
            hasTerm = false;
            long term = Long.MAX_VALUE;
            for (int i = 0; i < sources.length; i++) {
                if (entries[i] < sources[i].getTermCount()) {
                    hasTerm = true;
                    term = Math.min(term, sources[i].getTerm(entries[i]));
                }
            }
            for (int i = 0; i < sources.length; i++) {
                if (entries[i] < sources[i].getTermCount() && sources[i].getTerm(entries[i]) == term) {
                    copyPostings(sources[i], entries[i]++, newDocuments[i], writer);
                }
            }
            writer.endTerm(term);
        }
    }

    private static void copyPostings(Segment source, int entry, int[] newDocuments, SegmentWriter writer) {
        int end = source.getPostingsStart(entry + 1);
        for (int position = source.getPostingsStart(entry); position < end; position++) {
            int posting = source.getPosting(position);
            int document = Segment.getDocument(posting);
            if (newDocuments[document] >= 0) {
                writer.addPosting(posting - document + newDocuments[document]);
            }
        }
    }
}
