package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;
import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Limits;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.keyword.Bm25Ranking;
import io.relaymem.engine.query.CountScan;
import io.relaymem.engine.query.KeywordScan;
import io.relaymem.engine.query.ListScan;
import io.relaymem.engine.query.NamespaceListing;
import io.relaymem.engine.query.Scan;
import io.relaymem.engine.query.SearchScan;
import io.relaymem.engine.snapshot.SnapshotPlanner;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Pin;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves writes deterministically with the steps of long scans, which threads do only by chance. */
final class PinnedScanTest {
    private static final int DIMENSION = 512;
    private static final EngineOptions OPTIONS = EngineDriver.createOptions(DIMENSION);

    private final SplittableRandom random = new SplittableRandom(1);
    private RequestGenerator generator = new RequestGenerator(random, DIMENSION, 1, 1_200);
    private final ReferenceEngine reference = new ReferenceEngine(OPTIONS);

    @AutoClose
    private final EngineState state = new EngineState(DIMENSION, OPTIONS.toSettings(), 1);

    private MemoryStore memories = state.findStore(toBytes(generator.nextNamespace()));
    private final Partitions partitions = new Partitions(state, new SnapshotPlanner(state, 1));
    private final EntryDispatcher dispatcher = new EntryDispatcher(partitions);
    private long nowMs;
    private boolean mixesVectorTypes;

    @ParameterizedTest
    @CsvSource({"list, false", "search, false", "count, false", "list, true", "search, true", "count, true"})
    void scanReturnsStateAtItsFirstStep(String operation, boolean hasMassExpiry) {
        if (hasMassExpiry) {
            generator.enableMassExpiry();
        }
        memories = state.findStore(toBytes(generator.nextNamespace()));
        for (int interruptedCount = 0; interruptedCount < 60; ) {
            applyRandomWrites();
            long namespace = memories.findNamespace(toBytes(generator.nextNamespace()));
            if (namespace == NULL) {
                continue;
            }
            RecallRequest request = createRequest(operation);
            Scan scan = switch (request) {
                case RecallRequest.Search search -> new SearchScan().begin(search, memories);
                case RecallRequest.Count count -> new CountScan(count, memories);
                default -> new ListScan().begin((RecallRequest.ListByTags) request, memories);
            };
            scan.setExpiryTimeMs(memories.getExpiryTimeMs(namespace));
            if (!scan.runStep(namespace, state.getAppliedIndex())) {
                checkInterruptedScan(request, scan, namespace, () -> {});
                interruptedCount++;
            }
        }
    }

    @Test
    void searchOfMixedVectorTypesReturnsStateAtItsFirstStep() {
        mixesVectorTypes = true;
        scanReturnsStateAtItsFirstStep("search", false);
    }

