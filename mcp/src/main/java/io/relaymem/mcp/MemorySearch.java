package io.relaymem.mcp;

import io.relaymem.api.Limits;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryFilter;
import io.relaymem.client.Query;
import io.relaymem.mcp.EmbeddingTags.VectorState;
import io.relaymem.mcp.embedding.UnsupportedTextException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One call of {@code recall} with a query. Vectors are compared only if both represent their texts. Any other memory
 * matches if it contains the query's words.
 */
final class MemorySearch {
    static final int MAX_SCANNED_COUNT = 5_000;

    /** The score of {@code memory} has no meaning if {@code isWordMatch}. */
    record Match(Memory memory, boolean isWordMatch) {}

    record Result(List<Match> matches, List<String> warnings) {}

    private final SemanticMemory memory;
    private final VectorVerifier verifier;
    private final String query;
    private final Selection selection;
    private final int limit;
    private final WordMatcher wordMatcher;
    private final List<String> warnings = new ArrayList<>();

    /** The memories that have the model's tag, but no valid vector. */
    private final Set<String> invalidIds = new HashSet<>();

    /** Shortest first, because the query covers most of such a text. */
    private final NavigableSet<Memory> wordMatches = new TreeSet<>(
            Comparator.comparingInt((Memory match) -> match.text().length()).thenComparing(Memory::id));

    MemorySearch(SemanticMemory memory, VectorVerifier verifier, String query, Selection selection, int limit) {
        this.memory = memory;
        this.verifier = verifier;
        this.query = query;
        this.selection = selection;
        this.limit = limit;
        this.wordMatcher = new WordMatcher(query);
    }

    Result findMatches() {
        List<Memory> similar = List.of();
        try {
            float[] vector = memory.embedder().embedText(query);
            // The search comes last, so that it finds a memory that a reindex embeds during the scans.
            long untaggedCount = scanUnembeddedMemories();
            scanEditedMemories();
            similar = searchVectors(vector);
            reportUnsearched(untaggedCount + invalidIds.size());
        } catch (UnsupportedTextException e) {
            warnings.add("The query was matched only by its exact words: " + e.getMessage()
                    + ". Use single keywords, or list the memories with a recall without a query.");
            scanWords(selection);
        }
        Set<String> returnedIds = new HashSet<>();
        List<Match> matches = Stream.concat(
                        wordMatches.stream().map(match -> new Match(match, true)),
                        similar.stream().map(match -> new Match(match, false)))
                .filter(match -> returnedIds.add(match.memory().id()))
                .limit(limit)
                .toList();
        return new Result(matches, warnings.stream().distinct().toList());
    }

    /** Widens the search while invalid vectors displace valid ones. */
    private List<Memory> searchVectors(float[] vector) {
        Query search = selectTagged().restrictQuery(Query.search(vector));
        for (int hitCount = limit; ; hitCount = Math.min(4 * hitCount, Limits.MAX_RESULT_COUNT)) {
            List<Memory> hits = memory.runQuery(search.withLimit(hitCount)).memories();
            List<Memory> valid = new ArrayList<>();
            for (int i = 0; i < hits.size() && valid.size() < limit; i++) {
                if (verifier.hasValidVector(hits.get(i))) {
                    valid.add(hits.get(i));
                } else {
                    addInvalid(hits.get(i));
                }
            }
            if (valid.size() == limit || hits.size() < hitCount || hitCount == Limits.MAX_RESULT_COUNT) {
                return valid;
            }
        }
    }

    private void scanEditedMemories() {
        scanMemories(selectTagged(), stored -> {
            VectorState state = memory.tags().classifyVector(stored);
            if (state == VectorState.OUTDATED
                    || state == VectorState.FOREIGN
                    || (stored.text().equals(query) && !verifier.hasValidVector(stored))) {
                addInvalid(stored);
            }
        });
    }

    /** Returns the number of memories without the model's tag. */
    private long scanUnembeddedMemories() {
        String modelTag = memory.tags().getModelTag();
        long untaggedCount = memory.countMemories(Query.list().withFilter(new MemoryFilter().withoutTags(modelTag)));
        if (untaggedCount > 0) {
            scanWords(selection.excludeTag(modelTag));
        }
        return untaggedCount;
    }

    private void reportUnsearched(long unsearchedCount) {
        if (unsearchedCount > 0) {
            warnings.add("Memories not searched by meaning, because this model has not embedded their current text: "
                    + unsearchedCount
                    + ". They match only by exact words. A recall without a query lists them, and"
                    + " `relaymem mcp --reindex` embeds those that it can.");
        }
    }

    private void scanWords(Selection scanned) {
        scanMemories(scanned, this::matchWords);
    }

    private void scanMemories(Selection scanned, Consumer<Memory> visitor) {
        if (!memory.visitMemories(scanned.restrictQuery(Query.list()), MAX_SCANNED_COUNT, visitor)) {
            warnings.add("Only the newest " + MAX_SCANNED_COUNT
                    + " were compared by words; tags or a filter select others.");
        }
    }

    private void addInvalid(Memory stored) {
        if (invalidIds.add(stored.id())) {
            matchWords(stored);
        }
    }

    private void matchWords(Memory stored) {
        if (wordMatcher.matchesText(stored.text()) && wordMatches.add(stored) && wordMatches.size() > limit) {
            wordMatches.pollLast();
        }
    }

    private Selection selectTagged() {
        return selection.requireTag(memory.tags().getModelTag());
    }
}
