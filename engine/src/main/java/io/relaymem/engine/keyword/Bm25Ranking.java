package io.relaymem.engine.keyword;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Finds the records of a {@link KeywordView} with the highest BM25 scores, with ties in the order of a list. The statistics
 * are those of all its memories that have not expired. A score is divided by its upper bound, the sum of the terms' inverse
 * document frequencies, and is a sum of integers, so that every node computes the same. One thread reuses an instance.
 */
public final class Bm25Ranking {
    public static final double SCORE_SCALE = 1e7;

    private static final double K1 = 1.2;
    private static final double B = 0.75;

    /** A candidate's key is its score, the index of its segment, and its document. */
    private static final int SCORE_SHIFT = 36;

    private static final int SEGMENT_SHIFT = 16;
    private static final int SEGMENT_MASK = (1 << (SCORE_SHIFT - SEGMENT_SHIFT)) - 1;

    private static final int TESTS_PER_DEADLINE_CHECK = 64;

    private final LongHeapPriorityQueue bestKeys = new LongHeapPriorityQueue();
    private final LongArrayList records = new LongArrayList();
    private final IntArrayList scores = new IntArrayList();

    /** For each segment in turn, the pairs of a query term's index and its dictionary entry. */
    private final IntArrayList matchedEntries = new IntArrayList();

    private final IntArrayList matchedEntryEnds = new IntArrayList();
    private int[] sums = {};
    private int[] candidates = {};
    private long stamp;
    private long expiryTimeMs;
    private int uniqueTermScore;
    private int termCount;
    private long testCount;

    /** The conditions of a result. {@code tagSignature} only saves calls of {@code filter}. */
    public record Selection(int count, int minScore, int tagSignature, LongPredicate filter) {}

    /** {@code memoryCount} is the number of records that expire after {@code timeMs}. */
    public void rankRecords(
            KeywordView view, long[] terms, int memoryCount, long timeMs, Selection selection, Runnable deadlineCheck) {
        stamp = view.getStamp();
        expiryTimeMs = timeMs;
        termCount = terms.length;
        List<Segment> segments = view.getSegments();
        double[] weights = computeWeights(countFrequencies(segments, terms, deadlineCheck), memoryCount);
        double lengthFactor = K1 * B / ((double) (view.getTotalLength() - sumExpiredLengths(segments)) / memoryCount);
        bestKeys.clear();
        // Newest first, so that a tie does not enter the heap.
        for (int i = segments.size() - 1; i >= 0; i--) {
            int candidateCount = sumScores(segments.get(i), i, weights, lengthFactor);
            selectCandidates(segments.get(i), i, candidateCount, selection, deadlineCheck);
        }
        records.size(bestKeys.size());
        scores.size(bestKeys.size());
        for (int rank = bestKeys.size() - 1; rank >= 0; rank--) {
            long key = bestKeys.dequeueLong();
            Segment segment = segments.get((int) (key >>> SEGMENT_SHIFT) & SEGMENT_MASK);
            records.set(rank, segment.getRecord(Segment.getDocument((int) key)));
            scores.set(rank, (int) (key >>> SCORE_SHIFT));
        }
    }

    /** Returns the best records in order. */
    public LongArrayList getRecords() {
        return records;
    }

    /** Returns the score times {@link #SCORE_SCALE}. */
    public int getScore(int rank) {
        return scores.getInt(rank);
    }

    /** Returns whether two scores may differ only by rounding, which lowers each term's share by less than 1. */
    public boolean areScoresEqual(int firstRank, int secondRank) {
        return Math.abs(getScore(firstRank) - getScore(secondRank)) < termCount;
    }

    /** Returns what a term that no other memory has would add to the score of a memory of average length. */
    public int getUniqueTermScore() {
        return uniqueTermScore;
    }

    private static double computeInverseFrequency(int frequency, int memoryCount) {
        return StrictMath.log(1 + (memoryCount - frequency + 0.5) / (frequency + 0.5));
    }

    private double[] computeWeights(int[] frequencies, int memoryCount) {
        double[] weights = new double[frequencies.length];
        double sum = 0;
        for (int term = 0; term < weights.length; term++) {
            weights[term] = computeInverseFrequency(frequencies[term], memoryCount);
            sum += weights[term];
        }
        for (int term = 0; term < weights.length; term++) {
            weights[term] = weights[term] / sum * SCORE_SCALE;
        }
        uniqueTermScore = (int) (computeInverseFrequency(1, memoryCount) / sum * SCORE_SCALE / (1 + K1));
        return weights;
    }

