package io.relaymem.server;

import io.relaymem.server.heap.EarlyCollections;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.concurrent.Executor;
import javax.management.NotificationEmitter;

/**
 * Starts a full collection when the old generation exceeds its initial size and twice its live objects. Serial GC would
 * first fill the whole heap limit with large requests that outlived a young collection. See journal/resident-memory.md.
 */
final class OldGenerationLimit {
    private static final String SERIAL_POOL_NAME = "Tenured Gen";

    /** Each connection adds about 20 µs to a full collection. */
    private static final int LONG_PAUSE_CONNECTION_COUNT = 1_000;

    private OldGenerationLimit() {}

    /** Does nothing under another collector. {@code longPauses} runs the collections that could depose a leader. */
    static void startMonitoring(Executor longPauses) {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals(SERIAL_POOL_NAME)) {
                ((NotificationEmitter) ManagementFactory.getMemoryMXBean())
                        .addNotificationListener((_, _) -> collectGarbage(pool, longPauses), null, null);
                updateThreshold(pool);
            }
        }
    }

    private static void collectGarbage(MemoryPoolMXBean pool, Executor longPauses) {
        // A full collection during a burst of connections would free little.
        MemoryUsage usage = pool.getUsage();
        long raisedBytes =
                Math.min(usage.getInit() + EarlyCollections.SYSTEM.estimatePromotedBytes(), usage.getMax() / 2);
        if (usage.getUsed() < raisedBytes) {
            pool.setUsageThreshold(raisedBytes);
            return;
        }
        if (EarlyCollections.SYSTEM.getConnectionCount() >= LONG_PAUSE_CONNECTION_COUNT) {
            longPauses.execute(System::gc);
        } else {
            System.gc();
        }
        updateThreshold(pool);
    }

    private static void updateThreshold(MemoryPoolMXBean pool) {
        MemoryUsage usage = pool.getUsage();
        // A threshold at the pool's maximum would never be reached, and so never be lowered again.
        long allowedGrowthBytes = Math.min(usage.getUsed(), (usage.getMax() - usage.getUsed()) / 2);
        pool.setUsageThreshold(Math.max(usage.getInit(), usage.getUsed() + allowedGrowthBytes));
    }
}
