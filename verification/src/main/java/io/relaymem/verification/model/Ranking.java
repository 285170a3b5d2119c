package io.relaymem.verification.model;

import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.Filter;
import io.relaymem.verification.history.Query;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which memories a query selects, and in which order. "May" and "must" differ, because scores have a tolerance and some
 * timestamps are known only within bounds.
 */
final class Ranking {
    static final double SCORE_TOLERANCE = 1e-5;

    private final Query query;
    private final WriteTimes writeTimes;
    private final ListOrder listOrder;
    private final float[] queryVector;
    private final @Nullable KeywordScores keywordScores;
    private final Map<Integer, Double> scoreByVectorSeed = new HashMap<>();

    Ranking(Query query, Collection<StoredMemory> memories, WriteTimes writeTimes, ListOrder listOrder) {
        keywordScores = query instanceof Query.ByText search ? new KeywordScores(search, memories) : null;
        this.listOrder = listOrder;
        this.writeTimes = writeTimes;
        this.query = query;
        queryVector =
                query instanceof Query.ByVector search ? Contents.createVector(search.vectorSeed()) : new float[0];
    }

    boolean mayMatch(StoredMemory memory) {
        return matches(memory, SCORE_TOLERANCE)
                && listOrder.mayFollowCursor(memory)
                && passesFilter(memory, writeTimes.getLatestMs(memory.version()));
    }

    boolean mustMatch(StoredMemory memory) {
        return matches(memory, -SCORE_TOLERANCE)
                && listOrder.mustFollowCursor(memory)
                && passesFilter(memory, writeTimes.getEarliestMs(memory.version()));
    }

    private boolean passesFilter(StoredMemory memory, long updatedAtMs) {
        Filter filter = query.filter();
        return filter == null || (memory.matchesContent(filter) && updatedAtMs >= filter.updatedSinceMs());
    }

    private boolean matches(StoredMemory memory, double scoreError) {
        return switch (query) {
            case Query.ById get -> memory.id().equals(get.id());
            case Query.ByTags list -> memory.hasTags(list.tagMask());
            case Query.ByVector search ->
                memory.hasTags(search.tagMask())
                        && memory.vectorSeed() != 0
                        && (search.minScore() == null || getScore(memory) + scoreError >= search.minScore());
            case Query.ByText search -> memory.hasTags(search.tagMask()) && getScore(memory) > 0;
            case Query.Count count -> memory.hasTags(count.tagMask());
            case Query.Namespaces _ -> false;
        };
    }

    boolean mustPrecede(StoredMemory first, StoredMemory second) {
        if (!hasScores()) {
            return listOrder.mustPrecede(first, second);
        }
        if (keywordScores != null && getScore(first) == getScore(second)) {
            return listOrder.mustPrecede(first, second);
        }
        if (keywordScores == null && first.vectorSeed() == second.vectorSeed()) {
            return ListOrder.precedesById(first.id(), second.id());
        }
        return getScore(first) > getScore(second) + 2 * SCORE_TOLERANCE;
    }

    boolean hasScores() {
        return query instanceof Query.ByVector || keywordScores != null;
    }

    /** Returns the keyword score, or the cosine similarity to the query's vector, in double precision. */
    double getScore(StoredMemory memory) {
        if (keywordScores != null) {
            return keywordScores.getScore(memory);
        }
        return scoreByVectorSeed.computeIfAbsent(memory.vectorSeed(), seed -> {
            float[] vector = Contents.createVector(seed);
            return computeDotProduct(vector, queryVector)
                    / Math.sqrt(computeDotProduct(vector, vector) * computeDotProduct(queryVector, queryVector));
        });
    }

    private static double computeDotProduct(float[] left, float[] right) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += (double) left[i] * right[i];
        }
        return sum;
    }
}
