package io.relaymem.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    @Test
    void neverReturnsAnIndexBelowTheLastWriteAfterWrappingAndTruncation() {
        SplittableRandom random = new SplittableRandom(1);
        RecentWrites writes = new RecentWrites(64);
        List<Long> keys = new ArrayList<>();
        for (int step = 1; step <= 30_000; step++) {
            if (step % 5_000 == 0) {
                keys.subList(keys.size() - random.nextInt(4_000), keys.size()).clear();
            }
            keys.add(random.nextLong(1_000));
            writes.addEntry(keys.size(), EntryType.WRITE, keys.getLast());
            long key = random.nextLong(1_000);
            int maxIndex = Math.max(0, keys.size() - random.nextInt(3_000));
            assertThat(writes.findLastWrite(key, 0, maxIndex))
                    .isBetween(keys.subList(0, maxIndex).lastIndexOf(key) + 1L, (long) maxIndex);
        }
    }
}
