package io.relaymem.engine;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs a writer, two readers and a snapshot thread at once. The reference states are computed beforehand and the
 * results are checked afterwards, so that the threads spend their time inside the engine.
 */
final class ConcurrencyTest {
    private static final int WRITE_COUNT = 1_500;
    private static final int MAX_RECALLS_PER_READER = 1_000;

    private record Observation(RecallRequest request, RecallResult result) {}

    private final List<Consumer<EngineDriver>> entries = new ArrayList<>();
    private final List<Map<String, Map<String, StoredMemory>>> statesByIndex = new ArrayList<>();
    private volatile boolean isWriterDone;

    @ParameterizedTest(name = "dimension {0}, {1} namespaces, {2} ids, mass expiry {3}")
    @CsvSource({"4, 100, 10, false", "4, 2, 60, false", "1024, 1, 500, false", "4, 100, 2, true", "1024, 2, 500, true"})
    void recallsAndSnapshotsMatchReferenceAtTheirIndex(
            int dimension, int namespaceCount, int idCount, boolean hasMassExpiry) throws Exception {
        EngineOptions options = EngineDriver.createOptions(dimension);
        IntFunction<RequestGenerator> generators = seed -> {
            var generator = new RequestGenerator(new SplittableRandom(seed), dimension, namespaceCount, idCount);
            if (hasMassExpiry) {
                generator.enableMassExpiry();
            }
            return generator;
        };
        try (EngineDriver driver = new EngineDriver(options);
                ExecutorService executor = Executors.newFixedThreadPool(3)) {
            computeHistory(options, generators.apply(0), driver.nowMs);
            List<Future<List<Observation>>> readers = IntStream.of(1, 2)
                    .mapToObj(seed -> executor.submit(() -> runRecalls(driver, generators.apply(seed))))
                    .toList();
            for (Future<SnapshotCopy> snapshot : runWrites(driver, executor)) {
                checkSnapshot(options, snapshot.get());
            }
            for (Future<List<Observation>> reader : readers) {
                reader.get().forEach(this::checkObservation);
            }
            // A prefetch that read the unmapped memory would crash the JVM.
            driver.engine.close();
            driver.engine.prefetchRecalls(List.of(generators.apply(1).nextRecall()));
        }
    }

    private void computeHistory(EngineOptions options, RequestGenerator generator, long nowMs) {
        ReferenceEngine reference = new ReferenceEngine(options);
        statesByIndex.add(Map.of());
        for (int index = 1; index <= WRITE_COUNT; index++) {
            int[] slots = reference.findDueSlots(nowMs + index);
            if (index % 3 == 0 && slots.length > 0) {
                reference.applyExpiry(nowMs + index, slots);
                entries.add(EngineDriver::expireDueSlots);
            } else {
                WriteRequest write = generator.nextWrite(statesByIndex.getLast());
                reference.applyWrite(EngineDriver.EPOCH, index, nowMs + index, write);
                entries.add(driver -> driver.applyWrite(write));
            }
            statesByIndex.add(reference.copyNamespaces());
        }
    }

    private List<Future<SnapshotCopy>> runWrites(EngineDriver driver, ExecutorService executor) throws Exception {
        List<Future<SnapshotCopy>> snapshots = new ArrayList<>();
        try {
            for (Consumer<EngineDriver> entry : entries) {
                driver.nowMs++;
                entry.accept(driver);
                if (driver.getNextIndex() % 10 == 0) {
                    driver.engine.freeGarbage();
                }
                if (driver.getNextIndex() % 50 == 0) {
                    SnapshotCopy copy = new SnapshotCopy(
                            driver.engine,
                            snapshots.isEmpty() ? null : snapshots.getLast().get());
                    snapshots.add(executor.submit(copy::readAll));
                }
            }
        } finally {
            isWriterDone = true;
        }
        return snapshots;
    }

    /** Prefetches until there is a new index before each recall, which spreads the recalls over the writes. */
    private List<Observation> runRecalls(EngineDriver driver, RequestGenerator generator) {
        List<Observation> observations = new ArrayList<>();
        List<RecallRequest> batch = new ArrayList<>();
        do {
            RecallRequest request = generator.nextRecall();
            batch.addFirst(request);
            driver.engine.prefetchRecalls(batch);
            RecallResult result = driver.recall(request);
            observations.add(new Observation(request, result));
            while (!isWriterDone && driver.engine.getAppliedIndex() == result.index) {
                driver.engine.prefetchRecalls(batch);
            }
        } while (!isWriterDone && observations.size() < MAX_RECALLS_PER_READER);
        return observations;
    }

    private void checkObservation(Observation observation) {
        ReferenceRecalls.checkResult(
                statesByIndex.get((int) observation.result().index), observation.request(), observation.result());
    }

    private void checkSnapshot(EngineOptions options, SnapshotCopy copy) {
        try (EngineDriver restored = new EngineDriver(options)) {
            copy.restoreInto(restored.engine, 10_000);
            restored.checkNamespaces(statesByIndex.get((int) copy.snapshot.getIndex()));
        }
    }
}
