package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.port.HardState;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.RecoveryDiagnosis;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageLimits;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The simulated disk's workload on the real file system, and the guards that depend on that file system. */
class LocalDiskStorageTest {
    private static final StorageLimits LIMITS =
            new StorageLimits(512, LocalDisk.PAGE_BYTES, 8192, 8192, 16_384, 1 << 20, 16_384, 65_536, 2);

    private final RandomGenerator random = new SplittableRandom(1);
    private final StorageWorkload workload = new StorageWorkload(random, LIMITS);
    private final Disk disk = new LocalDisk();
    private StorageConfig config;

    @BeforeEach
    void formatDirectory(@TempDir Path root) {
        config = new StorageConfig(
                root.resolve("node/data"), root.resolve("witness"), "first", 1, SimulatedDisk.PARAMETERS, LIMITS);
        NodeStorage.format(disk, config);
    }

    @Test
    void dataSurvivesRestarts() {
        for (int restart = 0; restart < 4; restart++) {
            try (StorageProcess process = new StorageProcess(disk, config, random)) {
                assertThat(process.getStatus()).isEqualTo(DiskStatus.CURRENT);
                workload.verifyAndResume(process);
                workload.runRounds(process, 3);
                assertThat(config.dataDirectory().resolve(DataDirectory.SNAPSHOT_MANIFEST))
                        .exists();
            }
        }
    }

    /** A link to itself makes {@code stat} fail with another error than ENOENT. */
    @Test
    void failedStatFailsTheStartAndChangesNoFile() throws IOException {
        try (StorageProcess process = new StorageProcess(disk, config, random)) {
            workload.runRounds(process, 1);
        }
        List<String> expectedNames = disk.listFiles(config.dataDirectory());
        Path manifest = config.dataDirectory().resolve(DataDirectory.SNAPSHOT_MANIFEST);
        Path saved = Files.move(manifest, config.dataDirectory().resolveSibling("saved"));
        Files.createSymbolicLink(manifest, manifest);

        assertThatThrownBy(() -> openAndDiagnose(config)).hasMessageContaining("cannot open");

        Files.move(saved, manifest, StandardCopyOption.REPLACE_EXISTING);
        assertThat(disk.listFiles(config.dataDirectory())).isEqualTo(expectedNames);
    }

    @Test
    void quarantineMovesOnlyStorageFiles() throws IOException {
        Path unrelated = Files.writeString(config.dataDirectory().resolve("wal-notes.txt"), "notes");
        Files.writeString(config.dataDirectory().resolve(DataDirectory.WAL_MANIFEST), "garbage");

        try (StorageProcess process = new StorageProcess(disk, config, random)) {
            assertThat(process.getStatus()).isEqualTo(DiskStatus.STALE);
            assertThat(process.storage.getDiagnosis().quarantineDirectory().resolve(DataDirectory.WAL_MANIFEST))
                    .hasContent("garbage");
            assertThat(unrelated).exists();
        }
    }

