package io.relaymem.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Plays the log's role for one engine: it assigns indexes and timestamps. */
final class EngineDriver implements AutoCloseable {
    static final long EPOCH = 3;
    static final long START_MS = 1_800_000_000_000L;

    final MemoryEngine engine;
    long nowMs = START_MS;

    EngineDriver(EngineOptions options) {
        engine = new MemoryEngine(options);
    }

    static EngineOptions createOptions(int dimension) {
        return EngineOptions.of(dimension, 1L << 40).withHashSeed(1);
    }

    /** The test's timeout ends the wait. */
    static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timeout").isFalse();
            LockSupport.parkNanos(1_000_000);
        }
    }

    long getNextIndex() {
        return engine.getAppliedIndex() + 1;
    }

    ApplyResult applyWrite(WriteRequest request) {
        return applyCommand(WriteCodec.encode(request));
    }

    /** Applies a write with a new request id. */
    WriteStatus applyOperations(String namespace, Operation... operations) {
        return WriteStatus.fromCode(applyWrite(Requests.createWrite(namespace, "auto-" + getNextIndex(), operations))
                .status());
    }

    ApplyResult applyCommand(byte[] command) {
        ByteBuffer buffer = ByteBuffer.allocate(command.length + 5).put(3, command);
        return engine.applyWrite(EPOCH, getNextIndex(), nowMs, buffer, 3, command.length);
    }

    /** Applies one expiry entry for all due slots, of which there must be one. */
    void expireDueSlots() {
        int[] slots = engine.findDueSlots(nowMs);
        assertThat(slots).isNotEmpty();
        applyExpiry(slots);
    }

    void applyExpiry(int... slots) {
        engine.submitExpiry(getNextIndex(), nowMs, slots);
        engine.applyPendingEntries();
    }

    void freeAllGarbage() {
        while (engine.hasGarbage()) {
            engine.freeGarbage();
        }
    }

    RecallResult recall(RecallRequest request) {
        return RecallResult.recall(engine, request);
    }

    /** Returns whether the engine refuses to execute {@code request} inline. */
    boolean isExpensive(RecallRequest request) {
        return !engine.tryRecallInline(request, HashSlots.computeSlot(request.namespace()), new RecallResult());
    }

    /** Follows the cursors, and checks that every page but the last is full. */
    List<StoredMemory> listAll(String namespace, int pageSize, String... tags) {
        RecallResult page = recall(Requests.createList(namespace, pageSize, null, tags));
        List<StoredMemory> memories = new ArrayList<>(page.memories);
        while (page.cursor != null) {
            assertThat(page.memories).hasSize(pageSize);
            page = recall(Requests.createList(namespace, pageSize, page.cursor, tags));
            assertThat(page.memories).isNotEmpty();
            memories.addAll(page.memories);
        }
        return memories;
    }

    void checkNamespaces(Map<String, Map<String, StoredMemory>> expected) {
        expected.forEach((namespace, memories) ->
                assertThat(listAll(namespace, 1000)).isEqualTo(ReferenceRecalls.listMemories(memories, List.of())));
    }

    /** Applies control entries until they free nothing more, and returns the native bytes in use. */
    long reclaimAll() {
        long before;
        do {
            before = engine.getStatistics().offHeapBytes();
            engine.applyControl(getNextIndex());
            freeAllGarbage();
        } while (engine.getStatistics().offHeapBytes() != before);
        return before;
    }

    @Override
    public void close() {
        engine.close();
    }
}
