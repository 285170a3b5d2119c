package io.relaymem.bench.check;

import io.relaymem.bench.BenchException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;

/** An append-only off-heap array. Its chunks are small, so that faulting in a new one does not stall the writer. */
final class LongLog {
    private static final int CHUNK_LENGTH = 1 << 12;
    private static final int MAX_LENGTH = 1 << 29;

    private final Arena arena;
    private final List<MemorySegment> chunks = new ArrayList<>();
    private int length;

    LongLog(Arena arena) {
        this.arena = arena;
    }

    void appendValue(long value) {
        if (length % CHUNK_LENGTH == 0) {
            if (length == MAX_LENGTH) {
                throw new BenchException(
                        "the history of one thread exceeds 4 GiB; lower --duration or raise --threads");
            }
            chunks.add(arena.allocate(ValueLayout.JAVA_LONG, CHUNK_LENGTH));
        }
        chunks.getLast().setAtIndex(ValueLayout.JAVA_LONG, length++ % CHUNK_LENGTH, value);
    }

    long getValue(int offset) {
        return chunks.get(offset / CHUNK_LENGTH).getAtIndex(ValueLayout.JAVA_LONG, offset % CHUNK_LENGTH);
    }

    int getLength() {
        return length;
    }
}
