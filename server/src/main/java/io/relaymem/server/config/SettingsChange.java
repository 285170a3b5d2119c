package io.relaymem.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.relaymem.engine.format.Settings;
import java.time.Duration;
import java.util.Objects;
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

    /** Returns the values in force. */
    public static SettingsChange of(Settings settings) {
        long retentionMs = settings.fingerprintRetentionMs();
        return new SettingsChange(
                settings.maxMemoryBytes(),
                retentionMs == Settings.UNLIMITED_RETENTION ? UNLIMITED_RETENTION : retentionMs,
                settings.getWriteVectorType().toString(),
                settings.maxFingerprintCount());
    }

    /** Returns the payload of an entry that has an effect only if {@code current} is still in force. */
    public byte[] encodeEntry(Settings current) {
        boolean isUnlimited = Objects.equals(fingerprintRetentionMs, UNLIMITED_RETENTION);
        return current.encodeChange(
                maxMemoryBytes,
                isUnlimited ? Long.valueOf(Settings.UNLIMITED_RETENTION) : fingerprintRetentionMs,
                vectorType == null ? null : NodeSettings.parseVectorType(vectorType),
                maxFingerprints);
    }

    public boolean matchesSettings(Settings settings) {
        SettingsChange inForce = of(settings);
        return (maxMemoryBytes == null || maxMemoryBytes.equals(inForce.maxMemoryBytes))
                && (fingerprintRetentionMs == null || fingerprintRetentionMs.equals(inForce.fingerprintRetentionMs))
                && (vectorType == null || vectorType.equals(inForce.vectorType))
                && (maxFingerprints == null || maxFingerprints.equals(inForce.maxFingerprints));
    }
}
