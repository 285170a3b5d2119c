package io.relaymem.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A copy of everything that a recall sent to its sink. */
class RecallResult implements RecallSink {
    final List<StoredMemory> memories = new ArrayList<>();
    final List<Double> scores = new ArrayList<>();
    final List<String> memoryNamespaces = new ArrayList<>();
    BitSet coveredSlots;
    long index;
    byte[] cursor;
    long matchCount = -1;
    List<String> namespaces;
    private int declaredCount = -1;

    static RecallResult recall(MemoryEngine engine, RecallRequest request) {
        RecallResult result = new RecallResult();
        engine.recall(request, result);
        assertThat(result.memories).hasSize(result.declaredCount);
        return result;
    }

    /** Returns false if the namespace is unreadable during a forget by filter. */
    boolean tryRecall(MemoryEngine engine, RecallRequest request) {
        try {
            engine.recall(request, this);
        } catch (RequestException error) {
            assertThat(error).hasMessageContaining("forget by filter");
            return false;
        }
        assertThat(memories).hasSize(declaredCount);
        return true;
    }

    List<String> getIds() {
        return memories.stream().map(StoredMemory::id).toList();
    }

    @Override
    public void onCoveredSlots(BitSet slots) {
        coveredSlots = slots;
    }

    @Override
    public void onHeader(long recallIndex, byte[] nextCursor, int memoryCount) {
        index = recallIndex;
        cursor = nextCursor;
        declaredCount = memoryCount;
    }

    @Override
    public void onMemory(MemoryView memory) {
        memories.add(StoredMemory.copyOf(memory));
        if (memory.getNamespace() != null) {
            memoryNamespaces.add(Requests.toText(memory.getNamespace()));
        }
        if (memory.hasScore()) {
            scores.add(memory.getScore());
        }
    }

    @Override
    public void onCount(long recallIndex, long memoryCount) {
        onHeader(recallIndex, null, 0);
        matchCount = memoryCount;
    }

    @Override
    public void onNamespaces(long recallIndex, byte[] nextCursor, List<byte[]> names) {
        onHeader(recallIndex, nextCursor, 0);
        namespaces = names.stream().map(Requests::toText).toList();
    }
}
