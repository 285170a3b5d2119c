package io.relaymem.storage;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.CompactionStore;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotStore;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.file.OpenMode;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.FileSnapshotStore;
import io.relaymem.storage.snapshot.SnapshotContent;
import io.relaymem.storage.snapshot.SnapshotManifest;
import io.relaymem.storage.wal.GroupCommitWal;
import io.relaymem.storage.wal.WalWriter;
import io.relaymem.storage.wal.Witness;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's open storage: the locked data directory, its WAL, its snapshots and its witness. */
public final class NodeStorage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);

    /** Formatting writes no client data, so its writer id need not be unpredictable. */
    private static final long FORMAT_WRITER_ID = 1;

    /** Exists while the first snapshot and WAL are being created. */
    private static final String INSTALLATION_MARKER = "restore.incomplete";

    /** Writes the first snapshot, if any, of a directory that has no data files. */
    public interface SnapshotInstaller {
        void installSnapshot(DataDirectory directory) throws IOException;
    }

    private final StorageContext context;
    private final Deque<Closeable> resources;
    private final Quarantine quarantine;
    private final FileSnapshotStore snapshots;
    private final GroupCommitWal wal;
    private final CompactionStore compaction;
    private final RecoveryDiagnosis diagnosis;
    private final WitnessRestorer witnessRestorer;
    private volatile boolean deleteQuarantineWhenCurrent;

    private NodeStorage(
            StorageContext context,
            RecoveryTarget target,
            SnapshotContent content,
            long writerId,
            Deque<Closeable> resources)
            throws IOException {
        this.context = context;
        this.resources = resources;
        DataDirectory directory = context.getDirectory();
        Witness witness = acquireLocks(directory, resources);
        witnessRestorer = new WitnessRestorer(context, witness);
        resources.push(witnessRestorer);
        DivergenceMarker marker = new DivergenceMarker(directory);
        marker.requireNotDiverged();
        marker.deleteIfPresent();
        quarantine = new Quarantine(directory);
        snapshots = new FileSnapshotStore(context, content);
        resources.push(snapshots);
        Recovery.Result result = new Recovery(context, witness, snapshots, target).recoverState(quarantine);
        // Before the first write, because the parts of an interrupted snapshot may have filled the disk.
        snapshots.deleteUnreferencedPartsAtStart();
        quarantine.completeInterruptedMoves();

        HardState hardState = target.lowerStatus(result.status());
        WalWriter writer = new WalWriter(directory, witness, writerId);
        resources.push(writer);
        writer.startWriting(result.tail(), hardState, /* logBase= */ null);
        String detail = hardState.getLowestStatus() == result.status()
                ? result.detail()
                : result.detail() + ", but the node had not rejoined its cluster when it last stopped";
        diagnosis = new RecoveryDiagnosis(result.status(), detail, quarantine.getNewestDirectory());
        // A node that is not stale has been current since the damage, possibly by an override.
        deleteQuarantineWhenCurrent =
                diagnosis.quarantineDirectory() != null && hardState.getLowestStatus() == DiskStatus.STALE;
        wal = new GroupCommitWal(context, writer, this::onHardStateDurable);
        wal.deleteSurplusSegments();
        snapshots.setInstallListener(wal::onSnapshotInstalled);
        compaction = new FileCompactionStore(context, wal.createEraser(), snapshots, quarantine);
        requireDirectIo(directory, writer.getLastSegmentNumber());
    }

    /**
     * Creates the files and the first witness of a node of a new cluster. Nothing else makes an empty disk current.
     *
     * @throws StorageException if the node has data or a witness already, or on an I/O error
     */
    public static void format(Disk disk, StorageConfig config) {
        formatDirectory(disk, config, HardState.FORMATTED, _ -> {});
    }

    /**
     * Like {@link #formatDirectory}, with the state of {@code backup}. Every node of the new cluster needs the same backup.
     *
     * @param preparation runs once the directory is locked, before it holds any data
     */
    public static void restoreBackup(
            Disk disk, StorageConfig config, HardState hardState, BackupFile backup, Runnable preparation) {
        if (backup.readHeader().clusterId().toString().equals(config.clusterId())) {
            throw new StorageException(
                    "cannot restore %s under its own cluster id %s; replace that id by one new UUID in the configuration of every node"
                            .formatted(backup.path(), config.clusterId()));
        }
        formatDirectory(disk, config, hardState, directory -> {
            preparation.run();
            backup.installSnapshot(directory);
        });
    }

    /** Like {@link #format}, with {@code hardState} and the snapshot that {@code installer} writes. */
    public static void formatDirectory(
            Disk disk, StorageConfig config, HardState hardState, SnapshotInstaller installer) {
        DataDirectory directory = new DataDirectory(disk, config);
        Deque<Closeable> resources = new ArrayDeque<>();
        try {
            Witness witness = acquireLocks(directory, resources);
            boolean isRepeat = hasInterruptedInstallation(directory);
            if (isRepeat) {
                deleteDataFiles(directory);
            }
            if (!directory.listDataFiles().isEmpty()) {
                throw new StorageException(
                        "cannot format " + config.dataDirectory() + ": it already holds a node's data");
            }
            if (!isRepeat && witness.readContent() != null) {
                throw new StorageException(
                        "cannot format %s: the witness %s shows that this node exists; start it, and it recovers from its peers"
                                .formatted(config.dataDirectory(), config.getWitnessFile()));
            }
            installSnapshot(directory, installer);
            SnapshotManifest snapshot = SnapshotManifest.readLatest(directory);
            Position logBase = snapshot == null
                    ? null
                    : snapshot.getDescriptor().metadata().position();
            try (WalWriter writer = new WalWriter(directory, witness, FORMAT_WRITER_ID)) {
                writer.startWriting(null, hardState, logBase);
            }
            directory.deleteFile(INSTALLATION_MARKER);
        } catch (IOException error) {
            throw new StorageException("cannot format " + config.dataDirectory(), error);
        } finally {
            closeAll(resources);
        }
    }

    /**
     * Recovers {@code target} and {@code content} on the calling thread, and makes the resulting status durable.
     *
     * @param writerId a random number that distinguishes this process's WAL batches from all others
     * @throws StorageException if the directory is locked, belongs to another node or release, or on an I/O error
     */
    public static NodeStorage open(
            StorageContext context, RecoveryTarget target, SnapshotContent content, long writerId) {
        Deque<Closeable> resources = new ArrayDeque<>();
        NodeStorage storage = null;
        try {
            storage = new NodeStorage(context, target, content, writerId, resources);
            return storage;
        } catch (IOException error) {
            throw new StorageException(
                    "cannot open " + context.getDirectory().config().dataDirectory(), error);
        } finally {
            if (storage == null) {
                closeAll(resources);
            }
        }
    }

    /** Throws {@link io.relaymem.consensus.recovery.DivergedException} if {@link #open} would. Changes no file. */
    public static void requireNotDiverged(Disk disk, StorageConfig config) {
        try {
            new DivergenceMarker(new DataDirectory(disk, config)).requireNotDiverged();
        } catch (IOException error) {
            throw new StorageException("cannot open " + config.dataDirectory(), error);
        }
    }

    public GroupCommitWal getWal() {
        return wal;
    }

    public SnapshotStore getSnapshots() {
        return snapshots;
    }

    public CompactionStore getCompaction() {
        return compaction;
    }

    public RecoveryDiagnosis getDiagnosis() {
        return new RecoveryDiagnosis(diagnosis.detectedStatus(), diagnosis.detail(), quarantine.getNewestDirectory());
    }

    /** Keeps the quarantined files although the node becomes current: after an override, no peer has replaced them. */
    public void retainQuarantine() {
        if (deleteQuarantineWhenCurrent) {
            deleteQuarantineWhenCurrent = false;
            context.submitWalTask(quarantine::markRetained);
        }
    }

    /** Starts to write the witness again if its file was deleted. Any thread may call this. */
    public void restoreWitness() {
        witnessRestorer.submitCheck();
    }

    /** Makes every later start on these files fail with {@code reason}. Blocks. */
    public void markDiverged(String reason) {
        try {
            new DivergenceMarker(context.getDirectory()).writeReason(reason);
        } catch (IOException error) {
            LOG.warn("Cannot mark the data directory as diverged: {}", error.toString());
        }
    }

    /** Closes all files without writing. No storage task may be running. */
    @Override
    public void close() {
        context.stopTasks();
        closeAll(resources);
    }

    private void onHardStateDurable(HardState hardState) {
        if (hardState.diskGenerations().includesOverride()) {
            retainQuarantine();
        }
        if (deleteQuarantineWhenCurrent && hardState.getLowestStatus() == DiskStatus.CURRENT) {
            deleteQuarantineWhenCurrent = false;
            context.submitHousekeepingTask(() -> {
                try {
                    quarantine.deleteUnretainedSets();
                } catch (IOException error) {
                    LOG.warn("Cannot delete the quarantined files: {}", error.toString());
                }
            });
        }
    }

    /** A failure leaves no data files, so that the restore can be repeated. */
    private static void installSnapshot(DataDirectory directory, SnapshotInstaller installer) throws IOException {
        directory.openFile(INSTALLATION_MARKER, OpenMode.READ_WRITE).close();
        try {
            installer.installSnapshot(directory);
        } catch (StorageException error) {
            deleteDataFiles(directory);
            directory.deleteFile(INSTALLATION_MARKER);
            throw error;
        }
    }

    /** A WAL shows that a node has run on the directory since. */
    private static boolean hasInterruptedInstallation(DataDirectory directory) throws IOException {
        return directory.disk().listFiles(directory.config().dataDirectory()).contains(INSTALLATION_MARKER)
                && !directory.listDataFiles().contains(DataDirectory.WAL_MANIFEST);
    }

    private static void deleteDataFiles(DataDirectory directory) throws IOException {
        for (String name : directory.listDataFiles()) {
            directory.deleteFile(name);
        }
    }

    /**
     * Fails at start instead of at the first snapshot. Opening a file is not enough: the JDK also refuses transfers that are
     * not aligned to the file system's block size, which can exceed a page.
     */
    private static void requireDirectIo(DataDirectory directory, long segmentNumber) {
        int pageBytes = directory.config().limits().pageBytes();
        String name = DataDirectory.Series.WAL_SEGMENT.getFileName(segmentNumber);
        try (DiskFile file = directory.openFile(name, OpenMode.DIRECT_READ)) {
            file.read(directory.disk().allocateBuffer(pageBytes), 0);
        } catch (IOException | UnsupportedOperationException error) {
            throw new StorageException(
                    "%s does not support direct I/O of %d bytes; use another file system, or the JVM option -D%s=false"
                            .formatted(directory.config().dataDirectory(), pageBytes, LocalDisk.DIRECT_IO_PROPERTY),
                    error);
        }
    }

    /** The witness is locked too, which refuses a second process of this node on a copy of its directory. */
    private static Witness acquireLocks(DataDirectory directory, Deque<Closeable> resources) throws IOException {
        Disk disk = directory.disk();
        StorageConfig config = directory.config();
        disk.createDirectory(config.dataDirectory());
        openLockedFile(disk, directory.resolve(DataDirectory.LOCK), resources);
        return new Witness(openWitnessFile(directory, resources), config);
    }

    /** Refuses a witness that another user could forge. The checks follow the creation, so no user can get in between. */
    static DiskFile openWitnessFile(DataDirectory directory, Deque<Closeable> resources) throws IOException {
        Disk disk = directory.disk();
        StorageConfig config = directory.config();
        disk.createDirectory(config.witnessDirectory());
        disk.requireExclusiveWriteAccess(config.witnessDirectory());
        DiskFile file = openLockedFile(disk, config.getWitnessFile(), resources);
        disk.requireExclusiveWriteAccess(config.getWitnessFile());
        return file;
    }

    private static DiskFile openLockedFile(Disk disk, Path path, Deque<Closeable> resources) throws IOException {
        DiskFile file = disk.openFile(path, OpenMode.READ_WRITE);
        resources.push(file);
        if (!file.tryLock()) {
            throw new StorageException(path + " is locked by another process; this node is already running");
        }
        return file;
    }

    static void closeAll(Deque<Closeable> resources) {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (IOException error) {
                LOG.warn("Cannot close a storage file: {}", error.toString());
            }
        }
    }
}
