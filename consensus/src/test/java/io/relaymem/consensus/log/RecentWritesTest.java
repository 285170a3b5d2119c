package io.relaymem.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.ReadSubmission;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    @Test
    void expiryCountsOnlyForItsSlotsUnlessItNamesNone() {
        RecentWrites writes = new RecentWrites(64);
        writes.addExpiry(1, new int[0]);
        writes.addExpiry(2, new int[] {5, 6});
        writes.addExpiry(3, new int[] {6});

        assertThat(writes.findLastWrite(NamespaceHashes.createHash(99, 4), 0, 3))
                .isEqualTo(1);
        assertThat(writes.findLastWrite(NamespaceHashes.createHash(99, 5), 0, 3))
                .isEqualTo(2);
        assertThat(writes.findLastWrite(NamespaceHashes.createHash(99, 6), 0, 3))
                .isEqualTo(3);
        assertThat(writes.findLastWrite(NamespaceHashes.createHash(99, 6), 0, 2))
                .isEqualTo(2);
    }

    @Test
    void writeToAllNamespacesCountsForEachNamespace() {
        RecentWrites writes = new RecentWrites(64);
        writes.addEntry(1, EntryType.WRITE, ReadSubmission.ALL_NAMESPACES);
        writes.addEntry(2, EntryType.WRITE, NamespaceHashes.createHash(0, NamespaceHashes.SLOT_COUNT / 2));

        assertThat(writes.findLastWrite(NamespaceHashes.createHash(99, 4), 0, 2))
                .isEqualTo(1);
    }

    @Test
    void findsAWriteOfAnEarlierReleaseWhoseKeyHasNoSlot() {
        long nameHash = 0xFEDC_BA98_7654_3210L;
        RecentWrites writes = new RecentWrites(64);
        writes.addEntry(1, EntryType.WRITE, nameHash);

        assertThat(writes.findLastWrite(NamespaceHashes.createHash(nameHash, 7), 0, 1))
                .isEqualTo(1);
    }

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
