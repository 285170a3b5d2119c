package io.relaymem.server.heap;

import static io.relaymem.server.heap.EarlyCollections.CONNECTIONS_PER_COLLECTION;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class EarlyCollectionsTest {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private int collectionCount;
    private final EarlyCollections collections = new EarlyCollections(tasks::add, () -> collectionCount++);

    @Test
    void eachBurstIsCollectedInParts() {
        for (int burst = 0; burst < 2; burst++) {
            for (int count = 0; count <= 10 * CONNECTIONS_PER_COLLECTION; count++) {
                acceptConnection(count);
            }
        }

        assertThat(collectionCount).isEqualTo(20);
    }

    @Test
    void shortLivedConnectionsCauseNoFurtherCollection() {
        for (int count = 0; count < 100_000; count++) {
            acceptConnection(5_000 + count % 100);
        }

        assertThat(collectionCount).isEqualTo(1);
    }

    @Test
    void oneCollectionRunsAtATime() {
        collections.recordConnectionCount(CONNECTIONS_PER_COLLECTION);
        collections.recordConnectionCount(5 * CONNECTIONS_PER_COLLECTION);

        assertThat(tasks).hasSize(1);
    }

    private void acceptConnection(int connectionCount) {
        collections.recordConnectionCount(connectionCount);
        if (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
