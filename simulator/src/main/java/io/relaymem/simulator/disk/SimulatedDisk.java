package io.relaymem.simulator.disk;

import io.relaymem.storage.ClusterParameters;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageLimits;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** One node's disk and the tmpfs of each of its hosts in memory, with seeded faults. Directories are implicit. Not thread-safe. */
public final class SimulatedDisk implements Disk {
    /** Limits under which a few records reach every code path. */
    public static final StorageLimits TINY_LIMITS = new StorageLimits(64, 128, 512, 512, 512, 64 << 20, 512, 2048, 2);

    /** Storage only compares these between starts, so one value serves all simulated clusters. */
    public static final ClusterParameters PARAMETERS = new ClusterParameters(5, 3, "0-16383");

    private static final Path DATA_DIRECTORY = Path.of("/data");
    private static final Path TMPFS_DIRECTORY = Path.of("/tmpfs");

    /** For each power loss, one of these is the probability that an unsynced change survives. */
    private static final double[] SURVIVAL_PROBABILITIES = {0, 0.5, 0.9, 1};

    private final SplittableRandom random;
    private final DirectoryTree device = new DirectoryTree();
    private final Map<Integer, DirectoryTree> tmpfsByHostId = new HashMap<>();
    private final Map<Inode, OpenFile> lockOwners = new HashMap<>();
    private final Set<Path> undeletableFiles = new HashSet<>();
    private long operationCount;
    private long lastPermittedOperation = Long.MAX_VALUE;
    private int processNumber;
    private int hostId;
    private boolean nextSyncFails;
    private boolean full;
    private long freeBytes = 1L << 40;

    public SimulatedDisk(long seed) {
        this.random = new SplittableRandom(seed);
    }

    /** Returns a configuration whose witness is on the simulated tmpfs. */
    public static StorageConfig createConfig(int nodeId, StorageLimits limits) {
        return new StorageConfig(DATA_DIRECTORY, TMPFS_DIRECTORY, "simulated", nodeId, PARAMETERS, limits);
    }

    /** Ends the process: its locks and open files are gone, and the page cache and the witness stay. */
    public void crashProcess() {
        processNumber++;
        lockOwners.clear();
        lastPermittedOperation = Long.MAX_VALUE;
    }

    /** Ends the process, keeps a random subset of the unsynced sectors and directory changes, and clears the tmpfs. */
    public void losePower() {
        losePowerKeepingWitness();
        removeWitness();
    }

    /** As {@link #losePower}, but only the device loses power. */
    public void losePowerKeepingWitness() {
        crashProcess();
        double probability = SURVIVAL_PROBABILITIES[random.nextInt(SURVIVAL_PROBABILITIES.length)];
        device.losePower(() -> random.nextDouble() < probability);
    }

    public void removeWitness() {
        getTmpfs().clear();
    }

    public int getHostId() {
        return hostId;
    }

    /** Attaches the device to another host. Each host keeps its tmpfs. No process may be running. */
    public void moveToHost(int newHostId) {
        hostId = newHostId;
    }

    /** Permits {@code count} more mutating operations. Later ones throw {@link SimulatedCrash} until the process ends. */
    public void crashAfterOperations(int count) {
        lastPermittedOperation = operationCount + count;
    }

    /** Makes the next fsync of a file or directory fail. */
    public void failNextSync() {
        nextSyncFails = true;
    }

    /** Makes every deletion of {@code file} fail. */
    public void failDeletions(Path file) {
        undeletableFiles.add(file);
    }

    public boolean isSyncFailurePending() {
        return nextSyncFails;
    }

    /** Cancels a scheduled crash and a scheduled fsync failure. */
    public void cancelPendingFaults() {
        nextSyncFails = false;
        lastPermittedOperation = Long.MAX_VALUE;
    }

    /** While {@code full}, a write that grows a file on the device fails. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /** Sets only what {@link #getFreeBytes} reports. */
    public void setFreeBytes(long byteCount) {
        freeBytes = byteCount;
    }

    /** Flips one bit, chosen uniformly from all durable bytes. Returns false if there are none. */
    public boolean flipRandomBit() {
        int byteCount = device.getFiles().values().stream()
                .mapToInt(Inode::getDurableSize)
                .sum();
        int offset = random.nextInt(Math.max(1, byteCount));
        for (Inode inode : device.getFiles().values()) {
            if (offset < inode.getDurableSize()) {
                inode.flipBit(offset, random.nextInt(Byte.SIZE));
                return true;
            }
            offset -= inode.getDurableSize();
        }
        return false;
    }

    /** Copies the files as a process sees them, including unsynced writes. */
    public DiskImage copyImage() {
        Map<Path, byte[]> files = new TreeMap<>();
        device.getFiles().forEach((path, inode) -> files.put(path, inode.copyContent()));
        return new DiskImage(files);
    }

