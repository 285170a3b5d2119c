package io.relaymem.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the engine with {@link ReferenceEngine} over random writes, recalls, expiries, snapshots and restores. */
final class ModelTest {
    private static final int STEP_COUNT = 800;

    private final Set<WriteStatus> seenStatuses = EnumSet.noneOf(WriteStatus.class);
    private SplittableRandom random;
    private EngineOptions options;
    private ReferenceEngine reference;
    private RequestGenerator generator;
    private SnapshotCopy latestSnapshot;
    private SnapshotCopy openSnapshot;
    private Map<String, Map<String, StoredMemory>> capturedNamespaces;
    private long capturedDigest;
    private int verifiedSnapshotCount;
    private boolean hasWords;
    private boolean hasRefreshes;

    @AutoClose
    private EngineDriver driver;

    @ParameterizedTest(name = "seed {0}, dimension {1}, {2} namespaces, {3} ids, max-memory {4}, mass expiry {5}")
    @CsvSource({
        "1, 64, 3, 8, 100000000, false",
        "2, 1, 2, 60, 100000000, false",
        "3, 7, 200, 5, 100000000, false",
        "4, 3, 4, 200, 40000, false",
        "5, 64, 2, 700, 100000000, false",
        "6, 10, 1, 5000, 100000000, false",
        "7, 1537, 1, 300, 100000000, false",
        "8, 2, 5, 40, 6000, false",
        "9, 2, 1, 2000, 100000000, true",
        "10, 2, 7, 400, 100000000, true",
        "11, 2, 300, 2, 100000000, true",
        "12, 2, 4, 300, 40000, true"
    })
    void matchesReferenceEngine(
            long seed, int dimension, int namespaceCount, int idCount, long maxMemoryBytes, boolean hasMassExpiry) {
        random = new SplittableRandom(seed);
        options = EngineOptions.of(dimension, maxMemoryBytes).withHashSeed(seed).withMaxExpiriesPerEntry(7);
        driver = new EngineDriver(options);
        reference = new ReferenceEngine(options);
        generator = new RequestGenerator(random, dimension, namespaceCount, idCount);
        if (hasWords) {
            generator.enableWords();
        }
        if (hasRefreshes) {
            generator.enableRefreshes();
        }
        if (hasMassExpiry) {
            generator.enableMassExpiry();
        }
        for (int step = 0; step < (hasMassExpiry ? 2 : 1) * STEP_COUNT; step++) {
            driver.nowMs += hasMassExpiry && random.nextInt(30) == 0 ? random.nextInt(500) : 0;
            applyRandomEntry();
            checkRecalls();
            advanceSnapshot();
        }
        assertThat(verifiedSnapshotCount).isPositive();
        assertThat(seenStatuses)
                .contains(WriteStatus.NOT_FOUND, WriteStatus.VERSION_MISMATCH, WriteStatus.REQUEST_ID_CONFLICT);
        assertThat(seenStatuses.contains(WriteStatus.MEMORY_FULL)).isEqualTo(maxMemoryBytes < 1_000_000);
    }

    @ParameterizedTest(name = "seed {0}, {1} namespaces, {2} ids, max-memory {3}, mass expiry {4}")
    @CsvSource({
        "21, 3, 8, 100000000, false",
        "22, 2, 150, 100000000, false",
        "23, 1, 2000, 100000000, false",
        "24, 3, 200, 40000, false",
        "25, 1, 1000, 100000000, true",
        "26, 2, 300, 40000, true"
    })
    void keywordSearchesMatchReferenceEngine(
            long seed, int namespaceCount, int idCount, long maxMemoryBytes, boolean hasMassExpiry) {
        hasWords = true;
        matchesReferenceEngine(seed, 4, namespaceCount, idCount, maxMemoryBytes, hasMassExpiry);
    }

    @ParameterizedTest(name = "seed {0}, {1} ids, max-memory {2}, mass expiry {3}, words {4}")
    @CsvSource({
        "31, 4, 100000000, false, false",
        "32, 150, 100000000, true, false",
        "33, 40, 100000000, false, true",
        "34, 200, 40000, false, false"
    })
    void refreshesMatchReferenceEngine(
            long seed, int idCount, long maxMemoryBytes, boolean hasMassExpiry, boolean hasKeywordSearches) {
        hasRefreshes = true;
        hasWords = hasKeywordSearches;
        matchesReferenceEngine(seed, 4, 3, idCount, maxMemoryBytes, hasMassExpiry);
    }

