package io.relaymem.peers.search;

import com.google.common.collect.Comparators;
import io.relaymem.bench.data.Contents;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.peers.search.SearchSystem.Row;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The memories and queries of {@link SearchCommand}, with the vectors of the workload {@code steady}, and the right answers. */
final class SearchData {
    /** So a group has 0.1% of a namespace's memories. */
    static final int GROUP_COUNT = 1_000;

    private final Contents contents;
    private final int memoryCount;

    private record Score(int id, double value) {}

    SearchData(int dimension, int memoryCount) {
        contents = new Contents(
                Workloads.loadWorkload("steady", Map.of("dimension", Integer.toString(dimension)), null), 1);
        this.memoryCount = memoryCount;
    }

    Row createRow(int namespace, int id) {
        return new Row(id, computeGroup(id), contents.createMemoryVector(id, namespace + 1));
    }

    float[] createQuery(long seed) {
        return contents.createVector(HashCommon.murmurHash3(seed + 1));
    }

    List<Integer> findNearestIds(int namespace, float[] query, @Nullable Integer group) {
        return IntStream.range(0, memoryCount)
                .parallel()
                .filter(id -> group == null || computeGroup(id) == group)
                .mapToObj(id -> new Score(
                        id, computeScore(query, createRow(namespace, id).vector())))
                .collect(Comparators.greatest(SearchSystem.RESULT_COUNT, Comparator.comparingDouble(Score::value)))
                .stream()
                .map(Score::id)
                .toList();
    }

    private static int computeGroup(int id) {
        return Math.floorMod(HashCommon.murmurHash3(id), GROUP_COUNT);
    }

    /** Returns the cosine similarity times the query's norm. */
    private static double computeScore(float[] query, float[] vector) {
        double product = 0;
        double squares = 0;
        for (int i = 0; i < query.length; i++) {
            product += (double) query[i] * vector[i];
            squares += (double) vector[i] * vector[i];
        }
        return product / Math.sqrt(squares);
    }
}
