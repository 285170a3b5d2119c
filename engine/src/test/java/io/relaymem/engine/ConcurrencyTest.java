package io.relaymem.engine;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.store.EngineState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs a submitter, three appliers, two readers and a snapshot thread at once.
 * The reference states are computed beforehand and the
 * results are checked afterwards, so that the threads spend their time inside the engine.
 */
final class ConcurrencyTest {
    private static final int WRITE_COUNT = 1_500;
    private static final int MAX_RECALLS_PER_READER = 1_000;

    private record Observation(RecallRequest request, RecallResult result) {}

    private volatile boolean isWriterDone;
    private boolean hasWords;

    @ParameterizedTest(name = "dimension {0}, {1} namespaces, {2} ids, mass expiry {3}, max-memory {4}")
    @CsvSource({
        "4, 100, 10, false, 1000000000",
        "4, 2, 60, false, 1000000000",
        "1024, 1, 500, false, 1000000000",
        "4, 100, 2, true, 1000000000",
        "1024, 2, 500, true, 1000000000",
        "4, 40, 10, false, 20000"
    })
    void recallsAndSnapshotsMatchReferenceAtTheirIndex(
            int dimension, int namespaceCount, int idCount, boolean hasMassExpiry, long maxMemoryBytes)
            throws Exception {
        EngineOptions options = EngineOptions.of(dimension, maxMemoryBytes).withHashSeed(1);
        IntFunction<RequestGenerator> generators = seed -> {
            var generator = new RequestGenerator(new SplittableRandom(seed), dimension, namespaceCount, idCount);
            if (hasWords) {
                generator.enableWords();
            }
            if (hasMassExpiry) {
                generator.enableMassExpiry();
            }
            return generator;
        };
        try (EngineDriver driver = new EngineDriver(options);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            ReferenceHistory history = new ReferenceHistory(options, generators.apply(0), WRITE_COUNT);
            List<Future<?>> appliers = IntStream.of(1, 2, 3)
                    .<Future<?>>mapToObj(
                            seed -> executor.submit(() -> runApplySteps(driver.engine, new SplittableRandom(seed))))
                    .toList();
            List<Future<List<Observation>>> readers = IntStream.of(1, 2)
                    .mapToObj(seed -> executor.submit(() -> runRecalls(driver, generators.apply(seed))))
                    .toList();
            for (Future<SnapshotCopy> snapshot : submitEntries(driver.engine, history, executor)) {
                history.checkSnapshot(snapshot.get());
            }
            for (Future<?> applier : appliers) {
                applier.get();
            }
            for (Future<List<Observation>> reader : readers) {
                reader.get().forEach(observation -> history.checkRecall(observation.request(), observation.result()));
            }
        }
    }

    /** With the lower limit, the indexes also evict each other. */
    @ParameterizedTest
    @CsvSource({"1, 150, true, 1000000000", "5, 40, false, 30000"})
    void keywordSearchesMatchReferenceAtTheirIndex(
            int namespaceCount, int idCount, boolean hasMassExpiry, long maxMemoryBytes) throws Exception {
        hasWords = true;
        recallsAndSnapshotsMatchReferenceAtTheirIndex(4, namespaceCount, idCount, hasMassExpiry, maxMemoryBytes);
    }

    private void runApplySteps(MemoryEngine engine, SplittableRandom random) {
        while (!isWriterDone) {
            if (!engine.runApplyStep(random.nextInt(EngineState.PARTITION_COUNT), 1 << random.nextInt(16))
                    && !engine.freeGarbage()) {
                LockSupport.parkNanos(1);
            }
        }
    }

    private List<Future<SnapshotCopy>> submitEntries(
            MemoryEngine engine, ReferenceHistory history, ExecutorService executor) throws Exception {
        List<Future<SnapshotCopy>> snapshots = new ArrayList<>();
        try {
            for (int index = 1; index <= WRITE_COUNT; index++) {
                history.submitEntry(engine, index);
                if (index % 3 == 0) {
                    engine.pollEntries();
                }
                if (index % 50 == 0) {
                    engine.applyPendingEntries();
                    history.checkIdleEngine(engine, index);
                    SnapshotCopy copy = new SnapshotCopy(
                            engine,
                            snapshots.isEmpty() ? null : snapshots.getLast().get());
                    snapshots.add(executor.submit(copy::readAll));
                }
            }
        } finally {
            isWriterDone = true;
        }
        return snapshots;
    }

    /** Waits until there is a new index before each recall, which spreads the recalls over the writes. */
    private List<Observation> runRecalls(EngineDriver driver, RequestGenerator generator) {
        List<Observation> observations = new ArrayList<>();

        do {
            RecallRequest request = generator.nextRecall();

            RecallResult result = new RecallResult();
            if (result.tryRecall(driver.engine, request)) {
                observations.add(new Observation(request, result));
            }
            while (!isWriterDone && driver.engine.getAppliedIndex() <= result.index) {
                LockSupport.parkNanos(1);
            }
        } while (!isWriterDone && observations.size() < MAX_RECALLS_PER_READER);
        return observations;
    }
}
