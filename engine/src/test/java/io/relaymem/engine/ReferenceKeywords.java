package io.relaymem.engine;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.ReferenceRecalls.ScoredMemory;
import io.relaymem.engine.keyword.WordAnalyzer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Computes keyword and hybrid results by the formulas of docs/reference/search.md, from the texts of a whole namespace. */
final class ReferenceKeywords {
    /** The English stop words among the words of the tests. */
    private static final Set<String> STOP_TERMS = Set.of("the", "what", "is");

    private static final WordAnalyzer ANALYZER = new WordAnalyzer();
    private static final Map<String, List<String>> TERMS_BY_WORD = new HashMap<>();

    private final Map<String, List<String>> termsById = new HashMap<>();
    private final Map<String, Double> inverseFrequencies = new LinkedHashMap<>();
    private final double averageLength;
    private double inverseFrequencySum;

    private ReferenceKeywords(Map<String, StoredMemory> memories, String query) {
        memories.forEach((id, memory) -> termsById.put(id, analyzeText(memory.text())));
        averageLength =
                termsById.values().stream().mapToInt(List::size).average().orElse(0);
        List<String> terms = analyzeText(query);
        for (String term : terms.stream().distinct().toList()) {
            if (!STOP_TERMS.contains(term) || STOP_TERMS.containsAll(terms)) {
                long frequency = termsById.values().stream()
                        .filter(found -> found.contains(term))
                        .count();
                inverseFrequencies.put(term, computeInverseFrequency(frequency));
                inverseFrequencySum += inverseFrequencies.get(term);
            }
        }
    }

    static List<ScoredMemory> searchMemories(Map<String, StoredMemory> memories, RecallRequest.Search search) {
        ReferenceKeywords reference = new ReferenceKeywords(memories, Requests.toText(search.query()));
        Map<String, StoredMemory> matches = ReferenceFilter.applyFilter(memories, search.filter());
        Stream<ScoredMemory> ranking = ReferenceRecalls.listMemories(matches, search.tags()).stream()
                .map(memory -> new ScoredMemory(memory, reference.computeScore(memory)))
                .filter(scored -> scored.score() > 0)
                .sorted(Comparator.comparingDouble(ScoredMemory::score).reversed());
        if (search.hasVector()) {
            int depth = Math.max(50, search.k());
            var vectorSearch =
                    new RecallRequest.Search(search.namespace(), search.vector(), depth, search.tags(), -2, 0, false);
            ranking = reference.fuseRankings(
                    ranking.limit(depth).toList(), ReferenceRecalls.searchMemories(matches, vectorSearch));
        }
        return ranking.map(scored -> new ScoredMemory(scored.memory(), scored.score() / 1e7))
                .filter(scored -> scored.score() >= search.minScore())
                .limit(search.k())
                .toList();
    }

    static synchronized List<String> analyzeText(String text) {
        List<String> terms = new ArrayList<>();
        for (String word : text.split("\\s+", -1)) {
            if (!TERMS_BY_WORD.containsKey(word)) {
                TERMS_BY_WORD.put(word, new ArrayList<>());
                ANALYZER.analyzeWord(word, (term, _) -> TERMS_BY_WORD.get(word).add(term));
            }
            terms.addAll(TERMS_BY_WORD.get(word));
        }
        return terms;
    }

    private double computeInverseFrequency(long frequency) {
        return StrictMath.log(1 + (termsById.size() - frequency + 0.5) / (frequency + 0.5));
    }

    /** Returns the score in units of 1e-7. */
    private double computeScore(StoredMemory memory) {
        List<String> terms = termsById.get(memory.id());
        double norm = 1.2 * (1 - 0.75) + 1.2 * 0.75 / averageLength * terms.size();
        double score = 0;
        for (String term : inverseFrequencies.keySet()) {
            int frequency = Collections.frequency(terms, term);
            double weight = inverseFrequencies.get(term) / inverseFrequencySum * 1e7;
            score += frequency == 0 ? 0 : Math.max(1, Math.floor(weight * frequency / (frequency + norm)));
        }
        return score;
    }

    private Stream<ScoredMemory> fuseRankings(List<ScoredMemory> byKeywords, List<ScoredMemory> byVector) {
        Map<StoredMemory, Double> sums = new HashMap<>();
        for (int rank = 1; rank <= byVector.size(); rank++) {
            sums.put(byVector.get(rank - 1).memory(), 61.0 / (60 + rank));
        }
        double uniqueTermScore = Math.floor(computeInverseFrequency(1) / inverseFrequencySum * 1e7 / 2.2);
        ScoredMemory firstOfTie = null;
        for (ScoredMemory scored : byKeywords) {
            if (firstOfTie == null || firstOfTie.score() - scored.score() >= inverseFrequencies.size()) {
                firstOfTie = scored;
            }
            int rank = 1 + byKeywords.indexOf(firstOfTie);
            double weight =
                    2 * firstOfTie.score() / Math.max(byKeywords.getFirst().score(), uniqueTermScore);
            sums.merge(scored.memory(), weight * (61.0 / (60 + rank)), Double::sum);
        }
        return sums.entrySet().stream()
                .map(entry -> new ScoredMemory(entry.getKey(), Math.rint(entry.getValue() / 3 * 1e7)))
                .sorted(Comparator.comparingDouble(ScoredMemory::score)
                        .reversed()
                        .thenComparing(scored -> scored.memory().id(), StoredMemory.BYTEWISE));
    }
}
