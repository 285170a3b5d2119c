package io.relaymem.verification.model;

import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.Query;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The BM25 scores of one keyword search, by the formula of docs/reference/search.md and the known words of {@link Contents#createText}. */
final class KeywordScores {
    private final Map<StoredMemory, Double> scores = new HashMap<>();

    /** {@code memories} are all that have not expired. */
    KeywordScores(Query.ByText search, Collection<StoredMemory> memories) {
        double meanLength =
                memories.stream().mapToInt(KeywordScores::countTerms).average().orElse(0);
        double weightSum = 0;
        for (String word : search.text().split(" ", -1)) {
            long frequency = memories.stream()
                    .filter(memory -> countWord(memory, word) > 0)
                    .count();
            double weight = Math.log(1 + (memories.size() - frequency + 0.5) / (frequency + 0.5));
            weightSum += weight;
            for (StoredMemory memory : memories) {
                int count = countWord(memory, word);
                double norm = 1.2 * (0.25 + 0.75 * countTerms(memory) / meanLength);
                scores.merge(memory, weight * count / (count + norm), Double::sum);
            }
        }
        double upperBound = weightSum;
        scores.replaceAll((_, score) -> score / upperBound);
    }

    double getScore(StoredMemory memory) {
        return scores.getOrDefault(memory, 0.0);
    }

    private static int countTerms(StoredMemory memory) {
        return 2 + 2 * Contents.countRepeats(memory.textSeed());
    }

    private static int countWord(StoredMemory memory, String word) {
        return switch (word) {
            case Contents.COMMON_WORD -> 1;
            case Contents.REPEATED_WORD -> Contents.countRepeats(memory.textSeed());
            default -> word.equals(Integer.toString(memory.textSeed())) ? 1 : 0;
        };
    }
}
