package io.relaymem.engine;

import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createGet;
import static io.relaymem.engine.Requests.createList;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.createSearch;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.offheap.NativeMemory;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.IndexedLog;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One bit of the state flips in RAM. {@link ModelTest} shows that no undamaged state fails these checks. */
final class DamagedStateTest {
    private static final byte[] NAMESPACE = toBytes("n");
    private static final float[] VECTOR = {1, 0};

    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    private EngineState state;
    private MemoryStore memories;
    private SnapshotCopy base;

    @BeforeEach
    void writeBaseAndNewerMemory() throws ReflectiveOperationException {
        state = ((Partitions) findField(MemoryEngine.class, "partitions").get(driver.engine)).getState();
        memories = state.findStore(NAMESPACE);
        driver.applyOperations("n", createRemember("old", "10 mg", VECTOR, "dose"));
        base = new SnapshotCopy(driver.engine, null).readAll();
        driver.applyOperations("n", createRemember("new", "20 mg", null));
    }

    @Test
    void fullSnapshotRefusesDamagedMemory() {
        damageText("old");

        assertDamageIsFound(this::writeFullSnapshot);
    }

    @Test
    void deltaRefusesDamagedMemory() {
        damageText("new");

        assertDamageIsFound(this::writeDelta);
    }

    @Test
    void deltaRetainsIntactCopyOfDamagedMemory() {
        damageText("old");

        writeDelta().restoreInto(driver.engine, 1_000);

        assertThat(driver.recall(createGet("n", "old")).getIds()).containsExactly("old");
    }

    @Test
    void snapshotRefusesDamagedNamespaceName() {
        flipBit(Namespace.getNameAddress(memories.findNamespace(NAMESPACE)));

        assertDamageIsFound(this::writeDelta);
    }

    @Test
    void snapshotRefusesDamagedRequestId() {
        flipBit(findResultLog().getEntries().getHeadAddress());

        assertDamageIsFound(this::writeDelta);
    }

    /** Of a large table, a snapshot verifies the entries that it writes, the first ones, and 65,536 others in turn. */
    @ParameterizedTest(name = "entry {0} is found by snapshot {1}")
    @CsvSource({"100, 1", "5000, 1", "75000, 2", "89999, 1"})
    void snapshotsVerifyAllRequestIdsOfALargeTableInTurn(int entryIndex, int snapshotCount) {
        applyForgets(90_000);
        base = new SnapshotCopy(driver.engine, base).readAll();
        ByteLog entries = findResultLog().getEntries();
        flipBit(entries.pinRanges(entryIndex * 40L).getFirst().address() + 20);

        assertDamageIsFound(() -> {
            for (int count = 0; count < snapshotCount; count++) {
                base = new SnapshotCopy(driver.engine, base).readAll();
            }
        });
    }

    @Test
    void snapshotRefusesDigestAfterEvictionOfDamagedRequestId() {
        applyForgets(10_000);
        base = new SnapshotCopy(driver.engine, base).readAll();
        flipBit(findResultLog().getEntries().getHeadAddress() + 20);
        byte[] change = driver.engine.getSettings().encodeChange(1L << 20, null);
        driver.engine.applySettings(driver.getNextIndex(), ByteBuffer.wrap(change), 0, change.length);
        driver.nowMs += 700_000;
        applyForgets(3_000);

        assertThat(findResultLog().getEntries().getHeadOffset()).isGreaterThan(5_000 * 40);
        assertDamageIsFound(() -> new SnapshotCopy(driver.engine, base).readAll());
    }

    @Test
    void fullSnapshotRefusesDamagedRunningDigest() throws ReflectiveOperationException {
        findField(MemoryStore.class, "digest").setLong(memories, 1);

        assertDamageIsFound(this::writeFullSnapshot);
    }

    @Test
    @ExpectedToFail(value = "Only a base reads all records", withExceptions = AssertionError.class)
    void deltaRefusesDamagedRunningDigest() throws ReflectiveOperationException {
        findField(MemoryStore.class, "digest").setLong(memories, 1);

        assertDamageIsFound(this::writeDelta);
    }

    @Test
    void stagedRestoreFindsDigestMismatchBeforeItReplacesTheState() throws ReflectiveOperationException {
        findField(MemoryStore.class, "digest").setLong(memories, 1);
        SnapshotCopy mismatching = writeDelta();
        EngineRestore restore = driver.engine.beginStagedRestore(2);
        mismatching.parts.forEach((id, bytes) -> {
            restore.beginPart(id);
            restore.write(ByteBuffer.wrap(bytes));
        });

        assertThatThrownBy(restore::verifyState).isInstanceOf(IllegalArgumentException.class);
        restore.cancel();
        assertThat(driver.listAll("n", 10)).hasSize(2);
    }

