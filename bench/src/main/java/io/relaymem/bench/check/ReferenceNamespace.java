package io.relaymem.bench.check;

import io.relaymem.bench.check.HistoryEntry.Row;
import io.relaymem.bench.check.HistoryEntry.Sample;
import io.relaymem.bench.check.HistoryEntry.Write;
import io.relaymem.bench.data.Contents;
import io.relaymem.bench.data.Dataset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** One namespace as a plain map, with list and search as full scans in double precision. It shares no code with the engine. */
final class ReferenceNamespace {
    private static final double SCORE_TOLERANCE = 1e-5;
    private static final Comparator<Row> BY_RANK =
            Comparator.comparingDouble(Row::score).reversed().thenComparingInt(Row::key);

    /** A memory that is present. */
    private record StoredMemory(Write write, long tagMask, float[] vector) {}

    private final Dataset dataset;
    private final Map<Integer, StoredMemory> memories = new HashMap<>();

    ReferenceNamespace(Dataset dataset) {
        this.dataset = dataset;
    }

    void applyWrite(Write write) {
        Contents contents = dataset.contents();
        if (write.present()) {
            memories.put(
                    write.key(),
                    new StoredMemory(
                            write,
                            contents.computeTagMask(write.key(), write.revision()),
                            contents.createMemoryVector(write.key(), write.revision())));
        } else {
            memories.remove(write.key());
        }
    }

    /** Describes how {@code sample} differs from the right answer in the current state. */
    Optional<String> findDifference(Sample sample) {
        List<Row> expected = sample.search() ? searchMemories(sample.argument()) : listMemories(sample.argument());
        boolean right = sample.search()
                ? isEquivalentRanking(sample, expected)
                : sample.rows().equals(expected);
        return right ? Optional.empty() : Optional.of("received " + sample.rows() + ", expected " + expected);
    }

    private List<Row> listMemories(long tagMask) {
        return memories.values().stream()
                .filter(memory -> (memory.tagMask() & tagMask) == tagMask)
                .map(StoredMemory::write)
                .sorted(Comparator.comparingLong(Write::index).reversed())
                .limit(dataset.workload().listLimit())
                .map(write -> new Row(write.key(), write.revision(), Double.NaN))
                .toList();
    }

    private List<Row> searchMemories(long vectorSeed) {
        float[] query = dataset.contents().createVector(vectorSeed);
        PriorityQueue<Row> ranking = new PriorityQueue<>(BY_RANK);
        memories.values().forEach(memory -> ranking.add(scoreMemory(memory, query)));
        return Stream.generate(ranking::remove)
                .limit(Math.min(dataset.workload().searchK(), ranking.size()))
                .toList();
    }

    /**
     * Scores are accurate only to the tolerance, so a position may hold another memory than expected if their exact
     * scores are that close. Memories with equal exact scores must still be in the order of their ids.
     */
    private boolean isEquivalentRanking(Sample sample, List<Row> expected) {
        if (sample.rows().size() != expected.size()) {
            return false;
        }
        float[] query = dataset.contents().createVector(sample.argument());
        Map<Double, Integer> lastKeysByScore = new HashMap<>();
        for (int i = 0; i < expected.size(); i++) {
            Row received = sample.rows().get(i);
            StoredMemory memory = memories.get(received.key());
            if (memory == null || memory.write().revision() != received.revision()) {
                return false;
            }
            double exactScore = scoreMemory(memory, query).score();
            Integer tiedKey = lastKeysByScore.put(exactScore, received.key());
            boolean accurate = Math.abs(received.score() - exactScore) <= SCORE_TOLERANCE
                    && Math.abs(expected.get(i).score() - exactScore) <= 2 * SCORE_TOLERANCE;
            if (!accurate || (tiedKey != null && tiedKey >= received.key())) {
                return false;
            }
        }
        return true;
    }

    private static Row scoreMemory(StoredMemory memory, float[] query) {
        float[] vector = memory.vector();
        double dotProduct = 0;
        double vectorSquares = 0;
        double querySquares = 0;
        for (int i = 0; i < query.length; i++) {
            dotProduct += (double) vector[i] * query[i];
            vectorSquares += (double) vector[i] * vector[i];
            querySquares += (double) query[i] * query[i];
        }
        return new Row(
                memory.write().key(), memory.write().revision(), dotProduct / Math.sqrt(vectorSquares * querySquares));
    }
}
