package io.relaymem.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.port.ClockAnchorStore.Anchor;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockAnchorFileTest {
    private static final Anchor ANCHOR = new Anchor(5_000, 1_800_000_000_000L);

    @TempDir
    Path directory;

    private StorageConfig config;

    @BeforeEach
    void writeAnchor() throws IOException {
        config = createConfig("first");
        Files.createFile(config.getWitnessFile());
        openFile(config, ANCHOR.uptimeMs()).writeAnchor(ANCHOR);
    }

    @Test
    void laterProcessOfTheSameBootReadsTheAnchor() {
        assertThat(openFile(config, 6_000).readAnchor()).isEqualTo(ANCHOR);
    }

    /** The bytes are {@code node-1.clock} of the fixture {@code c1a6d1b-raft}. */
    @Test
    void readsTheAnchorOfAnEarlierRelease() throws IOException {
        StorageConfig releaseConfig = createConfig("9347cadf-0c98-476d-b0d1-2b09cc4bfaec");
        String content = "Uk1FTQEAAAABAAAAJDkzNDdjYWRmLTBjOTgtNDc2ZC1iMGQxLTJiMDljYzRiZmFlY6x3EwAAAAAAZcV0+6IBAAA5LoCi";
        Files.write(ClockAnchorFile.getPath(releaseConfig), Base64.getDecoder().decode(content));

        assertThat(openFile(releaseConfig, 2_000_000).readAnchor())
                .isEqualTo(new Anchor(1_275_820, 1_799_515_063_653L));
    }

    @Test
    void anchorAboveTheUptimeIsDeleted() {
        assertThat(openFile(config, 4_000).readAnchor()).isNull();
        assertThat(openFile(config, 6_000).readAnchor()).isNull();
    }

    @Test
    void anchorWithoutAWitnessIsDeleted() throws IOException {
        Files.delete(config.getWitnessFile());

        assertThat(openFile(config, 6_000).readAnchor()).isNull();
        assertThat(ClockAnchorFile.getPath(config)).doesNotExist();
    }

    @Test
    void anchorOfAnotherClusterIsNotUsed() {
        assertThat(openFile(createConfig("second"), 6_000).readAnchor()).isNull();
    }

    @Test
    void damagedAnchorIsReplacedByTheNextWrite() throws IOException {
        Files.writeString(ClockAnchorFile.getPath(config), "garbage".repeat(100));

        ClockAnchorFile file = openFile(config, 6_000);
        assertThat(file.readAnchor()).isNull();
        file.writeAnchor(ANCHOR);
        assertThat(openFile(config, 6_000).readAnchor()).isEqualTo(ANCHOR);
    }

    @Test
    void runningProcessRestoresADeletedAnchor() throws IOException {
        ClockAnchorFile file = openFile(config, 6_000);
        Files.delete(ClockAnchorFile.getPath(config));

        file.restoreFile();

        assertThat(openFile(config, 7_000).readAnchor()).isEqualTo(ANCHOR);
    }

    private StorageConfig createConfig(String clusterId) {
        return new StorageConfig(
                directory.resolve("data"),
                directory,
                clusterId,
                1,
                new ClusterParameters(5, 64, "0-16383"),
                StorageLimits.DEFAULT);
    }

    private static ClockAnchorFile openFile(StorageConfig storageConfig, long uptimeMs) {
        return ClockAnchorFile.open(new LocalDisk(), storageConfig, uptimeMs);
    }
}
