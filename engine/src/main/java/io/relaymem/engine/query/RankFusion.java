package io.relaymem.engine.query;

import io.relaymem.engine.keyword.Bm25Ranking;
import io.relaymem.engine.vector.QueryVector;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Weighted reciprocal rank fusion. A memory's keyword rank counts in proportion to its BM25 score, so that the only memory with
 * an identifier stays first, and a match of common words hardly moves the vector ranking. See journal/keyword-recall.md.
 */
final class RankFusion {
    /** Each ranking contributes this many memories, or {@code k} if that is more. */
    static final int MIN_DEPTH = 50;

    private static final double RANK_OFFSET = 60;

    /** The weight of the best keyword match, relative to the vector ranking. */
    private static final double KEYWORD_WEIGHT = 2;

    private RankFusion() {}

    /** Offers the records of both rankings to {@code fused}. One that is first in both has a score of at most 1. */
    static void fuseRankings(Bm25Ranking keywords, LongArrayList nearestRecords, double minScore, TopRecords fused) {
        LongArrayList keywordRecords = keywords.getRecords();
        Long2DoubleOpenHashMap sums = new Long2DoubleOpenHashMap(keywordRecords.size() + nearestRecords.size());
        for (int rank = 0; rank < nearestRecords.size(); rank++) {
            sums.put(nearestRecords.getLong(rank), computeReciprocal(rank));
        }
        // Equal scores share a rank, so that the vectors decide between them.
        for (int index = 0, rank = 0; index < keywordRecords.size(); index++) {
            rank = keywords.areScoresEqual(rank, index) ? rank : index;
            double fullScore = Math.max(keywords.getScore(0), keywords.getUniqueTermScore());
            double weight = KEYWORD_WEIGHT * keywords.getScore(rank) / fullScore;
            sums.addTo(keywordRecords.getLong(index), weight * computeReciprocal(rank));
        }
        sums.long2DoubleEntrySet().fastForEach(entry -> {
            int score = (int) Math.rint(entry.getDoubleValue() / (1 + KEYWORD_WEIGHT) * QueryVector.SCORE_SCALE);
            if (score / QueryVector.SCORE_SCALE >= minScore) {
                fused.offerRecord(entry.getLongKey(), score);
            }
        });
    }

    /** {@code rank} starts at 0, for which this returns 1. */
    private static double computeReciprocal(int rank) {
        return (RANK_OFFSET + 1) / (RANK_OFFSET + 1 + rank);
    }
}
