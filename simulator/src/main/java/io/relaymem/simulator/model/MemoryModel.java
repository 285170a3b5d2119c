package io.relaymem.simulator.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.WriteStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A plain model of the memories, which keeps every state of every namespace. It shares no code with the engine. */
public final class MemoryModel {
    /** The result of a write. For a failed condition, {@code count} is the index of the failing operation. */
    public record Result(WriteStatus status, int count) {}

    /** Namespace to the index of a change to the memories, by id, after that change. */
    private final Map<String, NavigableMap<Long, Map<String, Memory>>> states = new TreeMap<>();

    /** The ids that each write forgot. It may have remembered them again, as new memories. */
    private final Map<Long, List<String>> forgottenIdsByIndex = new TreeMap<>();

    /** The indexes of the refreshes of each pair of a namespace and an id. */
    private final Map<List<String>, NavigableSet<Long>> refreshIndexes = new HashMap<>();

    /** The wall offset from each index on. */
    private final NavigableMap<Long, Long> wallOffsetsMs = new TreeMap<>(Map.of(0L, 0L));

    /** Changes the expiry time that recalls show, which counts as a change of each namespace that has one. */
    public void applyWallOffset(long index, long offsetMs) {
        wallOffsetsMs.put(index, offsetMs);
        for (String namespace : states.keySet()) {
            Map<String, Memory> memories = getMemories(namespace, index);
            if (memories.values().stream().anyMatch(memory -> memory.expiresAtMs() != Memory.NO_EXPIRY)) {
                getStates(namespace).put(index, memories);
            }
        }
    }

    public Result applyWrite(long index, long timestampMs, WriteRequest request) {
        String namespace = Memory.toText(request.namespace());
        ModelTransaction transaction =
                new ModelTransaction(new TreeMap<>(getMemories(namespace, index)), index, timestampMs);
        Result result = transaction.applyOperations(request.operations());
        if (result.status() == WriteStatus.OK) {
            getStates(namespace).put(index, transaction.memories());
            forgottenIdsByIndex.put(
                    index,
                    request.operations().stream()
                            .filter(Operation.Forget.class::isInstance)
                            .map(operation -> Memory.toText(((Operation.Forget) operation).id()))
                            .toList());
            for (Operation operation : request.operations()) {
                if (operation instanceof Operation.Refresh refresh) {
                    getRefreshIndexes(namespace, Memory.toText(refresh.id())).add(index);
                }
            }
        }
        return result;
    }

    /** Removes the memories of {@code slots} that expire at or before {@code timestampMs}. */
    public void expireSlots(long index, long timestampMs, List<Integer> slots) {
        for (String namespace : states.keySet()) {
            if (slots.contains(HashSlots.computeSlot(namespace.getBytes(UTF_8)))) {
                expireNamespace(index, timestampMs, namespace);
            }
        }
    }

    /** Removes the memories of {@code namespace} that expire at or before {@code timestampMs}. */
    public void expireNamespace(long index, long timestampMs, String namespace) {
        Map<String, Memory> memories = new TreeMap<>(getMemories(namespace, index));
        if (memories.values().removeIf(memory -> memory.expiresAtMs() <= timestampMs)) {
            getStates(namespace).put(index, memories);
        }
    }

    /** Returns the index of the last entry that changed {@code namespace}, or 0. */
    public long getLastChangeIndex(byte[] namespace) {
        return getStates(Memory.toText(namespace)).lastKey();
    }

    /** Returns the index of the last entry that changed any namespace, or 0. */
    public long getLastChangeIndex() {
        return states.values().stream().mapToLong(NavigableMap::lastKey).max().orElse(0);
    }

    /** Returns the names of the namespaces that hold a memory at {@code index}. */
    public List<String> listNamespaces(long index) {
        return states.keySet().stream()
                .filter(namespace -> !getMemories(namespace, index).isEmpty())
                .toList();
    }