    /** Durably replaces all files on the device. The witness stays. */
    public void restoreImage(DiskImage image) {
        wipe();
        image.forEachFile(device::createDurableFile);
    }

    /** Durably deletes all files on the device. The witness stays. */
    public void wipe() {
        device.clear();
    }

    /** Returns the number of mutating operations so far. */
    public long getOperationCount() {
        return operationCount;
    }

    public long getUsedBytes() {
        return device.getFiles().values().stream().mapToLong(Inode::getSize).sum();
    }

    @Override
    public DiskFile openFile(Path file, OpenMode mode) throws IOException {
        Inode inode = getTree(file).getFiles().get(file);
        if (inode == null) {
            if (mode.isReadOnly()) {
                throw new NoSuchFileException(file.toString());
            }
            countOperation();
            inode = getTree(file).createFile(file);
        }
        return new OpenFile(inode, !file.startsWith(TMPFS_DIRECTORY));
    }

    @Override
    public List<String> listFiles(Path directory) {
        String prefix = directory + "/";
        List<String> names = new ArrayList<>();
        for (Path file : getTree(directory).getFiles().keySet()) {
            String path = file.toString();
            if (path.startsWith(prefix) && path.indexOf('/', prefix.length()) < 0) {
                names.add(path.substring(prefix.length()));
            }
        }
        return names;
    }

    @Override
    public void createDirectory(Path directory) {
        countOperation();
    }

    /** A simulated host has one user. */
    @Override
    public void requireExclusiveWriteAccess(Path path) {}

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        countOperation();
        getTree(source).renameFile(source, target);
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        countOperation();
        if (undeletableFiles.contains(path)) {
            throw new IOException("Input/output error (simulated)");
        }
        getTree(path).deleteFile(path);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        countOperation();
        throwIfSyncFails();
        getTree(directory).syncDirectory(directory);
    }

    @Override
    public long getFreeBytes(Path directory) {
        return full ? 0 : freeBytes;
    }

    @Override
    public ByteBuffer allocateBuffer(int byteCount) {
        return ByteBuffer.allocate(byteCount);
    }

    private DirectoryTree getTree(Path path) {
        return path.startsWith(TMPFS_DIRECTORY) ? getTmpfs() : device;
    }

    private DirectoryTree getTmpfs() {
        return tmpfsByHostId.computeIfAbsent(hostId, _ -> new DirectoryTree());
    }

    private void countOperation() {
        if (++operationCount > lastPermittedOperation) {
            throw new SimulatedCrash();
        }
    }

    private void throwIfSyncFails() throws IOException {
        if (nextSyncFails) {
            nextSyncFails = false;
            throw new IOException("Input/output error (simulated)");
        }
    }

    /** A file descriptor, which is valid until its process ends. */
    private final class OpenFile implements DiskFile {
        private final Inode inode;
        private final boolean onDevice;
        private final int ownerProcessNumber = processNumber;

        OpenFile(Inode inode, boolean onDevice) {
            this.inode = inode;
            this.onDevice = onDevice;
        }

        @Override
        public void read(ByteBuffer target, long offset) throws IOException {
            if (offset + target.remaining() > inode.getSize()) {
                throw new EOFException("the file ends at offset " + inode.getSize());
            }
            inode.read(target, (int) offset);
        }

        @Override
        public void write(ByteBuffer source, long offset) throws IOException {
            requireLiveProcess();
            int byteCount = source.remaining();
            if (onDevice && full && offset + byteCount > inode.getSize()) {
                throw new IOException("No space left on device (simulated)");
            }
            if (onDevice && operationCount == lastPermittedOperation) {
                // The process dies inside this write, after some of its sectors have reached the page cache.
                int sectorCount = random.nextInt(byteCount / Inode.SECTOR_BYTES + 1);
                inode.write(source, (int) offset, sectorCount * Inode.SECTOR_BYTES);
            }
            countOperation();
            inode.write(source, (int) offset, byteCount);
        }

        @Override
        public void sync() throws IOException {
            requireLiveProcess();
            countOperation();
            if (nextSyncFails) {
                inode.markClean();
            }
            throwIfSyncFails();
            inode.sync();
        }

        @Override
        public long getSize() {
            return inode.getSize();
        }

        @Override
        public void truncate(long size) {
            requireLiveProcess();
            countOperation();
            inode.truncate((int) size);
        }

        @Override
        public boolean tryLock() {
            return lockOwners.putIfAbsent(inode, this) == null;
        }

        @Override
        public void close() {
            lockOwners.remove(inode, this);
        }

        private void requireLiveProcess() {
            if (ownerProcessNumber != processNumber) {
                throw new SimulatedCrash();
            }
        }
    }
}
