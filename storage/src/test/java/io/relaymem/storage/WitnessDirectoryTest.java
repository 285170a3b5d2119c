package io.relaymem.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessDirectoryTest {
    private static final String STACKED_MOUNTS = """
            30 28 0:27 / /dev/shm rw,relatime shared:3 - tmpfs tmpfs rw
            35 30 259:1 /var/tmp/disk /dev/shm rw,relatime - ext4 /dev/nvme0n1p1 rw
            36 35 0:283 / /dev/shm rw - ramfs none rw
            """;

    @ParameterizedTest
    @CsvSource({"0x1b, tmpfs", "0x10301, ext4", "0x10001b, ramfs", "0x2, unknown"})
    void deviceSelectsAmongStackedMounts(long device, String expectedType) {
        assertThat(WitnessDirectory.findFileSystemType(device, STACKED_MOUNTS)).isEqualTo(expectedType);
    }
}