    private void applyRandomEntry() {
        driver.nowMs += random.nextInt(3) * 5L;
        if (random.nextInt(8) == 0) {
            int[] dueSlots = driver.engine.findDueSlots(driver.nowMs);
            assertThat(dueSlots).isEqualTo(reference.findDueSlots(driver.nowMs));
            int[] slots =
                    Arrays.stream(dueSlots).filter(_ -> random.nextInt(4) > 0).toArray();
            reference.applyExpiry(driver.nowMs, slots);
            driver.applyExpiry(slots);
        } else {
            WriteRequest write = generator.nextWrite(reference.copyNamespaces());
            ApplyResult expected = reference.applyWrite(EngineDriver.EPOCH, driver.getNextIndex(), driver.nowMs, write);
            assertThat(driver.applyWrite(write)).isEqualTo(expected);
            seenStatuses.add(WriteStatus.fromCode(expected.status()));
        }
        freeSomeGarbage();
        List<StoredMemory> memories = reference.getAllMemories();
        assertThat(driver.engine.getStatistics().namespaceCount())
                .isEqualTo(reference.copyNamespaces().values().stream()
                        .filter(namespace -> !namespace.isEmpty())
                        .count());
        assertThat(driver.engine.getStatistics().memoryCount()).isEqualTo(memories.size());
        assertThat(driver.engine.getStatistics().logicalBytes()).isEqualTo(reference.getLogicalBytes());
        assertThat(driver.engine.getNextExpiryMs())
                .isEqualTo(memories.stream()
                        .mapToLong(StoredMemory::expiresAtMs)
                        .min()
                        .orElse(Long.MAX_VALUE));
    }

    private void freeSomeGarbage() {
        long digest = driver.engine.getDigest();
        if (driver.getNextIndex() % 50 == 0) {
            driver.freeAllGarbage();
        } else if (driver.getNextIndex() % 7 == 0) {
            driver.engine.freeGarbage();
        }
        assertThat(driver.engine.getDigest()).isEqualTo(digest);
    }

    private void checkRecalls() {
        RecallRequest request = generator.nextRecall();
        RecallResult result = driver.recall(request);
        assertThat(result.index).isEqualTo(driver.engine.getAppliedIndex());
        ReferenceRecalls.checkResult(reference.copyNamespaces(), request, result);
        if (random.nextInt(20) == 0) {
            String namespace = generator.nextNamespace();
            String tag = "t" + random.nextInt(4);
            assertThat(driver.listAll(namespace, random.nextInt(1, 90), tag))
                    .isEqualTo(ReferenceRecalls.listMemories(
                            reference.copyNamespaces().getOrDefault(namespace, Map.of()), Requests.toTags(tag)));
        }
    }

    private void advanceSnapshot() {
        if (openSnapshot == null) {
            beginSnapshot();
        } else if (random.nextInt(80) == 0) {
            openSnapshot.snapshot.abort();
            openSnapshot = null;
        } else if (openSnapshot.readChunk(random.nextInt(1, 2000 + (int) reference.getLogicalBytes() / 8))) {
            latestSnapshot = openSnapshot;
            openSnapshot = null;
            verifyLatestSnapshot();
        }
    }

    private void beginSnapshot() {
        openSnapshot = new SnapshotCopy(driver.engine, latestSnapshot);
        capturedNamespaces = reference.copyNamespaces();
        capturedDigest = driver.engine.getDigest();
        if (random.nextInt(5) == 0) {
            // The rest of the run uses the restored state, including its expiry order, request ids and retained parts.
            latestSnapshot = openSnapshot.readAll();
            openSnapshot = null;
            latestSnapshot.restoreInto(driver.engine, random.nextInt(1, 5000));
        }
    }

    private void verifyLatestSnapshot() {
        try (EngineDriver restored = new EngineDriver(options.withHashSeed(random.nextLong()))) {
            latestSnapshot.restoreInto(restored.engine, random.nextInt(1, 200_000));
            assertThat(restored.engine.getDigest()).isEqualTo(capturedDigest);
            assertThat(restored.engine.getAppliedIndex()).isEqualTo(latestSnapshot.snapshot.getIndex());
            restored.checkNamespaces(capturedNamespaces);
        }
        verifiedSnapshotCount++;
    }
}