    @Test
    void damagedWitnessMakesTheNodeStaleAndIsReplacedAtItsRejoin() throws IOException {
        Files.writeString(config.getWitnessFile(), "garbage".repeat(100));

        assertThat(openAndDiagnose(config).detectedStatus()).isEqualTo(DiskStatus.STALE);
        try (StorageProcess process = new StorageProcess(disk, config, random)) {
            assertThat(process.getStatus()).isEqualTo(DiskStatus.STALE);
            process.storage.getWal().appendHardState(HardState.INITIAL);
            process.syncWal();
        }
        assertThat(openAndDiagnose(config).detectedStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    /** A page below the block size stands in for a file system with large blocks, such as ZFS. */
    @Test
    void blockSizeAboveThePageSizeFailsTheStart() {
        StorageConfig smallPages = new StorageConfig(
                config.dataDirectory().resolveSibling("small"),
                config.witnessDirectory(),
                config.clusterId(),
                config.nodeId() + 1,
                config.parameters(),
                SimulatedDisk.TINY_LIMITS);
        NodeStorage.format(disk, smallPages);

        assertThatThrownBy(() -> openAndDiagnose(smallPages)).hasMessageContaining("does not support direct I/O");
    }

    @Test
    void volumeThatIsMountedOverARunningNodeIsNotModified() throws IOException {
        Path volume = Files.move(config.dataDirectory(), config.dataDirectory().resolveSibling("volume"));
        try (StorageProcess process = new StorageProcess(disk, config, random)) {
            Files.move(config.dataDirectory(), volume.resolveSibling("mount-point"));
            Files.move(volume, config.dataDirectory());
            List<String> fileNames = disk.listFiles(config.dataDirectory());

            assertThat(process.createSnapshot(1)).isNull();
            assertThat(disk.listFiles(config.dataDirectory())).isEqualTo(fileNames);
        }
        assertThat(openAndDiagnose(config).detectedStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    @Test
    void witnessThatAnotherUserCouldWriteIsRefused() throws IOException {
        for (Path path : List.of(
                config.getWitnessFile(),
                config.witnessDirectory(),
                config.witnessDirectory().getParent())) {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwxrwx"));
            assertThatThrownBy(() -> openAndDiagnose(config)).hasMessageContaining("another user can change " + path);
            Files.setPosixFilePermissions(path, permissions);
        }
        assertThat(openAndDiagnose(config).detectedStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "only root can change an owner")
    void witnessDirectoryOfAnotherUserIsRefused() throws IOException {
        Files.setAttribute(config.witnessDirectory(), "unix:uid", 12_345);

        assertThatThrownBy(() -> openAndDiagnose(config)).hasMessageContaining("uid=12345");
    }

    @Test
    void runningNodeRestoresItsDeletedWitness() throws IOException {
        for (int laterSyncCount = 0; laterSyncCount <= 2; laterSyncCount += 2) {
            try (StorageProcess process = new StorageProcess(disk, config, random)) {
                Files.delete(config.getWitnessFile());
                Files.delete(config.witnessDirectory());
                process.storage.restoreWitness();
                process.runUntilIdle();
                workload.appendBatches(process, laterSyncCount);
            }

            assertThat(openAndDiagnose(config).detectedStatus()).isEqualTo(DiskStatus.CURRENT);
        }
    }

    @Test
    void secondProcessIsRefused() {
        try (StorageProcess process = new StorageProcess(disk, config, random)) {
            assertThatThrownBy(() -> openAndDiagnose(config)).hasMessageContaining("is locked by another process");
            workload.appendBatches(process, 1);
        }
        assertThat(openAndDiagnose(config).detectedStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    @Test
    void directoryOfAnotherNodeOrClusterIsRefusedAndUnchanged() {
        for (StorageConfig other : List.of(
                new StorageConfig(
                        config.dataDirectory(), config.witnessDirectory(), "first", 2, config.parameters(), LIMITS),
                new StorageConfig(
                        config.dataDirectory(),
                        config.witnessDirectory().resolve("other"),
                        "second",
                        1,
                        config.parameters(),
                        LIMITS))) {
            assertThatThrownBy(() -> openAndDiagnose(other)).hasMessageContaining("belongs to node 1 of cluster first");
        }
        assertThat(openAndDiagnose(config).detectedStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    @Test
    void formatRefusesAnExistingNodeEvenAfterAWipe() throws IOException {
        assertThatThrownBy(() -> NodeStorage.format(disk, config)).hasMessageContaining("already holds");
        Files.move(config.dataDirectory(), config.dataDirectory().resolveSibling("moved"));
        assertThatThrownBy(() -> NodeStorage.format(disk, config)).hasMessageContaining("this node exists");
    }

    @Test
    void filesAreAccessibleOnlyToTheirOwner() throws IOException {
        Path manifest = config.dataDirectory().resolve(DataDirectory.WAL_MANIFEST);
        for (Path path :
                List.of(config.dataDirectory(), manifest, config.witnessDirectory(), config.getWitnessFile())) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                    .endsWith("------");
        }
    }

    private RecoveryDiagnosis openAndDiagnose(StorageConfig opened) {
        try (StorageProcess process = new StorageProcess(disk, opened, random)) {
            return process.storage.getDiagnosis();
        }
    }
}
