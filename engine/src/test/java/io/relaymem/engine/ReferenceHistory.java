package io.relaymem.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Random entries, with the results and states of the {@link ReferenceEngine} and the digests of applying them one by one. */
final class ReferenceHistory {
    private final EngineOptions options;
    private final List<Consumer<MemoryEngine>> entries = new ArrayList<>();
    private final List<Map<String, Map<String, StoredMemory>>> statesByIndex = new ArrayList<>(List.of(Map.of()));
    private final List<Long> digests = new ArrayList<>();
    private int unansweredWriteCount;

    ReferenceHistory(EngineOptions options, RequestGenerator generator, int entryCount) {
        this.options = options;
        ReferenceEngine reference = new ReferenceEngine(options);
        try (MemoryEngine sequential = new MemoryEngine(options)) {
            for (int index = 1; index <= entryCount; index++) {
                entries.add(createEntry(reference, generator, index));
                statesByIndex.add(reference.copyNamespaces());
                submitEntry(sequential, index);
                sequential.applyPendingEntries();
                digests.add(sequential.getDigest());
            }
        }
    }

    /** Submits an entry. {@link MemoryEngine#pollEntries} then checks the result of a write. */
    void submitEntry(MemoryEngine engine, int index) {
        entries.get(index - 1).accept(engine);
    }

    void checkIdleEngine(MemoryEngine engine, int index) {
        assertThat(unansweredWriteCount).isZero();
        assertThat(engine.getAppliedIndex()).isEqualTo(index);
        assertThat(engine.getDigest()).isEqualTo(digests.get(index - 1));
    }

    void checkRecall(RecallRequest request, RecallResult result) {
        ReferenceRecalls.checkResult(statesByIndex.get((int) result.index), request, result);
    }

    void checkSnapshot(SnapshotCopy copy) {
        try (EngineDriver restored = new EngineDriver(options)) {
            copy.restoreInto(restored.engine, 10_000);
            restored.checkNamespaces(statesByIndex.get((int) copy.snapshot.getIndex()));
        }
    }

    private Consumer<MemoryEngine> createEntry(ReferenceEngine reference, RequestGenerator generator, int index) {
        long timestampMs = EngineDriver.START_MS + index;
        int[] slots = reference.findDueSlots(timestampMs);
        if (index % 3 == 0 && slots.length > 0) {
            reference.applyExpiry(timestampMs, slots);
            return engine -> engine.submitExpiry(index, timestampMs, slots);
        }
        WriteRequest write = generator.nextWrite(statesByIndex.getLast());
        ApplyResult expected = reference.applyWrite(EngineDriver.EPOCH, index, timestampMs, write);
        ByteBuffer command = ByteBuffer.wrap(WriteCodec.encode(write));
        return engine -> {
            unansweredWriteCount++;
            engine.submitWrite(EngineDriver.EPOCH, index, timestampMs, command, 0, command.limit(), result -> {
                assertThat(result).as("the result at index %d", index).isEqualTo(expected);
                unansweredWriteCount--;
            });
        };
    }
}