    /** The removal would subtract another hash than the insertion added, so no later delta would match its digest. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeRefusesToRemoveDamagedMemory(boolean isReplaced) {
        damageText("old");

        assertDamageIsFound(() ->
                driver.applyOperations("n", isReplaced ? createRemember("old", "30 mg", null) : createForget("old")));
    }

    @ParameterizedTest
    @MethodSource("createRecalls")
    void recallRefusesDamagedMemoryAndStopsTheEngine(RecallRequest request) {
        damageText("old");

        assertThatThrownBy(() -> driver.recall(request)).hasFieldOrPropertyWithValue("code", ErrorCode.RECOVERING);
        assertDamageIsFound(driver.engine::pollEntries);
    }

    @ParameterizedTest
    @MethodSource("createRecallsThatReadVectors")
    void recallRefusesDamagedVector(RecallRequest request) {
        flipBit(MemoryRecord.getVectorAddress(findRecord("old")));

        assertThatThrownBy(() -> driver.recall(request)).hasFieldOrPropertyWithValue("code", ErrorCode.RECOVERING);
    }

    @Test
    void recallWithoutVectorRefusesDamagedExpiryTime() {
        driver.applyOperations(
                "n",
                new Operation.Remember(
                        toBytes("ttl"), toBytes("text"), List.of(), VECTOR, null, 60_000, Operation.ANY_VERSION));
        long record = findRecord("ttl");
        flipBit(MemoryRecord.getVectorAddress(record) + MemoryRecord.getVectorLength(record));

        assertThatThrownBy(() -> driver.recall(new RecallRequest.Get(NAMESPACE, toBytes("ttl"), 0, false)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.RECOVERING);
    }

    @Test
    void pinnedRecallRefusesDamagedMemory() {
        for (int i = 0; i < 8; i++) {
            driver.applyOperations("n", createRemember("large" + i, "x".repeat(10_000), null));
        }

        recallRefusesDamagedMemoryAndStopsTheEngine(createList("n", 100, null));
    }

    @Test
    @ExpectedToFail(value = "A recall verifies only the records that it returns", withExceptions = AssertionError.class)
    void getOfMemoryWithDamagedIdIsRefused() {
        flipBit(MemoryRecord.getIdAddress(findRecord("old")));

        assertThatThrownBy(() -> driver.recall(createGet("n", "old"))).isInstanceOf(RequestException.class);
    }

    static Stream<RecallRequest> createRecalls() {
        return Stream.of(
                createGet("n", "old"),
                new RecallRequest.Get(NAMESPACE, toBytes("old"), 0, false),
                createList("n", 10, null, "dose"),
                createSearch("n", VECTOR, 1));
    }

    static Stream<RecallRequest> createRecallsThatReadVectors() {
        return Stream.of(
                new RecallRequest.Get(NAMESPACE, toBytes("old"), 0, true),
                new RecallRequest.Search(NAMESPACE, VECTOR, 1, List.of(), -2, 0, false));
    }

    private void applyForgets(int count) {
        for (int i = 0; i < count; i++) {
            driver.applyOperations("n", createForget("absent"));
        }
    }

    private IndexedLog findResultLog() {
        return state.getRequestIds().getLogs().stream()
                .filter(candidate -> candidate.getEntries().getByteCount() > 0)
                .findFirst()
                .orElseThrow();
    }

    private SnapshotCopy writeDelta() {
        SnapshotCopy delta = new SnapshotCopy(driver.engine, base);
        List<Long> baseIds = List.copyOf(base.parts.keySet());
        if (!delta.parts.containsKey(baseIds.getLast())) {
            throw new IllegalArgumentException("the snapshot does not retain the base");
        }
        return delta.readAll();
    }

    private void writeFullSnapshot() {
        new SnapshotCopy(driver.engine.beginFullSnapshot(), base).readAll();
    }

    private void damageText(String id) {
        flipBit(MemoryRecord.getTextAddress(findRecord(id)));
    }

    private long findRecord(String id) {
        return memories.findRecord(memories.findNamespace(NAMESPACE), toBytes(id));
    }

    private static void flipBit(long address) {
        NativeMemory.putByte(address, NativeMemory.getUnsignedByte(address) ^ 8);
    }

    private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static void assertDamageIsFound(ThrowingCallable action) {
        assertThatThrownBy(action).isInstanceOf(IllegalStateException.class).hasMessageContaining("damaged in RAM");
    }
}
