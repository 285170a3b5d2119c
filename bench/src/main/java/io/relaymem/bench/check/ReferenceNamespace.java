package io.relaymem.bench.check;

import com.google.common.collect.Comparators;
import io.relaymem.bench.check.ExpiryChecker.ExpiringMemory;
import io.relaymem.bench.check.HistoryEntry.Row;
import io.relaymem.bench.check.HistoryEntry.Sample;
import io.relaymem.bench.check.HistoryEntry.Write;
import io.relaymem.bench.data.Dataset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One namespace as a plain map, with list and search as full scans in double precision. It shares no code with the engine. */
final class ReferenceNamespace {
    private static final double SCORE_TOLERANCE = 1e-5;
    private static final Comparator<Row> BY_RANK =
            Comparator.comparingDouble(Row::score).reversed().thenComparingInt(Row::key);

    /** A memory that was written and not forgotten. Most are replaced before a search needs their vector. */
    private final class StoredMemory {
        private final Write write;
        private final long tagMask;
        private final @Nullable ExpiringMemory expiry;
        private @Nullable ReferenceVector vector;
        private @Nullable List<String> terms;

        StoredMemory(Write write) {
            this.write = write;
            tagMask = dataset.contents().computeTagMask(write.key(), write.revision());
            expiry = expiries.findMemory(write);
        }

        ReferenceFusion.Document toDocument(ReferenceVector query, long requiredTags) {
            if (terms == null) {
                terms = ReferenceFusion.analyzeText(dataset.contents().createText(write.key(), write.revision()));
            }
            return new ReferenceFusion.Document(
                    computeScore(query), write.index(), terms, (tagMask & requiredTags) == requiredTags);
        }

        Row computeScore(ReferenceVector query) {
            if (vector == null) {
                vector = new ReferenceVector(dataset.contents().createMemoryVector(write.key(), write.revision()));
            }
            return new Row(write.key(), write.revision(), vector.computeCosine(query));
        }
    }

    private final Dataset dataset;
    private final ExpiryChecker expiries;
    private final Map<Integer, StoredMemory> memories = new HashMap<>();

    ReferenceNamespace(Dataset dataset, ExpiryChecker expiries) {
        this.dataset = dataset;
        this.expiries = expiries;
    }

    void applyWrite(Write write) {
        if (write.present()) {
            memories.put(write.key(), new StoredMemory(write));
        } else {
            memories.remove(write.key());
        }
    }

    /** Describes how {@code sample} differs from the right answer in the current state. */
    Optional<String> findDifference(Sample sample) {
        List<Row> expected;
        boolean right;
        if (sample.search()) {
            ReferenceVector query = new ReferenceVector(dataset.contents().createVector(sample.argument()));
            byte[] text = dataset.contents().createQuery(sample.argument());
            expected = text == null ? searchMemories(sample, query) : fuseRankings(sample, text, query);
            right = text == null
                    ? isEquivalentRanking(sample, expected, query)
                    : sample.rows().equals(expected);
        } else {
            expected = listMemories(sample);
            right = sample.rows().equals(expected);
        }
        return right ? Optional.empty() : Optional.of("received " + sample.rows() + ", expected " + expected);
    }

    /** A memory that {@code sample} contains is never among those that it may omit: it was observed at that index. */
    private Stream<StoredMemory> selectMemories(Sample sample, long tagMask) {
        return memories.values().stream()
                .filter(memory -> (memory.tagMask & tagMask) == tagMask
                        && (memory.expiry == null || !memory.expiry.mayBeAbsentIn(sample)));
    }

    private List<Row> listMemories(Sample sample) {
        return selectMemories(sample, sample.argument())
                .map(memory -> memory.write)
                .sorted(Comparator.comparingLong(Write::index).reversed())
                .limit(dataset.workload().listLimit())
                .map(write -> new Row(write.key(), write.revision(), Double.NaN))
                .toList();
    }

    private List<Row> searchMemories(Sample sample, ReferenceVector query) {
        return selectMemories(sample, dataset.contents().computeSearchTagMask(sample.argument()))
                .map(memory -> memory.computeScore(query))
                .collect(Comparators.least(dataset.workload().searchK(), BY_RANK));
    }

    private List<Row> fuseRankings(Sample sample, byte[] text, ReferenceVector query) {
        long requiredTags = dataset.contents().computeSearchTagMask(sample.argument());
        return ReferenceFusion.rankDocuments(
                memories.values().stream()
                        .map(memory -> memory.toDocument(query, requiredTags))
                        .toList(),
                text,
                dataset.workload().searchK());
    }

    /**
     * Scores are accurate only to the tolerance, so a position may hold another memory than expected if their exact
     * scores are that close. Memories with equal exact scores must still be in the order of their ids.
     */
    private boolean isEquivalentRanking(Sample sample, List<Row> expected, ReferenceVector query) {
        if (sample.rows().size() != expected.size()) {
            return false;
        }
        Map<Double, Integer> lastKeysByScore = new HashMap<>();
        for (int i = 0; i < expected.size(); i++) {
            Row received = sample.rows().get(i);
            StoredMemory memory = memories.get(received.key());
            if (memory == null || memory.write.revision() != received.revision()) {
                return false;
            }
            double exactScore = memory.computeScore(query).score();
            Integer tiedKey = lastKeysByScore.put(exactScore, received.key());
            boolean accurate = Math.abs(received.score() - exactScore) <= SCORE_TOLERANCE
                    && Math.abs(expected.get(i).score() - exactScore) <= 2 * SCORE_TOLERANCE;
            if (!accurate || (tiedKey != null && tiedKey >= received.key())) {
                return false;
            }
        }
        return true;
    }
}
