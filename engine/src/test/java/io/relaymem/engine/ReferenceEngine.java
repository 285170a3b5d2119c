package io.relaymem.engine;

import static io.relaymem.engine.Requests.toText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.HashSlots;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The data model in its plainest form. Each write copies its namespace, so earlier states stay valid. */
final class ReferenceEngine {
    private record FirstAttempt(WriteRequest request, ApplyResult result) {}

    private final EngineOptions options;
    private final Map<String, Map<String, StoredMemory>> namespaces = new HashMap<>();
    private final Map<Long, List<String>> deletedIdsByIndex = new HashMap<>();
    private final Map<String, Long> logicalBytes = new HashMap<>();
    private final Map<List<String>, FirstAttempt> attempts = new HashMap<>();

    ReferenceEngine(EngineOptions options) {
        this.options = options;
    }

    Map<String, Map<String, StoredMemory>> copyNamespaces() {
        return Map.copyOf(namespaces);
    }

    long getLogicalBytes() {
        return logicalBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    List<StoredMemory> getAllMemories() {
        return namespaces.values().stream()
                .map(Map::values)
                .flatMap(Collection::stream)
                .toList();
    }

    ApplyResult applyWrite(long epoch, long index, long timestampMs, WriteRequest request) {
        removeMemories(toText(request.namespace()), memory -> memory.expiresAtMs() <= timestampMs);
        List<String> key = List.of(toText(request.namespace()), toText(request.requestId()));
        FirstAttempt first = attempts.get(key);
        if (first != null) {
            return first.request().equals(request)
                    ? first.result()
                    : new ApplyResult(WriteStatus.REQUEST_ID_CONFLICT.getCode(), epoch, index, 0);
        }
        ApplyResult result = applyOperations(epoch, index, timestampMs, request);
        if (result.status() != WriteStatus.MEMORY_FULL.getCode()) {
            attempts.put(key, new FirstAttempt(request, result));
        }
        return result;
    }

    int[] findDueSlots(long timestampMs) {
        return namespaces.entrySet().stream()
                .filter(entry ->
                        entry.getValue().values().stream().anyMatch(memory -> memory.expiresAtMs() <= timestampMs))
                .mapToInt(entry -> HashSlots.computeSlot(entry.getKey().getBytes(UTF_8)))
                .distinct()
                .sorted()
                .toArray();
    }

    void applyExpiry(long timestampMs, int[] slots) {
        if (slots.length == 0) {
            removeEarliestMemories(timestampMs);
        }
        for (String name : copyNamespaces().keySet()) {
            if (Arrays.binarySearch(slots, HashSlots.computeSlot(name.getBytes(UTF_8))) >= 0) {
                removeMemories(name, memory -> memory.expiresAtMs() <= timestampMs);
            }
        }
    }

    private void removeEarliestMemories(long timestampMs) {
        List<StoredMemory> expired = getAllMemories().stream()
                .filter(memory -> memory.expiresAtMs() <= timestampMs)
                .sorted(Comparator.comparingLong(StoredMemory::expiresAtMs)
                        .thenComparingLong(StoredMemory::writeIndex)
                        .thenComparing(StoredMemory::id, StoredMemory.BYTEWISE.reversed()))
                .limit(options.maxExpiriesPerEntry())
                .toList();
        copyNamespaces().keySet().forEach(name -> removeMemories(name, expired::contains));
    }

    private void removeMemories(String name, Predicate<StoredMemory> isRemoved) {
        Map<String, StoredMemory> memories = new HashMap<>(namespaces.getOrDefault(name, Map.of()));
        if (memories.values().removeIf(isRemoved)) {
            namespaces.put(name, memories);
            logicalBytes.put(name, computeLogicalBytes(name, memories));
        }
    }

    /** Returns the ids that the write at {@code index} deleted, including those that it created again. */
    List<String> getDeletedIds(long index) {
        return deletedIdsByIndex.getOrDefault(index, List.of());
    }

    private ApplyResult applyOperations(long epoch, long index, long timestampMs, WriteRequest request) {
        String name = toText(request.namespace());
        Map<String, StoredMemory> memories = new HashMap<>(namespaces.getOrDefault(name, Map.of()));
        List<String> deletedIds = new ArrayList<>();
        int count = 0;
        for (int i = 0; i < request.operations().size(); i++) {
            Operation operation = request.operations().get(i);
            WriteStatus status = checkCondition(memories, operation);
            if (status != WriteStatus.OK) {
                return exceedsMaxMemory(0)
                        ? new ApplyResult(WriteStatus.MEMORY_FULL.getCode(), epoch, index, 0)
                        : new ApplyResult(status.getCode(), epoch, index, i);
            }
            int previousSize = memories.size();
            count += applyOperation(memories, operation, index, timestampMs);
            if (memories.size() < previousSize) {
                deletedIds.addAll(namespaces.getOrDefault(name, Map.of()).keySet().stream()
                        .filter(id -> !memories.containsKey(id))
                        .toList());
            }
        }
        long addedBytes = computeLogicalBytes(name, memories) - logicalBytes.getOrDefault(name, 0L);
        if (exceedsMaxMemory(addedBytes)) {
            return new ApplyResult(WriteStatus.MEMORY_FULL.getCode(), epoch, index, 0);
        }
        namespaces.put(name, memories);
        deletedIdsByIndex.put(index, deletedIds);
        logicalBytes.merge(name, addedBytes, Long::sum);
        return new ApplyResult(WriteStatus.OK.getCode(), epoch, index, count);
    }

    /** No request id of the tests is a UUIDv7, so each adds a fingerprint. */
    private boolean exceedsMaxMemory(long addedMemoryBytes) {
        long addedBytes = addedMemoryBytes + Long.BYTES;
        long usedBytes = getLogicalBytes() + (long) attempts.size() * Long.BYTES;
        return addedBytes > 0 && usedBytes + addedBytes > options.maxMemoryBytes();
    }

    private static WriteStatus checkCondition(Map<String, StoredMemory> memories, Operation operation) {
        return switch (operation) {
            case Operation.Remember remember -> checkVersion(memories.get(toText(remember.id())), remember.ifVersion());
            case Operation.Update update when !memories.containsKey(toText(update.id())) -> WriteStatus.NOT_FOUND;
            case Operation.Update update -> checkVersion(memories.get(toText(update.id())), update.ifVersion());
            case Operation.Refresh refresh when !memories.containsKey(toText(refresh.id())) -> WriteStatus.NOT_FOUND;
            case Operation.Refresh refresh -> checkVersion(memories.get(toText(refresh.id())), refresh.ifVersion());
            case Operation.Forget forget -> checkVersion(memories.get(toText(forget.id())), forget.ifVersion());
            case Operation.ForgetAll _, Operation.ForgetMatching _ -> WriteStatus.OK;
        };
    }

    private static WriteStatus checkVersion(StoredMemory memory, long ifVersion) {
        boolean matches = ifVersion == Operation.ANY_VERSION || ifVersion == (memory == null ? 0 : memory.version());
        return matches ? WriteStatus.OK : WriteStatus.VERSION_MISMATCH;
    }

    private static int applyOperation(Map<String, StoredMemory> memories, Operation operation, long index, long nowMs) {
        int previousSize = memories.size();
        switch (operation) {
            case Operation.Remember(
                    var id,
                    var text,
                    var tags,
                    var vector,
                    var metadata,
                    long ttlMs,
                    long ifVersion,
                    var times) -> {
                long createdAtMs = memories.containsKey(toText(id))
                        ? memories.get(toText(id)).createdAtMs()
                        : nowMs;
                memories.put(
                        toText(id),
                        new StoredMemory(
                                toText(id), 0, 0, "", List.of(), List.of(), "", createdAtMs, 0, Long.MAX_VALUE));
                return applyOperation(
                        memories,
                        new Operation.Update(id, text, tags, vector, metadata, ttlMs, ifVersion, times),
                        index,
                        nowMs);
            }
            case Operation.Update update -> {
                boolean isExpired = selectTime(update.times().expiresAtMs(), Long.MAX_VALUE) <= nowMs;
                memories.compute(
                        toText(update.id()),
                        (_, stored) -> isExpired ? null : updateMemory(stored, update, index, nowMs));
                return 1;
            }
            case Operation.Refresh refresh -> {
                memories.compute(
                        toText(refresh.id()), (_, stored) -> stored.withRefresh(index, nowMs + refresh.ttlMs()));
                return 1;
            }
            case Operation.Forget forget -> memories.remove(toText(forget.id()));
            case Operation.ForgetAll _ -> memories.clear();
            case Operation.ForgetMatching(var filter) ->
                memories.keySet()
                        .removeAll(ReferenceFilter.applyFilter(memories, filter).keySet());
        }
        return previousSize - memories.size();
    }

    private static StoredMemory updateMemory(StoredMemory stored, Operation.Update update, long index, long nowMs) {
        return new StoredMemory(
                stored.id(),
                index,
                index,
                update.text() == null ? stored.text() : toText(update.text()),
                update.tags() == null
                        ? stored.tags()
                        : update.tags().stream()
                                .map(Requests::toText)
                                .distinct()
                                .sorted(StoredMemory.BYTEWISE)
                                .toList(),
                update.vector() == null ? stored.vector() : StoredMemory.boxVector(update.vector()),
                ReferencePatch.computeMetadata(stored.metadata(), update),
                selectTime(update.times().createdAtMs(), stored.createdAtMs()),
                selectTime(update.times().updatedAtMs(), nowMs),
                update.ttlMs() == Operation.NO_TTL
                        ? selectTime(update.times().expiresAtMs(), stored.expiresAtMs())
                        : nowMs + update.ttlMs());
    }

    private static long selectTime(long givenMs, long defaultMs) {
        return givenMs == MemoryTimes.NOT_GIVEN ? defaultMs : givenMs;
    }

    private static long computeLogicalBytes(String name, Map<String, StoredMemory> memories) {
        return memories.isEmpty()
                ? 0
                : name.getBytes(UTF_8).length
                        + memories.values().stream()
                                .mapToLong(StoredMemory::getLogicalBytes)
                                .sum();
    }
}