    /** Returns the answer to {@code request} in the state at {@code index}. A list has no cursor. */
    public List<Memory> answerRecall(RecallRequest request, long index) {
        long offsetMs = Objects.requireNonNull(wallOffsetsMs.floorEntry(index)).getValue();
        return selectMemories(request, index).stream()
                .map(memory -> memory.shiftExpiry(offsetMs))
                .toList();
    }

    /** Returns the versions of each memory that exists from {@code firstIndex} through {@code lastIndex}, in the first's list order. */
    public List<List<Memory>> listVersions(byte[] namespace, long firstIndex, long lastIndex) {
        String name = Memory.toText(namespace);
        Map<String, List<Memory>> versionsById = new LinkedHashMap<>();
        getMemories(name, firstIndex).values().stream()
                .sorted(createListOrder(name, firstIndex))
                .forEach(memory -> versionsById.put(memory.id(), new ArrayList<>(List.of(memory))));
        getStates(name).subMap(firstIndex, false, lastIndex, true).forEach((index, memories) -> {
            versionsById.keySet().retainAll(memories.keySet());
            forgottenIdsByIndex.getOrDefault(index, List.of()).forEach(versionsById::remove);
            versionsById.forEach((id, versions) -> versions.add(Objects.requireNonNull(memories.get(id))));
        });
        return versionsById.values().stream()
                .map(versions -> versions.stream().distinct().toList())
                .toList();
    }

    private List<Memory> selectMemories(RecallRequest request, long index) {
        Map<String, Memory> memories = getMemories(Memory.toText(request.namespace()), index);
        return switch (request) {
            case RecallRequest.Get get ->
                Stream.ofNullable(memories.get(Memory.toText(get.id()))).toList();
            case RecallRequest.ListByTags list ->
                selectTagged(memories, list.tags())
                        .sorted(createListOrder(Memory.toText(list.namespace()), index))
                        .limit(list.limit())
                        .toList();
            case RecallRequest.Search search ->
                selectTagged(memories, search.tags())
                        .filter(memory -> !memory.vector().isEmpty())
                        .sorted(Comparator.comparingLong(memory -> -computeScaledScore(search.vector(), memory)))
                        .limit(search.k())
                        .toList();
            default -> throw new IllegalArgumentException(request.getClass() + " returns no memories");
        };
    }

    /** Starts with the memory that was last written or refreshed at or before {@code index}. */
    private Comparator<Memory> createListOrder(String namespace, long index) {
        return Comparator.<Memory>comparingLong(memory -> Math.max(
                        memory.version(),
                        Objects.requireNonNull(
                                getRefreshIndexes(namespace, memory.id()).floor(index))))
                .reversed();
    }

    private NavigableSet<Long> getRefreshIndexes(String namespace, String id) {
        return refreshIndexes.computeIfAbsent(List.of(namespace, id), _ -> new TreeSet<>(Set.of(0L)));
    }

    /** Yields the memories in order of id, which a stable sort keeps among ties. */
    private static Stream<Memory> selectTagged(Map<String, Memory> memories, List<byte[]> tags) {
        Set<String> requiredTags = Memory.toTexts(tags);
        return memories.values().stream().filter(memory -> memory.tags().containsAll(requiredTags));
    }

    /** Returns the cosine similarity in units of 1e-7, the resolution at which results are ranked. */
    private static long computeScaledScore(float[] query, Memory memory) {
        List<Float> left = Memory.toList(query);
        List<Float> right = memory.vector();
        return Math.round(computeDotProduct(left, right)
                / Math.sqrt(computeDotProduct(left, left) * computeDotProduct(right, right))
                * 1e7);
    }

    private static double computeDotProduct(List<Float> left, List<Float> right) {
        double sum = 0;
        for (int i = 0; i < left.size(); i++) {
            sum += (double) left.get(i) * right.get(i);
        }
        return sum;
    }

    private Map<String, Memory> getMemories(String namespace, long index) {
        return Objects.requireNonNull(getStates(namespace).floorEntry(index)).getValue();
    }

    private NavigableMap<Long, Map<String, Memory>> getStates(String namespace) {
        return states.computeIfAbsent(namespace, _ -> new TreeMap<>(Map.of(0L, Map.of())));
    }
}
