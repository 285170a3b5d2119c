package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The simulated disk produces the outcomes that the storage tests rely on. */
class SimulatedDiskTest {
    private static final Path DIRECTORY = Path.of("/data");
    private static final Path FILE = DIRECTORY.resolve("first");

    @Test
    void powerLossKeepsEverySubsetOfUnsyncedSectors() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (long seed = 0; seed < 200; seed++) {
            SimulatedDisk disk = new SimulatedDisk(seed);
            writeSectors(createDurableFile(disk), 2);
            disk.losePower();
            outcomes.add(readSectors(disk));
        }
        assertThat(outcomes).containsExactlyInAnyOrder("1,1", "1,2", "2,1", "2,2");
    }

    @Test
    void powerLossKeepsEverySubsetOfUnsyncedDirectoryChanges() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (long seed = 0; seed < 200; seed++) {
            SimulatedDisk disk = new SimulatedDisk(seed);
            createDurableFile(disk);
            disk.renameFile(FILE, DIRECTORY.resolve("renamed"));
            disk.openFile(DIRECTORY.resolve("second"), OpenMode.READ_WRITE).sync();
            disk.losePower();
            outcomes.add(String.join(",", disk.listFiles(DIRECTORY)));
        }
        assertThat(outcomes).containsExactlyInAnyOrder("first", "renamed", "first,second", "renamed,second");
    }

    @Test
    void sectorsOfAFailedSyncStayReadableButNeverBecomeDurable() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(1);
        DiskFile file = createDurableFile(disk);
        writeSectors(file, 2);
        disk.failNextSync();
        assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
        file.sync();

        disk.crashProcess();
        assertThat(readSectors(disk)).isEqualTo("2,2");
        disk.losePower();
        assertThat(readSectors(disk)).isEqualTo("1,1");
    }

    private static DiskFile createDurableFile(SimulatedDisk disk) throws IOException {
        DiskFile file = disk.openFile(FILE, OpenMode.READ_WRITE);
        writeSectors(file, 1);
        file.sync();
        disk.syncDirectory(DIRECTORY);
        return file;
    }

    private static void writeSectors(DiskFile file, int value) throws IOException {
        byte[] sectors = new byte[2 * Inode.SECTOR_BYTES];
        Arrays.fill(sectors, (byte) value);
        file.write(ByteBuffer.wrap(sectors), 0);
    }

    private static String readSectors(SimulatedDisk disk) throws IOException {
        ByteBuffer sectors = ByteBuffer.allocate(2 * Inode.SECTOR_BYTES);
        disk.openFile(FILE, OpenMode.READ).read(sectors, 0);
        return sectors.get(0) + "," + sectors.get(Inode.SECTOR_BYTES);
    }
}
