package io.relaymem.simulator.disk;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/** A formatted simulated disk with a workload, and direct access to its files. */
final class StorageFixture {
    static {
        // The tests inject thousands of I/O errors, each of which storage logs as a warning.
        ((Logger) LoggerFactory.getLogger(NodeStorage.class.getPackageName())).setLevel(Level.ERROR);
    }

    final RandomGenerator random;
    final SimulatedDisk disk;
    final DataDirectory directory;
    final StorageWorkload workload;

    /** The process that {@link #restartProcess} last started. */
    StorageProcess process;

    StorageFixture(long seed) {
        random = new SplittableRandom(seed);
        disk = new SimulatedDisk(seed);
        directory = new DataDirectory(disk, StorageProcess.CONFIG);
        workload = new StorageWorkload(random, SimulatedDisk.TINY_LIMITS);
        NodeStorage.format(disk, StorageProcess.CONFIG);
    }

    /** Returns a fixture whose disk holds a snapshot and a compacted WAL of several segments. */
    static StorageFixture createPopulated(long seed) {
        StorageFixture fixture = new StorageFixture(seed);
        StorageProcess process = fixture.restartProcess();
        fixture.workload.runRounds(process, 3);
        fixture.workload.appendBatches(process, 10);
        process.runUntilIdle();
        return fixture;
    }

    StorageProcess restartProcess() {
        disk.crashProcess();
        process = new StorageProcess(disk, random);
        return process;
    }

    /** Starts a process and runs {@code action}. Returns whether it crashed, after {@code operationCount} operations. */
    boolean runUntilCrash(int operationCount, Consumer<StorageProcess> action) {
        disk.crashProcess();
        disk.crashAfterOperations(operationCount);
        try {
            action.accept(new StorageProcess(disk, random));
            return false;
        } catch (SimulatedCrash crash) {
            return true;
        }
    }

    List<String> listSegments() throws IOException {
        return directory.listDataFiles().stream()
                .filter(name -> name.startsWith("wal-"))
                .toList();
    }

    byte[] readFile(String name) throws IOException {
        byte[] content = new byte[(int) directory.getFileSize(name)];
        directory.openRequiredFile(name).read(ByteBuffer.wrap(content), 0);
        return content;
    }

    void replaceFile(String name, byte[] content) throws IOException {
        directory.deleteFile(name);
        DiskFile file = directory.openFile(name, OpenMode.READ_WRITE);
        file.write(ByteBuffer.wrap(content), 0);
        file.sync();
        directory.sync();
    }

    void flipBit(String name, int offset) throws IOException {
        byte[] content = readFile(name);
        content[offset] = (byte) (content[offset] ^ (1 << random.nextInt(Byte.SIZE)));
        replaceFile(name, content);
    }
}
