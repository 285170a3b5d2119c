package io.relaymem.server.config;

import io.relaymem.config.NodeSettings;
import io.relaymem.config.SettingsChange;
import io.relaymem.engine.format.Settings;
import java.util.Objects;

/** Converts between an operator's {@link SettingsChange} and the replicated {@link Settings}. */
public final class SettingsEntries {
    private SettingsEntries() {}

    /** Returns the values in force. */
    public static SettingsChange getValues(Settings settings) {
        long retentionMs = settings.fingerprintRetentionMs();
        return new SettingsChange(
                settings.maxMemoryBytes(),
                retentionMs == Settings.UNLIMITED_RETENTION ? SettingsChange.UNLIMITED_RETENTION : retentionMs,
                settings.getWriteVectorType().toString(),
                settings.maxFingerprintCount());
    }

    /** Returns the payload of an entry that has an effect only if {@code current} is still in force. */
    public static byte[] encodeEntry(SettingsChange change, Settings current) {
        boolean isUnlimited = Objects.equals(change.fingerprintRetentionMs(), SettingsChange.UNLIMITED_RETENTION);
        return current.encodeChange(
                change.maxMemoryBytes(),
                isUnlimited ? Long.valueOf(Settings.UNLIMITED_RETENTION) : change.fingerprintRetentionMs(),
                change.vectorType() == null ? null : NodeSettings.parseVectorType(change.vectorType()),
                change.maxFingerprints());
    }
}
