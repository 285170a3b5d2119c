package io.relaymem.engine.format;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.compat.SettingsVersion1;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated limits that decide the result of applying an entry. They change only through the log.
 *
 * @param fingerprintRetentionMs how long the fingerprint of an evicted request id is kept, or {@link #UNLIMITED_RETENTION}
 * @param revision the number of changes since the cluster was created
 * @param clusterVersion selects the formats and the rules of applying; it never decreases
 * @param vectorType how new writes store their vectors, from cluster version 2; null only in a change that keeps it
 * @param maxFingerprintCount from cluster version 2, the number of fingerprints at which a write that leaves another is refused
 */
public record Settings(
        long maxMemoryBytes,
        long requestIdRetentionMs,
        int maxRequestIdCount,
        int maxExpiriesPerEntry,
        long fingerprintRetentionMs,
        long revision,
        int clusterVersion,
        @Nullable VectorType vectorType,
        long maxFingerprintCount) {
    public static final long UNLIMITED_RETENTION = Long.MAX_VALUE;

    private static final int VERSION_2_BYTES = 1 + 4 * Long.BYTES + 2 * Integer.BYTES;

    private static final long UNCHANGED = -1;

    /** The format at cluster version 1. */
    private static final byte VERSION_2 = 2;

    /** Adds the cluster version, the vector type and the limit of fingerprints, and is written only if that version is above 1. */
    private static final byte FORMAT_VERSION = 3;

    /** Creates settings of cluster version 1. */
    public Settings(
            long maxMemoryBytes,
            long requestIdRetentionMs,
            int maxRequestIdCount,
            int maxExpiriesPerEntry,
            long fingerprintRetentionMs,
            long revision) {
        this(
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                fingerprintRetentionMs,
                revision,
                1,
                VectorType.FLOAT32,
                ClusterLimits.DEFAULT_MAX_FINGERPRINT_COUNT);
    }

    public static Settings decode(ByteBuffer input) {
        if (SettingsVersion1.isFormatOf(input)) {
            return SettingsVersion1.decode(input);
        }
        byte version = input.get();
        if (version < VERSION_2 || version > FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "settings format version is " + version + ", expected 1 to " + FORMAT_VERSION);
        }
        return new Settings(
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getInt(),
                input.getLong(),
                input.getLong(),
                version == FORMAT_VERSION ? input.get() : 1,
                version == FORMAT_VERSION ? decodeVectorType(input.get()) : VectorType.FLOAT32,
                version == FORMAT_VERSION ? input.getLong() : ClusterLimits.DEFAULT_MAX_FINGERPRINT_COUNT);
    }

    private static @Nullable VectorType decodeVectorType(byte ordinal) {
        return ordinal == UNCHANGED ? null : VectorType.fromOrdinal(ordinal);
    }

    /** Returns the type in which a write may store its vectors now. */
    public VectorType getWriteVectorType() {
        return clusterVersion == 1 || vectorType == null ? VectorType.FLOAT32 : vectorType;
    }

    /** Returns whether fingerprints are stored on disk, and have a limit of their own instead of counting towards max-memory. */
    public boolean archivesFingerprints() {
        return clusterVersion > 1;
    }

    public long getFingerprintLimit() {
        return archivesFingerprints() ? maxFingerprintCount : Long.MAX_VALUE;
    }

    public byte[] encode() {
        ByteBuffer output = Buffers.allocate(VERSION_2_BYTES + (clusterVersion == 1 ? 0 : 2 + Long.BYTES))
                .put(clusterVersion == 1 ? VERSION_2 : FORMAT_VERSION)
                .putLong(maxMemoryBytes)
                .putLong(requestIdRetentionMs)
                .putInt(maxRequestIdCount)
                .putInt(maxExpiriesPerEntry)
                .putLong(fingerprintRetentionMs)
                .putLong(revision);
        byte typeOrdinal = (byte) (vectorType == null ? UNCHANGED : vectorType.ordinal());
        return (clusterVersion == 1
                        ? output
                        : output.put((byte) clusterVersion).put(typeOrdinal).putLong(maxFingerprintCount))
                .array();
    }

    public Settings withClusterVersion(int value) {
        return new Settings(
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                fingerprintRetentionMs,
                revision,
                value,
                vectorType,
                maxFingerprintCount);
    }

    public Settings withVectorType(@Nullable VectorType value) {
        return new Settings(
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                fingerprintRetentionMs,
                revision,
                clusterVersion,
                value,
                maxFingerprintCount);
    }

    private Settings withMaxFingerprintCount(long value) {
        return new Settings(
                maxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                fingerprintRetentionMs,
                revision,
                clusterVersion,
                vectorType,
                value);
    }

    /** Returns the payload of an entry that creates the next revision. A null argument keeps the value in force. */
    public byte[] encodeChange(@Nullable Long newMaxMemoryBytes, @Nullable Long newFingerprintRetentionMs) {
        return encodeChange(newMaxMemoryBytes, newFingerprintRetentionMs, null, null);
    }

    /** {@code newVectorType} and {@code newMaxFingerprintCount} have no effect at cluster version 1. */
    public byte[] encodeChange(
            @Nullable Long newMaxMemoryBytes,
            @Nullable Long newFingerprintRetentionMs,
            @Nullable VectorType newVectorType,
            @Nullable Long newMaxFingerprintCount) {
        return createRevision(
                        Objects.requireNonNullElse(newMaxMemoryBytes, UNCHANGED),
                        Objects.requireNonNullElse(newFingerprintRetentionMs, UNCHANGED))
                .withVectorType(newVectorType)
                .withMaxFingerprintCount(Objects.requireNonNullElse(newMaxFingerprintCount, UNCHANGED))
                .encode();
    }

    /**
     * Returns the settings after an entry with {@code payload}. The history's first entry sets them. After that, only the
     * next revision does, so neither a new leader's start entry nor a delayed change has an effect. Any entry can
     * raise the cluster version.
     */
    public Settings applyEntry(ByteBuffer payload, boolean isFirstEntry) {
        boolean isUnconditional = isFirstEntry || SettingsVersion1.isFormatOf(payload);
        Settings proposed = decode(payload);
        return (isUnconditional ? proposed : applyChange(proposed))
                .withClusterVersion(Math.max(clusterVersion, proposed.clusterVersion));
    }

    private Settings applyChange(Settings proposed) {
        if (proposed.revision != revision + 1) {
            return this;
        }
        return createRevision(
                        proposed.maxMemoryBytes == UNCHANGED ? maxMemoryBytes : proposed.maxMemoryBytes,
                        proposed.fingerprintRetentionMs == UNCHANGED
                                ? fingerprintRetentionMs
                                : proposed.fingerprintRetentionMs)
                .withVectorType(
                        proposed.clusterVersion == 1 || proposed.vectorType == null ? vectorType : proposed.vectorType)
                .withMaxFingerprintCount(
                        proposed.clusterVersion == 1 || proposed.maxFingerprintCount == UNCHANGED
                                ? maxFingerprintCount
                                : proposed.maxFingerprintCount);
    }

    public long computeHash() {
        return StableHash.HASHER.hashBytesToLong(SettingsVersion1.encodeForHash(this));
    }

    private Settings createRevision(long newMaxMemoryBytes, long newFingerprintRetentionMs) {
        return new Settings(
                newMaxMemoryBytes,
                requestIdRetentionMs,
                maxRequestIdCount,
                maxExpiriesPerEntry,
                newFingerprintRetentionMs,
                revision + 1,
                clusterVersion,
                vectorType,
                maxFingerprintCount);
    }
}
