package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Iteration during growth, which snapshots rely on and which only tables of more than 800 items exercise. */
final class HashIndexTest {
    @AutoClose
    private final Allocator allocator = new Allocator();

    private final FixedKeyIndex index = new FixedKeyIndex(allocator, 1, Long.BYTES);
    private final long table = allocator.allocateZeroed(HashIndex.HEADER_BYTES);
    private final List<Long> items = new ArrayList<>();

    @Test
    void visitsEachExistingItemOnceWhileSegmentsSplit() {
        addItems(5_000);
        Set<Long> expected = new HashSet<>(items);
        List<Long> visited = new ArrayList<>();
        long cursor = 0;
        do {
            cursor = HashIndex.visitSegment(table, cursor, visited::add);
            addItems(items.size() < 50_000 ? 3_000 : 0);
        } while (cursor != 0);

        assertThat(visited.stream().filter(expected::contains).sorted().toList())
                .isEqualTo(expected.stream().sorted().toList());
        for (long item : items) {
            long key = getLong(item);
            assertThat(index.findItem(table, key, 0)).isEqualTo(item);
            index.removeItem(table, item);
            assertThat(index.findItem(table, key, 0)).isEqualTo(NULL);
        }
    }

    private void addItems(int count) {
        for (int i = 0; i < count; i++) {
            long item = allocator.allocate(Long.BYTES);
            putLong(item, items.size());
            index.addItem(table, item);
            items.add(item);
        }
    }
}
