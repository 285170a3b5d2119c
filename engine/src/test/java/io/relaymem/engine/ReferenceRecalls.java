package io.relaymem.engine;

import static io.relaymem.engine.Requests.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks a recall's result by filtering and sorting a whole namespace of the {@link ReferenceEngine}. */
final class ReferenceRecalls {
    record ScoredMemory(StoredMemory memory, double score) {}

    private ReferenceRecalls() {}

    /** Checks any recall but a list with a cursor. */
    static void checkResult(
            Map<String, Map<String, StoredMemory>> namespaces, RecallRequest request, RecallResult actual) {
        Map<String, StoredMemory> memories = namespaces.getOrDefault(toText(request.namespace()), Map.of());
        switch (request) {
            case RecallRequest.Get get ->
                assertThat(actual.memories)
                        .isEqualTo(Stream.ofNullable(memories.get(toText(get.id())))
                                .toList());
            case RecallRequest.ListByTags list -> {
                List<StoredMemory> expected =
                        listMemories(ReferenceFilter.applyFilter(memories, list.filter()), list.tags());
                assertThat(actual.memories)
                        .isEqualTo(expected.stream().limit(list.limit()).toList());
                assertThat(actual.cursor != null).isEqualTo(expected.size() > list.limit());
            }
            case RecallRequest.ListByTime list ->
                assertThat(actual.memories)
                        .isEqualTo(filterByTags(ReferenceFilter.applyFilter(memories, list.filter()), list.tags())
                                .sorted(Comparator.comparingLong(StoredMemory::updatedAtMs)
                                        .reversed()
                                        .thenComparing(StoredMemory::id, StoredMemory.BYTEWISE))
                                .limit(list.limit())
                                .toList());
            case RecallRequest.Count count ->
                assertThat(actual.matchCount)
                        .isEqualTo(filterByTags(ReferenceFilter.applyFilter(memories, count.filter()), count.tags())
                                .count());
            case RecallRequest.ListNamespaces listing -> checkNamespaces(namespaces, listing, actual);
            case RecallRequest.AcrossNamespaces across -> checkAcrossNamespaces(namespaces, across, actual);
            case RecallRequest.Search search -> {
                List<ScoredMemory> expected = search.query() == null
                        ? searchMemories(ReferenceFilter.applyFilter(memories, search.filter()), search)
                        : ReferenceKeywords.searchMemories(memories, search);
                assertThat(actual.memories)
                        .isEqualTo(expected.stream().map(ScoredMemory::memory).toList());
                assertThat(actual.scores)
                        .isEqualTo(expected.stream().map(ScoredMemory::score).toList());
            }
        }
    }

    private static void checkAcrossNamespaces(
            Map<String, Map<String, StoredMemory>> namespaces,
            RecallRequest.AcrossNamespaces request,
            RecallResult actual) {
        record Row(String namespace, StoredMemory memory, double score) {}
        boolean isSearch = request.vector() != null;
        Comparator<Row> rank = isSearch
                ? Comparator.comparingDouble(Row::score)
                : Comparator.<Row>comparingLong(row -> row.memory().updatedAtMs())
                        .thenComparingLong(row -> row.memory().version());
        List<Row> expected = namespaces.keySet().stream()
                .filter(name -> name.startsWith(toText(request.prefix())))
                .flatMap(name -> filterByTags(
                                ReferenceFilter.applyFilter(namespaces.get(name), request.filter()), request.tags())
                        .filter(memory -> !isSearch || !memory.vector().isEmpty())
                        .map(memory ->
                                new Row(name, memory, isSearch ? computeScore(request.vector(), memory.vector()) : 0)))
                .filter(row -> !isSearch || row.score() >= request.minScore())
                .sorted(rank.reversed()
                        .thenComparing(Row::namespace, StoredMemory.BYTEWISE)
                        .thenComparing(row -> row.memory().id(), StoredMemory.BYTEWISE))
                .limit(request.limit())
                .toList();
        assertThat(actual.memories).isEqualTo(expected.stream().map(Row::memory).toList());
        assertThat(actual.memoryNamespaces)
                .isEqualTo(expected.stream().map(Row::namespace).toList());
        assertThat(actual.scores)
                .isEqualTo(
                        expected.stream().filter(_ -> isSearch).map(Row::score).toList());
    }

    private static void checkNamespaces(
            Map<String, Map<String, StoredMemory>> namespaces,
            RecallRequest.ListNamespaces listing,
            RecallResult actual) {
        String cursor = listing.cursor() == null ? "" : toText(listing.cursor());
        List<String> expected = namespaces.keySet().stream()
                .filter(name -> !namespaces.get(name).isEmpty() && name.startsWith(toText(listing.prefix())))
                .filter(name -> StoredMemory.BYTEWISE.compare(name, cursor) > 0)
                .sorted(StoredMemory.BYTEWISE)
                .toList();
        assertThat(actual.namespaces)
                .isEqualTo(expected.stream().limit(listing.limit()).toList());
        assertThat(actual.cursor)
                .isEqualTo(expected.size() > listing.limit() ? Requests.toBytes(actual.namespaces.getLast()) : null);
    }

    static List<StoredMemory> listMemories(Map<String, StoredMemory> memories, List<byte[]> tags) {
        return filterByTags(memories, tags)
                .sorted(Comparator.comparingLong(StoredMemory::writeIndex)
                        .reversed()
                        .thenComparing(StoredMemory::id, StoredMemory.BYTEWISE))
                .toList();
    }

    static List<ScoredMemory> searchMemories(Map<String, StoredMemory> memories, RecallRequest.Search search) {
        return filterByTags(memories, search.tags())
                .filter(memory -> !memory.vector().isEmpty())
                .map(memory -> new ScoredMemory(memory, computeScore(search.vector(), memory.vector())))
                .filter(scored -> scored.score() >= search.minScore())
                .sorted(Comparator.comparingDouble(ScoredMemory::score)
                        .reversed()
                        .thenComparing(scored -> scored.memory().id(), StoredMemory.BYTEWISE))
                .limit(search.k())
                .toList();
    }

    private static Stream<StoredMemory> filterByTags(Map<String, StoredMemory> memories, List<byte[]> tags) {
        List<String> required = tags.stream().map(Requests::toText).toList();
        return memories.values().stream().filter(memory -> memory.tags().containsAll(required));
    }

    private static double computeScore(float[] query, List<Float> vector) {
        double product = 0;
        double querySquares = 0;
        double vectorSquares = 0;
        for (int i = 0; i < query.length; i++) {
            double component = vector.get(i);
            product += component * query[i];
            querySquares += (double) query[i] * query[i];
            vectorSquares += component * component;
        }
        return Math.round(product / Math.sqrt(querySquares * vectorSquares) * 1e7) / 1e7;
    }
}
