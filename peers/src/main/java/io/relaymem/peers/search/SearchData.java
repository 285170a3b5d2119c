package io.relaymem.peers.search;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.collect.Comparators;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.data.Contents;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.peers.search.SearchSystem.Row;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The memories and queries of {@link SearchCommand}, and the right answers. */
final class SearchData {
    /** So a group has 0.1% of a namespace's memories. */
    static final int GROUP_COUNT = 1_000;

    private static final int MIN_QUERY_COUNT = 1_000;

    /** The memories have the first indexes, and the queries the following ones. */
    private final LongFunction<float[]> vectors;

    private final int memoryCount;
    private final long totalCount;

    private record Score(int id, double value) {}

    /** {@code source} is {@code clusters}, {@code topics} or a file of little-endian float32 values. */
    SearchData(String source, int dimension, int namespaceCount, int memoryCount) throws IOException {
        this.memoryCount = memoryCount;
        totalCount = (long) namespaceCount * memoryCount;
        vectors = switch (source) {
            case "clusters" -> createClusters(dimension);
            case "topics" -> new TopicVectors(dimension)::createVector;
            default -> mapFile(Path.of(source), dimension);
        };
    }

    Row createRow(int namespace, int id) {
        return new Row(id, computeGroup(id), vectors.apply((long) namespace * memoryCount + id));
    }

    int getMemoryCount() {
        return memoryCount;
    }

    float[] createQuery(long seed) {
        return vectors.apply(totalCount + seed);
    }

    /** Returns the answer to each of {@code queries}. */
    List<List<Integer>> findNearestIds(int namespace, List<float[]> queries, @Nullable Integer group) {
        List<List<List<Score>>> chunks = IntStream.range(0, Math.ceilDiv(memoryCount, GROUP_COUNT))
                .parallel()
                .mapToObj(chunk -> scoreChunk(namespace, chunk * GROUP_COUNT, queries, group))
                .toList();
        return IntStream.range(0, queries.size())
                .mapToObj(query -> selectBest(chunks.stream().flatMap(chunk -> chunk.get(query).stream())).stream()
                        .map(Score::id)
                        .toList())
                .toList();
    }

    private List<List<Score>> scoreChunk(int namespace, int firstId, List<float[]> queries, @Nullable Integer group) {
        List<Row> rows = IntStream.range(firstId, Math.min(memoryCount, firstId + GROUP_COUNT))
                .filter(id -> group == null || computeGroup(id) == group)
                .mapToObj(id -> createRow(namespace, id))
                .toList();
        double[] norms = rows.stream()
                .mapToDouble(row -> Math.sqrt(multiplyVectors(row.vector(), row.vector())))
                .toArray();
        return queries.stream()
                .map(query -> selectBest(IntStream.range(0, norms.length)
                        .mapToObj(i -> new Score(
                                rows.get(i).id(),
                                multiplyVectors(query, rows.get(i).vector()) / norms[i]))))
                .toList();
    }

    private static List<Score> selectBest(Stream<Score> scores) {
        return scores.collect(
                Comparators.greatest(SearchSystem.RESULT_COUNT, Comparator.comparingDouble(Score::value)));
    }

    private static LongFunction<float[]> createClusters(int dimension) {
        Contents contents = new Contents(
                Workloads.loadWorkload("steady", Map.of("dimension", Integer.toString(dimension)), null), 1);
        return index -> contents.createVector(HashCommon.murmurHash3(index + 1));
    }

    /** The queries repeat the rows that follow the memories. */
    private LongFunction<float[]> mapFile(Path file, int dimension) throws IOException {
        long rowBytes = (long) dimension * Float.BYTES;
        try (FileChannel channel = FileChannel.open(file)) {
            long queryCount = channel.size() / rowBytes - totalCount;
            if (queryCount < MIN_QUERY_COUNT) {
                throw new BenchException("--vectors must have " + MIN_QUERY_COUNT + " more rows than the memories, but "
                        + file + " has " + channel.size() / rowBytes);
            }
            MemorySegment rows = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
            return index -> rows.asSlice(
                            rowBytes * (index < totalCount ? index : totalCount + (index - totalCount) % queryCount),
                            rowBytes)
                    .toArray(ValueLayout.JAVA_FLOAT.withOrder(LITTLE_ENDIAN));
        }
    }

    private static int computeGroup(int id) {
        return Math.floorMod(HashCommon.murmurHash3(id), GROUP_COUNT);
    }

    private static double multiplyVectors(float[] left, float[] right) {
        double product = 0;
        for (int i = 0; i < left.length; i++) {
            product += (double) left[i] * right[i];
        }
        return product;
    }
}
