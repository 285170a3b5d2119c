package io.relaymem.engine;

import io.relaymem.api.Limits;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.format.Settings;
import java.security.SecureRandom;
import java.time.Duration;

/**
 * A node's configuration of its engine. All values but {@code dimension}, {@code hashSeed} and {@code rewriteFraction} are only proposals: those
 * of a cluster's first leader become its settings.
 *
 * @param maxRequestIdCount the number of request ids at which writes get {@code OVERLOADED} until one can be evicted
 * @param hashSeed the secret of the hash tables; it affects the order of a snapshot's namespaces, but no result or digest
 * @param rewriteFraction the fraction of the limits of deltas at which a snapshot writes a new base
 */
public record EngineOptions(
        int dimension,
        long maxMemoryBytes,
        long requestIdRetentionMs,
        int maxRequestIdCount,
        int maxExpiriesPerEntry,
        long hashSeed,
        double rewriteFraction,
        VectorType vectorType) {
    private static final long DEFAULT_RETENTION_MS = Duration.ofMinutes(10).toMillis();

    /** The retention at 166,000 writes per second. */
    private static final int DEFAULT_MAX_REQUEST_ID_COUNT = 100_000_000;

    /** Two to three milliseconds of the writer's time. */
    private static final int DEFAULT_MAX_EXPIRIES_PER_ENTRY = 400;

    /** The periods of five nodes then differ by 6%, and the nodes write 15% more bases. */
    private static final double REWRITE_FRACTION_SPREAD = 0.3;

    private static final long PROCESS_HASH_SEED = new SecureRandom().nextLong();

    public EngineOptions {
        requireRange("dimension", dimension, 1, Limits.MAX_DIMENSION);
        requireRange("maxMemoryBytes", maxMemoryBytes, 0, Long.MAX_VALUE);
        requireRange("requestIdRetentionMs", requestIdRetentionMs, 0, Long.MAX_VALUE);
        requireRange("maxRequestIdCount", maxRequestIdCount, 1, Integer.MAX_VALUE);
        requireRange("maxExpiriesPerEntry", maxExpiriesPerEntry, 1, Integer.MAX_VALUE);
    }

    /** Returns the production defaults, with a hash seed that is random for each process. */
    public static EngineOptions of(int dimension, long maxMemoryBytes) {
        return new EngineOptions(
                dimension,
                maxMemoryBytes,
                DEFAULT_RETENTION_MS,
                DEFAULT_MAX_REQUEST_ID_COUNT,
                DEFAULT_MAX_EXPIRIES_PER_ENTRY,
                PROCESS_HASH_SEED,
                1,
                VectorType.FLOAT32);
    }

    public EngineOptions withRequestIdRetentionMs(long value) {
        return new EngineOptions(
                dimension,
                maxMemoryBytes,
                value,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                hashSeed,
                rewriteFraction,
                vectorType);
    }

    public EngineOptions withMaxRequestIdCount(int value) {
        return new EngineOptions(
                dimension,
                maxMemoryBytes,
                requestIdRetentionMs,
                value,
                maxExpiriesPerEntry,
                hashSeed,
                rewriteFraction,
                vectorType);
    }

    public EngineOptions withMaxExpiriesPerEntry(int value) {
        return new EngineOptions(
                dimension,
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                value,
                hashSeed,
                rewriteFraction,
                vectorType);
    }

    /** Gives each node of a cluster another period, so that they rarely write a new base at the same time. */
    public EngineOptions withStaggeredRewrites(int nodeId, int nodeCount) {
        double fraction = 1 - REWRITE_FRACTION_SPREAD * (nodeId % nodeCount) / nodeCount;
        return new EngineOptions(
                dimension,
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                hashSeed,
                fraction,
                vectorType);
    }

    public EngineOptions withHashSeed(long value) {
        return new EngineOptions(
                dimension,
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                value,
                rewriteFraction,
                vectorType);
    }

    public EngineOptions withVectorType(VectorType value) {
        return new EngineOptions(
                dimension,
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                hashSeed,
                rewriteFraction,
                value);
    }

    public Settings toSettings() {
        return new Settings(
                        maxMemoryBytes,
                        requestIdRetentionMs,
                        maxRequestIdCount,
                        maxExpiriesPerEntry,
                        Settings.UNLIMITED_RETENTION,
                        0)
                .withVectorType(vectorType);
    }

    private static void requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(name + " is " + value + ", expected " + min + " to " + max);
        }
    }
}
