package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.engine.quota.QuotaChange;
import io.relaymem.engine.quota.QuotaTable;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Quotas for each namespace and for all of a prefix. */
final class QuotaTest {
    private static final List<String> PREFIXES = List.of("", "n", "n1", "n12", "n2", "n3", "other");
    private static final int ENTRY_COUNT = 1_500;

    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    private SnapshotCopy snapshot;

    @Test
    void namespaceGrowsExactlyToTheLimitOfItsLongestPrefix() {
        assertThat(rememberText("a/1", "m1", 100)).isEqualTo(WriteStatus.OK);
        long limitBytes = readBytes("a/1") + 10;
        setQuota("", 0L, null);
        setQuota("a", limitBytes, null);
        setQuota("a/", null, 1L << 30);
        setQuota("a/2", 1L << 30, null);

        assertThat(rememberText("a/1", "m1", 111)).isEqualTo(WriteStatus.QUOTA_EXCEEDED);
        assertThat(rememberText("a/1", "m1", 110)).isEqualTo(WriteStatus.OK);
        assertThat(readBytes("a/1")).isEqualTo(limitBytes);
        assertThat(rememberText("a/2", "m1", 5_000)).isEqualTo(WriteStatus.OK);
        assertThat(rememberText("a/3", "m1", 5_000)).isEqualTo(WriteStatus.QUOTA_EXCEEDED);
        assertThat(rememberText("b", "m1", 1)).isEqualTo(WriteStatus.QUOTA_EXCEEDED);
        assertThat(readBytes("b")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namespaceAboveALoweredLimitCanShrinkAndRepeatsItsEarlierWrite(boolean isTotal) {
        WriteRequest earlier = Requests.createWrite("u", "earlier", createText("m1", 500));
        ApplyResult earlierResult = driver.applyWrite(earlier);
        rememberText("u", "m2", 500);
        setQuota("u", isTotal ? null : 1L, isTotal ? 1L : null);

        assertThat(driver.applyWrite(earlier)).isEqualTo(earlierResult);
        assertThat(rememberText("u", "m1", 500)).isEqualTo(WriteStatus.OK);
        assertThat(rememberText("u", "m1", 400)).isEqualTo(WriteStatus.OK);
        assertThat(driver.applyOperations("u", Requests.createForget("m2"), createText("m3", 450)))
                .isEqualTo(WriteStatus.OK);
        assertThat(rememberText("u", "m1", 401))
                .isEqualTo(isTotal ? WriteStatus.TOTAL_QUOTA_EXCEEDED : WriteStatus.QUOTA_EXCEEDED);
        assertThat(driver.applyOperations("u", new Operation.ForgetAll())).isEqualTo(WriteStatus.OK);
        assertThat(rememberText("v", "m1", 500)).isEqualTo(WriteStatus.OK);
    }

    @Test
    void refusedRequestIdSucceedsOnceTheQuotaIsRemoved() {
        setQuota("u", 1L, null);
        WriteRequest write = Requests.createWrite("u1", "r", createText("m1", 1));
        ApplyResult refusal = driver.applyWrite(write);
        applyEntry(
                driver.engine, new QuotaChange(toBytes("u"), null, null, true).encodeEntry(driver.engine.getQuotas()));

        assertThat(WriteStatus.fromCode(refusal.status()).toException(write, refusal.count()))
                .hasMessageContaining("namespace 'u1' would exceed the max_bytes of the quota for prefix 'u'");
        assertThat(driver.applyWrite(write).status()).isEqualTo(WriteStatus.OK.getCode());
    }

    @Test
    void delayedChangeUndoesNoLaterOneOfItsPrefix() {
        byte[] delayed = encodeChange("a", 1L, null);
        byte[] ofOtherPrefix = encodeChange("b", 2L, null);
        setQuota("a", 3L, null);
        applyEntry(driver.engine, delayed);
        applyEntry(driver.engine, ofOtherPrefix);
        assertThat(driver.engine.getQuotas().listRows())
                .extracting(row -> row.quota().maxBytes())
                .containsExactly(3L, 2L);

        applyEntry(
                driver.engine, new QuotaChange(toBytes("a"), null, null, true).encodeEntry(driver.engine.getQuotas()));
        applyEntry(driver.engine, delayed);
        assertThat(driver.engine.getQuotas().listRows()).hasSize(1);
    }

    @Test
    void longForgetAtTheTotalDelaysNoOtherNamespace() {
        driver.applyOperations(
                "large",
                IntStream.range(0, 1_000)
                        .mapToObj(id -> Requests.createRemember("m" + id, "text", null, "t" + id % 2))
                        .toArray(Operation[]::new));
        setQuota("large", null, 1L);
        List<Long> appliedIndexes = new ArrayList<>();
        Operation forget =
                new Operation.ForgetMatching(JsonRequestParser.parseFilter(toBytes("{\"tags\":{\"all\":[\"t0\"]}}")));
        submitWrite(
                driver.engine,
                3,
                Requests.createWrite("large", "r", forget),
                result -> appliedIndexes.add(result.index()));
        submitWrite(
                driver.engine,
                4,
                Requests.createWrite("other", "r", createText("m", 1)),
                result -> appliedIndexes.add(result.index()));

        for (driver.engine.pollEntries(); appliedIndexes.size() < 2; driver.engine.pollEntries()) {
            driver.engine.runApplyStep(EngineState.computePartition(toBytes("other")), 1_000);
        }

        assertThat(appliedIndexes).containsExactly(4L, 3L);
    }

    @Test
    void writeAtTheTotalWaitsOnlyForItsPrefix() {
        setQuota("t", null, 100L);
        List<String> namespaces = List.of("t1", "other", "t2", "last");
        assertThat(namespaces)
                .map(name -> EngineState.computePartition(toBytes(name)))
                .doesNotHaveDuplicates();
        Map<String, WriteStatus> statuses = new LinkedHashMap<>();
        for (String name : namespaces) {
            submitWrite(
                    driver.engine,
                    driver.engine.getSubmittedIndex() + 1,
                    Requests.createWrite(name, "r", createText("m", 50)),
                    result -> statuses.put(name, WriteStatus.fromCode(result.status())));
        }
        driver.engine.pollEntries();
        // The first write of a second sweeps each partition.
        for (String name : List.of("last", "last", "t1", "t1", "t2", "t2")) {
            driver.engine.runApplyStep(EngineState.computePartition(toBytes(name)), 1);
            driver.engine.pollEntries();
        }

        assertThat(statuses)
                .containsExactly(
                        Map.entry("last", WriteStatus.OK),
                        Map.entry("t1", WriteStatus.OK),
                        Map.entry("t2", WriteStatus.TOTAL_QUOTA_EXCEEDED));
    }

    /** One engine applies each entry at once. The other interleaves partitions, frees at random, and is restored from snapshots. */
    @ParameterizedTest(name = "seed {0}, {1} namespaces, {2} ids, mass expiry {3}")
    @CsvSource({"1, 40, 4, false", "2, 40, 3, true", "3, 14, 300, true", "4, 14, 200, false"})
    void totalsAndResultsAreEqualInEveryInterleaving(
            long seed, int namespaceCount, int idCount, boolean hasMassExpiry) {
        SplittableRandom random = new SplittableRandom(seed);
        RequestGenerator generator = new RequestGenerator(random, 2, namespaceCount, idCount);
        if (hasMassExpiry) {
            generator.enableMassExpiry();
        }
        Set<WriteStatus> statuses = new HashSet<>();
        try (MemoryEngine parallel = new MemoryEngine(EngineDriver.createOptions(2))) {
            for (int index = 1; index <= ENTRY_COUNT; index++) {
                driver.nowMs = EngineDriver.START_MS + index;
                int[] dueSlots = driver.engine.findDueSlots(driver.nowMs);
                if (index % 50 == 1) {
                    compareIdleEngines(parallel, /* restores= */ index % 200 == 101);
                    byte[] entry = encodeRandomChange(random);
                    applyEntry(driver.engine, entry);
                    applyEntry(parallel, entry);
                } else if (index % 5 == 0 && dueSlots.length > 0) {
                    driver.applyExpiry(dueSlots);
                    parallel.submitExpiry(index, driver.nowMs, dueSlots);
                } else {
                    WriteRequest write = generator.nextWrite(Map.of());
                    ApplyResult expected = applyAndCheckLimits(write);
                    statuses.add(WriteStatus.fromCode(expected.status()));
                    submitWrite(
                            parallel, index, write, result -> assertThat(result).isEqualTo(expected));
                }
                for (int count = random.nextInt(3); count > 0; count--) {
                    InterleavingTest.runRandomStep(parallel, random);
                }
                checkTotals(driver.engine);
            }
            compareIdleEngines(parallel, /* restores= */ true);
        }
        assertThat(statuses).contains(WriteStatus.OK, WriteStatus.QUOTA_EXCEEDED, WriteStatus.TOTAL_QUOTA_EXCEEDED);
    }

    private byte[] encodeRandomChange(SplittableRandom random) {
        String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
        long usedBytes = scanTotalBytes(driver.engine, toBytes(prefix));
        return new QuotaChange(
                        toBytes(prefix),
                        random.nextInt(3) == 0 ? random.nextLong(2_000 + usedBytes / 2) : null,
                        random.nextInt(3) > 0 ? usedBytes + random.nextLong(1L << random.nextInt(10, 20)) : null,
                        random.nextBoolean())
                .encodeEntry(driver.engine.getQuotas());
    }

    /** No write may raise a total that then exceeds its limit. */
    private ApplyResult applyAndCheckLimits(WriteRequest write) {
        List<QuotaTable.Row> rows = listTotals(driver.engine);
        List<Long> previousTotals =
                rows.stream().map(row -> row.total().sumBytes()).toList();
        ApplyResult result = driver.applyWrite(write);
        for (int i = 0; i < rows.size(); i++) {
            assertThat(rows.get(i).total().sumBytes())
                    .isLessThanOrEqualTo(
                            Math.max(previousTotals.get(i), rows.get(i).quota().maxTotalBytes()));
        }
        return result;
    }

    private void compareIdleEngines(MemoryEngine parallel, boolean restores) {
        parallel.applyPendingEntries();
        if (restores) {
            snapshot = new SnapshotCopy(parallel, snapshot).readAll();
            snapshot.restoreInto(parallel, 1_000);
        }
        assertThat(parallel.getDigest()).isEqualTo(driver.engine.getDigest());
        assertThat(listTotals(parallel).stream().map(row -> row.total().sumBytes()))
                .containsExactlyElementsOf(listTotals(driver.engine).stream()
                        .map(row -> row.total().sumBytes())
                        .toList());
    }

    private static void checkTotals(MemoryEngine engine) {
        for (QuotaTable.Row row : listTotals(engine)) {
            assertThat(row.total().sumBytes())
                    .isEqualTo(scanTotalBytes(engine, row.quota().prefix()));
        }
    }

    private static List<QuotaTable.Row> listTotals(MemoryEngine engine) {
        return engine.getQuotas().listRows().stream()
                .filter(row -> row.total() != null)
                .toList();
    }

    private static long scanTotalBytes(MemoryEngine engine, byte[] prefix) {
        AtomicLong totalBytes = new AtomicLong();
        engine.scanUsage(prefix, usage -> totalBytes.addAndGet(usage.bytes()));
        return totalBytes.get();
    }

    @Test
    void scanVisitsEachNamespaceOfThePrefixOnce() {
        IntStream.range(0, 20_000).forEach(number -> rememberText((number % 10 == 0 ? "b" : "a") + number, "m", 1));
        List<String> names = new ArrayList<>();

        driver.engine.scanUsage(toBytes("a"), usage -> names.add(Requests.toText(usage.name())));

        assertThat(Set.copyOf(names)).hasSameSizeAs(names).hasSize(18_000).allMatch(name -> name.startsWith("a"));
    }

    private void submitWrite(MemoryEngine engine, long index, WriteRequest write, Consumer<ApplyResult> callback) {
        byte[] command = WriteCodec.encode(write);
        engine.submitWrite(
                EngineDriver.EPOCH, index, driver.nowMs, ByteBuffer.wrap(command), 0, command.length, callback);
    }

    private WriteStatus rememberText(String namespace, String id, int textLength) {
        return driver.applyOperations(namespace, createText(id, textLength));
    }

    private static Operation createText(String id, int textLength) {
        return Requests.createRemember(id, "x".repeat(textLength), null);
    }

    private long readBytes(String namespace) {
        return driver.engine.readUsage(toBytes(namespace)).bytes();
    }

    private void setQuota(String prefix, Long maxBytes, Long maxTotalBytes) {
        applyEntry(driver.engine, encodeChange(prefix, maxBytes, maxTotalBytes));
    }

    private byte[] encodeChange(String prefix, Long maxBytes, Long maxTotalBytes) {
        return new QuotaChange(toBytes(prefix), maxBytes, maxTotalBytes, false).encodeEntry(driver.engine.getQuotas());
    }

    private static void applyEntry(MemoryEngine engine, byte[] entry) {
        engine.applySettings(engine.getAppliedIndex() + 1, ByteBuffer.wrap(entry), 0, entry.length);
    }
}
