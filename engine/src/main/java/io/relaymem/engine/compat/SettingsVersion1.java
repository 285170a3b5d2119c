package io.relaymem.engine.compat;

import io.relaymem.engine.format.Settings;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The settings format of release 0.1.0, which ends before the fingerprint retention and the revision. An entry in this format
 * always replaces the settings, as it did when it was written.
 */
public final class SettingsVersion1 {
    private static final byte FORMAT_VERSION = 1;
    private static final int BYTES = 1 + 2 * Long.BYTES + 2 * Integer.BYTES;

    private SettingsVersion1() {}

    /** Returns whether the settings at the position of {@code input} have this format. */
    public static boolean isFormatOf(ByteBuffer input) {
        return input.hasRemaining() && input.get(input.position()) == FORMAT_VERSION;
    }

    public static Settings decode(ByteBuffer input) {
        input.position(input.position() + 1);
        return new Settings(
                input.getLong(), input.getLong(), input.getInt(), input.getInt(), Settings.UNLIMITED_RETENTION, 0);
    }

    /** Returns the bytes to hash. Settings that this format can express keep its hash, which the digests in its snapshots include. */
    public static byte[] encodeForHash(Settings settings) {
        byte[] encoded = settings.encode();
        if (settings.fingerprintRetentionMs() == Settings.UNLIMITED_RETENTION
                && settings.revision() == 0
                && settings.clusterVersion() == 1) {
            encoded = Arrays.copyOf(encoded, BYTES);
            encoded[0] = FORMAT_VERSION;
        }
        return encoded;
    }
}