    /** Returns the number of memories with each term, and fills {@link #matchedEntries}. */
    private int[] countFrequencies(List<Segment> segments, long[] terms, Runnable deadlineCheck) {
        int[] frequencies = new int[terms.length];
        matchedEntries.clear();
        matchedEntryEnds.clear();
        for (Segment segment : segments) {
            for (int term = 0; term < terms.length; term++) {
                int entry = segment.findEntry(terms[term]);
                if (entry >= 0) {
                    matchedEntries.add(term);
                    matchedEntries.add(entry);
                    frequencies[term] += countVisiblePostings(segment, entry);
                }
                countTest(deadlineCheck);
            }
            matchedEntryEnds.add(matchedEntries.size());
        }
        return frequencies;
    }

    private int countVisiblePostings(Segment segment, int entry) {
        int start = segment.getPostingsStart(entry);
        int end = segment.getPostingsStart(entry + 1);
        if (!segment.mayHaveRemovals() && !segment.hasExpiryUpTo(expiryTimeMs)) {
            return end - start;
        }
        int count = 0;
        for (int position = start; position < end; position++) {
            count += isVisible(segment, Segment.getDocument(segment.getPosting(position))) ? 1 : 0;
        }
        return count;
    }

    private boolean isVisible(Segment segment, int document) {
        return segment.isPresent(document, stamp) && !isExpired(segment, document);
    }

    private boolean isExpired(Segment segment, int document) {
        return segment.hasExpiryUpTo(expiryTimeMs) && segment.getExpiryMs(document) <= expiryTimeMs;
    }

    private long sumExpiredLengths(List<Segment> segments) {
        long sum = 0;
        for (Segment segment : segments) {
            int documentCount = segment.hasExpiryUpTo(expiryTimeMs) ? segment.getDocumentCount() : 0;
            for (int document = 0; document < documentCount; document++) {
                if (isExpired(segment, document) && segment.isPresent(document, stamp)) {
                    sum += segment.getLength(document);
                }
            }
        }
        return sum;
    }

    /** Fills {@link #sums} and {@link #candidates}, and returns the number of candidates. */
    private int sumScores(Segment segment, int segmentIndex, double[] weights, double lengthFactor) {
        if (sums.length < segment.getDocumentCount()) {
            sums = new int[Integer.highestOneBit(segment.getDocumentCount()) * 2];
            candidates = new int[sums.length + 1];
        }
        int candidateCount = 0;
        int first = segmentIndex == 0 ? 0 : matchedEntryEnds.getInt(segmentIndex - 1);
        for (int i = first; i < matchedEntryEnds.getInt(segmentIndex); i += 2) {
            double weight = weights[matchedEntries.getInt(i)];
            int entry = matchedEntries.getInt(i + 1);
            int end = segment.getPostingsStart(entry + 1);
            for (int position = segment.getPostingsStart(entry); position < end; position++) {
                int posting = segment.getPosting(position);
                int document = Segment.getDocument(posting);
                double frequency = posting >>> Segment.FREQUENCY_SHIFT;
                double norm = K1 * (1 - B) + lengthFactor * segment.getLength(document);
                candidates[candidateCount] = document;
                candidateCount += (sums[document] - 1) >>> (Integer.SIZE - 1);
                sums[document] += Math.max(1, (int) (weight * frequency / (frequency + norm)));
            }
        }
        return candidateCount;
    }

    /** Moves the best candidates to the heap, and clears {@link #sums}. */
    private void selectCandidates(
            Segment segment, int segmentIndex, int candidateCount, Selection selection, Runnable deadlineCheck) {
        long minKey = getMinKey(selection);
        int i = 0;
        try {
            for (; i < candidateCount; i++) {
                int document = candidates[i];
                long key = (long) sums[document] << SCORE_SHIFT | (long) segmentIndex << SEGMENT_SHIFT | document;
                sums[document] = 0;
                if (key >= minKey && isSelected(segment, document, selection, deadlineCheck)) {
                    if (bestKeys.size() == selection.count) {
                        bestKeys.dequeueLong();
                    }
                    bestKeys.enqueue(key);
                    minKey = getMinKey(selection);
                }
            }
        } finally {
            if (i < candidateCount) {
                Arrays.fill(sums, 0);
            }
        }
    }

    private long getMinKey(Selection selection) {
        return bestKeys.size() == selection.count ? bestKeys.firstLong() : (long) selection.minScore << SCORE_SHIFT;
    }

    private boolean isSelected(Segment segment, int document, Selection selection, Runnable deadlineCheck) {
        if (!isVisible(segment, document)
                || (selection.tagSignature != 0
                        && (selection.tagSignature & ~segment.getTagSignature(document)) != 0)) {
            return false;
        }
        countTest(deadlineCheck);
        return selection.filter.test(segment.getRecord(document));
    }

    private void countTest(Runnable deadlineCheck) {
        if (++testCount % TESTS_PER_DEADLINE_CHECK == 0) {
            deadlineCheck.run();
        }
    }
}
