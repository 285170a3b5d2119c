package io.relaymem.bench.check;

import io.relaymem.bench.check.HistoryEntry.Row;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Ranks a hybrid search by the formulas of docs/reference/search.md, for the generated texts. Scores are in units of 1e-7 until the end. */
final class ReferenceFusion {
    private static final Pattern PART = Pattern.compile("[0-9]+|[a-z]+");
    private static final double SCALE = 1e7;
    private static final int MIN_DEPTH = 50;

    /** A memory of the namespace. The score of {@code row} is its cosine similarity. */
    record Document(Row row, long index, List<String> terms, boolean hasRequiredTags) {}

    private record Scored(Row row, long index, double score) {}

    private ReferenceFusion() {}

    static List<String> analyzeText(byte[] text) {
        List<String> terms = new ArrayList<>();
        for (String word : new String(text, StandardCharsets.US_ASCII).split(" ", -1)) {
            List<String> parts =
                    PART.matcher(word).results().map(MatchResult::group).toList();
            terms.addAll(parts);
            // No query has a pair of parts, so only their number matters.
            terms.addAll(Collections.nCopies(Math.max(0, parts.size() - 1), ""));
        }
        return terms;
    }

    static List<Row> rankDocuments(List<Document> documents, byte[] query, int k) {
        List<String> terms = analyzeText(query).stream().distinct().toList();
        double[] weights = new double[terms.size()];
        double weightSum = 0;
        for (int i = 0; i < weights.length; i++) {
            String term = terms.get(i);
            weights[i] = computeWeight(
                    documents.stream()
                            .filter(document -> document.terms.contains(term))
                            .count(),
                    documents.size());
            weightSum += weights[i];
        }
        double meanLength = documents.stream()
                .mapToInt(document -> document.terms.size())
                .average()
                .orElse(0);
        List<Scored> byKeywords = new ArrayList<>();
        List<Scored> byVector = new ArrayList<>();
        for (Document document :
                documents.stream().filter(Document::hasRequiredTags).toList()) {
            double norm = 1.2 * (1 - 0.75) + 1.2 * 0.75 / meanLength * document.terms.size();
            double score = 0;
            for (int i = 0; i < weights.length; i++) {
                int count = Collections.frequency(document.terms, terms.get(i));
                score += Math.floor(weights[i] / weightSum * SCALE * count / (count + norm));
            }
            byKeywords.add(new Scored(document.row, document.index, score));
            byVector.add(new Scored(document.row, 0, Math.rint(document.row.score() * SCALE)));
        }
        int depth = Math.max(k, MIN_DEPTH);
        double uniqueTermScore = Math.floor(computeWeight(1, documents.size()) / weightSum * SCALE / 2.2);
        Map<Row, Double> sums = sumReciprocals(
                selectBest(byVector.stream(), depth),
                selectBest(byKeywords.stream().filter(scored -> scored.score > 0), depth),
                uniqueTermScore,
                terms.size());
        return selectBest(
                        sums.entrySet().stream()
                                .map(sum -> new Scored(sum.getKey(), 0, Math.rint(sum.getValue() / 3 * SCALE))),
                        k)
                .stream()
                .map(scored -> new Row(scored.row.key(), scored.row.revision(), scored.score / SCALE))
                .toList();
    }

    private static Map<Row, Double> sumReciprocals(
            List<Scored> byVector, List<Scored> byKeywords, double uniqueTermScore, int termCount) {
        Map<Row, Double> sums = new HashMap<>();
        for (int i = 0; i < byVector.size(); i++) {
            sums.put(byVector.get(i).row, 61.0 / (61 + i));
        }
        for (int i = 0, rank = 0; i < byKeywords.size(); i++) {
            rank = byKeywords.get(rank).score - byKeywords.get(i).score < termCount ? rank : i;
            double weight = 2 * byKeywords.get(rank).score / Math.max(byKeywords.getFirst().score, uniqueTermScore);
            sums.merge(byKeywords.get(i).row, weight * (61.0 / (61 + rank)), Double::sum);
        }
        return sums;
    }

    private static double computeWeight(long frequency, int documentCount) {
        return StrictMath.log(1 + (documentCount - frequency + 0.5) / (frequency + 0.5));
    }

    private static List<Scored> selectBest(Stream<Scored> candidates, int count) {
        return candidates
                .sorted(Comparator.comparingDouble(Scored::score)
                        .thenComparingLong(Scored::index)
                        .reversed()
                        .thenComparingInt(scored -> scored.row.key()))
                .limit(count)
                .toList();
    }
}
