package io.relaymem.engine.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.engine.EngineOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

/** Entries and digests of format version 1 keep their meaning. The simulator's scenarios cover the present rules. */
final class SettingsTest {
    private static final byte[] VERSION_1 = Buffers.allocate(25)
            .put((byte) 1)
            .putLong(600)
            .putLong(10)
            .putInt(20)
            .putInt(30)
            .array();

    @Test
    void entryOfVersion1ReplacesTheSettingsAndKeepsItsHash() {
        Settings applied = EngineOptions.of(2, 100)
                .toSettings()
                .applyEntry(ByteBuffer.wrap(VERSION_1).order(ByteOrder.LITTLE_ENDIAN), /* isFirstEntry= */ false);

        assertThat(applied).isEqualTo(new Settings(600, 10, 20, 30, Settings.UNLIMITED_RETENTION, 0));
        assertThat(applied.computeHash())
                .isEqualTo(StableHash.HASHER.hashBytesToLong(VERSION_1))
                .isNotEqualTo(new Settings(600, 10, 20, 30, Settings.UNLIMITED_RETENTION, 1).computeHash());
    }
}
