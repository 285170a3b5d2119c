package io.relaymem.mcp;

import io.relaymem.api.Limits;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryFilter;
import io.relaymem.client.Query;
import io.relaymem.mcp.embedding.UnsupportedTextException;
import io.relaymem.mcp.embedding.Vectors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;

/**
 * One call of {@code recall} with a query, which the cluster ranks by keywords and vectors. Vectors are compared only if both
 * represent their texts. Any other memory has the rank that its keywords alone give it.
 */
final class MemorySearch {
    /** {@code similarity} is the cosine of both vectors, or absent if only the words were compared. */
    record Match(Memory memory, OptionalDouble similarity) {}

    record Result(List<Match> matches, List<String> warnings) {}

    private final SemanticMemory memory;
    private final VectorVerifier verifier;
    private final String query;
    private final Selection selection;
    private final int limit;

    /** The memories that have the model's tag, but no valid vector. */
    private final Set<String> invalidIds = new HashSet<>();

    MemorySearch(SemanticMemory memory, VectorVerifier verifier, String query, Selection selection, int limit) {
        this.memory = memory;
        this.verifier = verifier;
        this.query = query;
        this.selection = selection;
        this.limit = limit;
    }

    Result findMatches() {
        float[] vector;
        try {
            vector = memory.embedder().embedText(query);
        } catch (UnsupportedTextException e) {
            return new Result(
                    searchKeywords().stream().map(MemorySearch::createWordMatch).toList(),
                    List.of("The query was matched only by its words: " + e.getMessage() + "."));
        }
        String modelTag = memory.tags().getModelTag();
        long untaggedCount = memory.countMemories(Query.list().withFilter(new MemoryFilter().withoutTags(modelTag)));
        List<Match> matches = searchHybrid(selection.requireTag(modelTag), vector);
        if (untaggedCount == 0 && invalidIds.isEmpty()) {
            return new Result(matches, List.of());
        }
        insertWordMatches(matches, vector);
        return new Result(
                matches.stream().limit(limit).toList(),
                List.of("Memories not searched by meaning, because this model has not embedded their current text: "
                        + (untaggedCount + invalidIds.size())
                        + ". They match only by their words, and `relaymem mcp --reindex` embeds those that it can."));
    }

    /** Widens the search while invalid vectors displace valid ones. */
    private List<Match> searchHybrid(Selection tagged, float[] vector) {
        Query search = tagged.restrictQuery(Query.search(query, vector));
        for (int hitCount = limit; ; hitCount = Math.min(4 * hitCount, Limits.MAX_RESULT_COUNT)) {
            List<Memory> hits = memory.runQuery(search.withLimit(hitCount)).memories();
            List<Match> valid = new ArrayList<>();
            for (int i = 0; i < hits.size() && valid.size() < limit; i++) {
                if (verifier.hasValidVector(hits.get(i))) {
                    valid.add(createScoredMatch(hits.get(i), vector));
                } else {
                    invalidIds.add(hits.get(i).id());
                }
            }
            if (valid.size() == limit || hits.size() < hitCount || hitCount == Limits.MAX_RESULT_COUNT) {
                return valid;
            }
        }
    }

    /** Inserts each keyword match that the hybrid search could not rank. */
    private void insertWordMatches(List<Match> matches, float[] vector) {
        List<Memory> hits = searchKeywords();
        for (int rank = 0; rank < hits.size(); rank++) {
            Memory hit = hits.get(rank);
            if (matches.stream().anyMatch(match -> match.memory().id().equals(hit.id()))) {
                continue;
            }
            if (!hit.tags().contains(memory.tags().getModelTag()) || !verifier.hasValidVector(hit)) {
                matches.add(Math.min(rank, matches.size()), createWordMatch(hit));
            } else if (matches.size() < limit) {
                // A reindex has embedded it since the hybrid search.
                matches.add(createScoredMatch(hit, vector));
            }
        }
    }

    private List<Memory> searchKeywords() {
        return memory.runQuery(selection.restrictQuery(Query.search(query)).withLimit(limit))
                .memories();
    }

    private static Match createWordMatch(Memory hit) {
        return new Match(hit, OptionalDouble.empty());
    }

    private static Match createScoredMatch(Memory hit, float[] vector) {
        return new Match(
                hit, OptionalDouble.of(Vectors.computeSimilarity(Objects.requireNonNull(hit.vector()), vector)));
    }
}