    /** Another search starts and ends within each, so that either can be the one that updates the index. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keywordSearchReturnsStateAtItsFirstStep(boolean hasMassExpiry) {
        generator.enableWords();
        if (hasMassExpiry) {
            generator.enableMassExpiry();
        }
        memories = state.findStore(toBytes(generator.nextNamespace()));
        for (int iteration = 0; iteration < 60; iteration++) {
            applyRandomWrites();
            checkKeywordSearch(() -> {
                if (random.nextBoolean()) {
                    applyRandomWrites();
                    checkKeywordSearch(() -> {});
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namespaceListingReturnsStateAtItsIndex(boolean hasMassExpiry) {
        generator = new RequestGenerator(random, DIMENSION, 100, 1);
        if (hasMassExpiry) {
            generator.enableMassExpiry();
        }
        for (int iteration = 0; iteration < 20; iteration++) {
            RecallRequest.ListNamespaces request = generator.nextNamespaceListing();
            try (NamespaceListing scan = new NamespaceListing(state, request, _ -> {})) {
                long index = scan.getIndex();
                Map<String, Map<String, StoredMemory>> expectedState = reference.copyNamespaces();
                do {
                    applyRandomWrites();
                } while (!scan.runStep());
                RecallResult result = new RecallResult();
                result.onNamespaces(
                        index, scan.getPage().getNextCursor(), scan.getPage().getNames());
                ReferenceRecalls.checkResult(expectedState, request, result);
            }
        }
    }

    @Test
    void namespaceListingResumesWithinAShard() {
        NavigableSet<String> names = new TreeSet<>();
        for (int count = 0; count < 30_000; count++) {
            String name = Integer.toString(random.nextInt(20_000));
            memories = state.findStore(toBytes(name));
            if (names.add(name)) {
                memories.createNamespace(toBytes(name));
            } else {
                names.remove(name);
                memories.deleteNamespace(memories.findNamespace(toBytes(name)));
            }
        }
        state.getStores().forEach(MemoryStore::publishChanges);

        for (String cursor : List.of("0", "1", "15", names.higher("17"), "1999", "2")) {
            var request = new RecallRequest.ListNamespaces(toBytes("1"), 1_000, toBytes(cursor), 0);
            try (NamespaceListing scan = new NamespaceListing(state, request, _ -> {})) {
                while (!scan.runStep()) {}
                assertThat(scan.getPage().getNames())
                        .map(name -> new String(name, UTF_8))
                        .isEqualTo(names.tailSet(cursor, false).stream()
                                .filter(name -> name.startsWith("1"))
                                .limit(1_000)
                                .toList());
            }
        }
    }

    private RecallRequest createRequest(String operation) {
        byte[] namespace = toBytes(generator.nextNamespace());
        Filter filter = generator.nextFilter();
        long minIndex = RecallRequest.LINEARIZABLE;
        return switch (operation) {
            case "list" ->
                new RecallRequest.ListByTags(
                        namespace, Requests.toTags("t0"), filter, random.nextInt(200, 600), null, minIndex, true);
            case "count" -> new RecallRequest.Count(namespace, Requests.toTags("t0"), filter, minIndex);
            default ->
                new RecallRequest.Search(
                        namespace,
                        generator.nextVector(),
                        1 << random.nextInt(10),
                        Requests.toTags(),
                        filter,
                        Double.NEGATIVE_INFINITY,
                        minIndex,
                        true);
        };
    }

    private void checkKeywordSearch(Runnable interruption) {
        byte[] name = toBytes(generator.nextNamespace());
        long namespace =
                memories.findUnexpiredNamespace(name, memories.getNamespaces().hashName(name));
        if (namespace != NULL
                && generator.nextRecall() instanceof RecallRequest.Search search
                && search.query() != null) {
            Scan scan = new KeywordScan(search, memories, new SearchScan(), new Bm25Ranking(), _ -> {}, () -> {});
            scan.setExpiryTimeMs(memories.getExpiryTimeMs(namespace));
            assertThat(scan.runStep(namespace, state.getAppliedIndex())).isFalse();
            checkInterruptedScan(search, scan, namespace, interruption);
        }
    }

    private void checkInterruptedScan(RecallRequest request, Scan scan, long namespace, Runnable interruption) {
        Map<String, Map<String, StoredMemory>> expectedState = reference.copyNamespaces();
        Pin pin = memories.pinNamespace(namespace, state.getAppliedIndex());
        RecallResult result = new RecallResult();
        try {
            interruption.run();
            do {
                applyRandomWrites();
                scan.testDeferredRecords();
            } while (!scan.runPinnedStep(pin));
            scan.testDeferredRecords();
            scan.mergeRemovedRecords(pin.getRemovedRecords());
            new RecallExecutor().emitResults(scan, pin.getIndex(), result);
        } finally {
            scan.releaseResources();
            memories.releasePin(pin);
        }
        ReferenceRecalls.checkResult(expectedState, request, result);
    }

    private void applyRandomWrites() {
        for (int count = random.nextInt(1, 10); count > 0; count--) {
            long index = state.getAppliedIndex() + 1;
            WriteRequest write = generator.nextWrite(reference.copyNamespaces());
            nowMs += random.nextInt(8);
            VectorType type = mixesVectorTypes ? VectorType.fromOrdinal(random.nextInt(3)) : VectorType.FLOAT32;
            reference.applyWrite(1, index, nowMs, RoundedVectors.roundWrite(type, write));
            dispatcher.beginEntry(index);
            dispatcher.submitWrite(1, nowMs, new UnsafeBuffer(WriteCodec.encode(write, type)), null);
            applyPendingTasks();
            boolean freesExpired = random.nextInt(8) == 0;
            state.getStores().forEach(store -> {
                if (freesExpired) {
                    store.freeGarbage(0);
                }
                store.reclaimBytes(Long.MAX_VALUE);
            });
            memories.compactForWrite(Limits.MAX_REQUEST_BYTES);
        }
        if (random.nextBoolean()) {
            expireDueSlots();
        }
    }

    private void expireDueSlots() {
        nowMs += random.nextInt(20);
        int[] slots = reference.findDueSlots(nowMs);
        long index = state.getAppliedIndex() + 1;
        reference.applyExpiry(nowMs, slots);
        dispatcher.beginEntry(index);
        dispatcher.submitExpiry(nowMs, slots);
        applyPendingTasks();
    }

    private void applyPendingTasks() {
        dispatcher.pollTasks();
        while (partitions.runTasks(0, MemoryEngine.STEP_BYTES)) {
            dispatcher.pollTasks();
        }
    }
}
