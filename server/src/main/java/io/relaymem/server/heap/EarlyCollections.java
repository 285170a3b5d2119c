package io.relaymem.server.heap;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.UnsafeApi;

/**
 * Splits the collection of a burst of new connections into short pauses. Serial GC copies each connection's objects, and 10,000
 * in one collection would stop the node until it is deposed. Only a full eden starts a young collection, so a thread fills it.
 * See journal/reconnection-storms.md.
 */
public final class EarlyCollections {
    static final int CONNECTIONS_PER_COLLECTION = 128;

    /** The heap belongs to the process. */
    public static final EarlyCollections SYSTEM = new EarlyCollections(
            task -> Thread.ofPlatform().name("early-collection").daemon().start(task),
            EarlyCollections::collectYoungGeneration);

    private static final String YOUNG_COLLECTOR_NAME = "Copy";
    /** A TLS connection has 5 KiB of objects, and a client needs up to four attempts in a burst. */
    private static final long PROMOTED_BYTES_PER_CONNECTION = 20 << 10;

    private static final int FILLER_BYTES = 2 << 20;
    private static final int COMPILATION_CALL_COUNT = 200_000;

    /** Keeps the compiler from removing the allocation. */
    @SuppressWarnings("UnusedVariable")
    private static volatile Object filler = new Object();

    private static volatile boolean isFillerCompiled;

    private final Executor executor;
    private final Runnable collection;
    private final AtomicBoolean isRunning = new AtomicBoolean();

    /** The lowest number of connections since the last early collection began. */
    private final AtomicInteger baseCount = new AtomicInteger();

    private volatile int latestCount;

    EarlyCollections(Executor executor, Runnable collection) {
        this.executor = executor;
        this.collection = collection;
    }

    /** Any thread may call this, after it has accepted a connection. */
    public void recordConnectionCount(int connectionCount) {
        latestCount = connectionCount;
        int growth = connectionCount - baseCount.accumulateAndGet(connectionCount, Math::min);
        if (growth >= CONNECTIONS_PER_COLLECTION && !isRunning.get()) {
            baseCount.set(connectionCount);
            requestCollection();
        }
    }

    /** Returns the number of connections when the last one was accepted. */
    public int getConnectionCount() {
        return latestCount;
    }

    /** Returns how much of the old generation the connections, and the abandoned attempts of their burst, may have filled. */
    public long estimatePromotedBytes() {
        return latestCount * PROMOTED_BYTES_PER_CONNECTION;
    }

    /** Starts a collection, unless one is about to run. Any thread may call this. */
    public void requestCollection() {
        if (!isRunning.getAndSet(true)) {
            executor.execute(() -> {
                collection.run();
                isRunning.set(false);
            });
        }
    }

    /** Returns after the next young collection. Other collectors bound their pauses by themselves, and are left alone. */
    private static void collectYoungGeneration() {
        if (ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().equals(YOUNG_COLLECTOR_NAME))) {
            if (!isFillerCompiled) {
                isFillerCompiled = true;
                for (int count = 0; count < COMPILATION_CALL_COUNT; count++) {
                    allocateFiller(0);
                }
            }
            long initialCount = countCollections();
            while (countCollections() == initialCount) {
                allocateFiller(FILLER_BYTES);
            }
        }
    }

    /** Optimized code does not clear the array, which would take 20 ms for a whole eden. */
    private static void allocateFiller(int byteCount) {
        filler = UnsafeApi.allocateUninitializedArray(byte.class, byteCount);
    }

    /** A full collection can take the place of a young one. */
    private static long countCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }
}
