package io.relaymem.verification.workload;

import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.WriteCall;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A namespace under load, with the versions last acknowledged, from which conditions that often hold are built. */
final class ActiveNamespace {
    /** Bounds the part of a history that the checker must hold in memory at once. */
    private static final int MAX_BURST_COUNT = 2000;

    private final String name;
    private final Map<String, Long> versionById = new ConcurrentHashMap<>();
    private final AtomicLong highestIndex = new AtomicLong();
    private volatile int lastMetadataSeed;
    private volatile int lastTextSeed;
    private int burstCount;

    ActiveNamespace(String name) {
        this.name = name;
    }

    String getName() {
        return name;
    }

    /** Counts one burst; returns false when the namespace must be replaced. */
    boolean tryAddBurst() {
        return ++burstCount <= MAX_BURST_COUNT;
    }

    long getLastVersion(String id) {
        return versionById.getOrDefault(id, 0L);
    }

    int getLastMetadataSeed() {
        return lastMetadataSeed;
    }

    int getLastTextSeed() {
        return lastTextSeed;
    }

    long getHighestIndex() {
        return highestIndex.get();
    }

    void recordWrite(WriteCall write, long index) {
        highestIndex.accumulateAndGet(index, Math::max);
        for (Mutation mutation : write.mutations()) {
            if (mutation.metadataSeed() != 0) {
                lastMetadataSeed = mutation.metadataSeed();
            }
            if (mutation.textSeed() != 0) {
                lastTextSeed = mutation.textSeed();
            }
            switch (mutation.kind()) {
                case REMEMBER, UPDATE -> versionById.merge(mutation.id(), index, Math::max);
                case FORGET -> versionById.remove(mutation.id());
                case FORGET_ALL -> versionById.clear();
            }
        }
    }
}
