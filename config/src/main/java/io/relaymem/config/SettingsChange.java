package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An operator's change of a cluster's settings. A null component keeps its value. A bad value is a {@link ConfigException}. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SettingsChange(
        @Nullable Long maxMemoryBytes,
        @Nullable Long fingerprintRetentionMs,
        @Nullable String vectorType,
        @Nullable Long maxFingerprints) {
    /** The value of {@code fingerprint_retention_ms}, in requests and in status, that keeps fingerprints for ever. */
    public static final long UNLIMITED_RETENTION = 0;

    private static final long MIN_RETENTION_MS = Duration.ofMinutes(10).toMillis();
    private static final long MAX_RETENTION_MS = Duration.ofDays(36_500).toMillis();

    /** The index of this many takes 200 MB of a node's heap. */
    private static final long MAX_FINGERPRINT_COUNT = 10_000_000_000L;

    public SettingsChange {
        if (maxMemoryBytes == null && fingerprintRetentionMs == null && vectorType == null && maxFingerprints == null) {
            throw new ConfigException(
                    "max_memory_bytes, max_fingerprints, fingerprint_retention_ms or vector_type is required");
        }
        if (maxFingerprints != null) {
            ConfigChecks.requireRange("max_fingerprints", maxFingerprints, 0, MAX_FINGERPRINT_COUNT);
        }
        NodeSettings.parseVectorType(vectorType);
        if (maxMemoryBytes != null) {
            NodeSettings.checkMaxMemory(maxMemoryBytes);
        }
        if (fingerprintRetentionMs != null && fingerprintRetentionMs != UNLIMITED_RETENTION) {
            ConfigChecks.requireRange(
                    "fingerprint_retention_ms", fingerprintRetentionMs, MIN_RETENTION_MS, MAX_RETENTION_MS);
        }
    }

    public SettingsChange(@Nullable Long maxMemoryBytes, @Nullable Long fingerprintRetentionMs) {
        this(maxMemoryBytes, fingerprintRetentionMs, null, null);
    }

    /** Returns whether this change would leave the values of {@code inForce} as they are. */
    public boolean matchesValues(SettingsChange inForce) {
        return (maxMemoryBytes == null || maxMemoryBytes.equals(inForce.maxMemoryBytes))
                && (fingerprintRetentionMs == null || fingerprintRetentionMs.equals(inForce.fingerprintRetentionMs))
                && (vectorType == null || vectorType.equals(inForce.vectorType))
                && (maxFingerprints == null || maxFingerprints.equals(inForce.maxFingerprints));
    }
}
