package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.engine.offheap.Allocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares trees of up to four levels with a sorted map, while they grow and shrink. */
final class ExpiryTreeTest {
    private static final int MAX_ENTRY_COUNT = 30_000;

    private record Key(long timeMs, long item) {
        int getRank() {
            return (int) (item % 1_000) - 500;
        }
    }

    @AutoClose
    private final Allocator allocator = new Allocator();

    private final ExpiryTree trees = new ExpiryTree(allocator);
    private final NavigableMap<Key, Totals> expected = new TreeMap<>(
            Comparator.comparingLong(Key::timeMs).thenComparingInt(Key::getRank).thenComparingLong(Key::item));
    private final SplittableRandom random = new SplittableRandom(1);
    private long tree = NULL;

    @ParameterizedTest(name = "{0} distinct times")
    @ValueSource(ints = {1, 50, 1_000_000})
    void queriesEqualThoseOfASortedMap(int timeCount) {
        for (int step = 0; step < 2 * MAX_ENTRY_COUNT || !expected.isEmpty(); step++) {
            Key key = new Key(random.nextInt(timeCount), 8L * random.nextInt(1, 100_000));
            Key storedKey = expected.ceilingKey(key) == null ? expected.floorKey(key) : expected.ceilingKey(key);
            if (storedKey != null && (step >= 2 * MAX_ENTRY_COUNT || random.nextInt(4) == 0)) {
                tree = trees.addTotals(
                        tree,
                        storedKey.timeMs(),
                        storedKey.getRank(),
                        storedKey.item(),
                        expected.remove(storedKey).negate());
            } else {
                Totals totals = new Totals(1, 0, random.nextInt(65), random.nextInt(100_000), random.nextLong());
                tree = trees.addTotals(tree, key.timeMs(), key.getRank(), key.item(), totals);
                assertThat(ExpiryTree.findTotals(tree, key.timeMs(), key.getRank(), key.item()))
                        .isEqualTo(expected.merge(key, totals, Totals::plus));
            }
            if (step % 997 == 0 && !expected.isEmpty()) {
                checkQueries(random.nextInt(-1, timeCount));
            }
        }
        assertThat(tree).isEqualTo(NULL);
        assertThat(allocator.getAllocatedBytes()).isZero();
    }

    private void checkQueries(long timeMs) {
        Key limit = new Key(timeMs, 999_999_999);
        Key next = expected.higherKey(limit);
        List<Key> visited = new ArrayList<>();
        ExpiryTree.visitEntriesAfter(tree, timeMs, (entryMs, item, _) -> visited.add(new Key(entryMs, item)));

        assertThat(visited).isEqualTo(List.copyOf(expected.tailMap(limit).keySet()));
        assertThat(ExpiryTree.sumThrough(tree, timeMs))
                .isEqualTo(expected.headMap(limit).values().stream().reduce(Totals.ZERO, Totals::plus));
        assertThat(ExpiryTree.findTimeAfter(tree, timeMs))
                .isEqualTo(next == null ? MemoryRecord.NO_EXPIRY : next.timeMs());
        assertThat(new Key(ExpiryTree.findFirstTimeMs(tree), ExpiryTree.findFirstItem(tree)))
                .isEqualTo(expected.firstKey());
        assertThat(ExpiryTree.findLastTimeMs(tree)).isEqualTo(expected.lastKey().timeMs());
    }
}
