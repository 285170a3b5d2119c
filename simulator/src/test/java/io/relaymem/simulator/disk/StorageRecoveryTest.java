package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.HardState;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.ClusterParameters;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.RecoveryDiagnosis;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The classification of empty, old, damaged and foreign data directories. */
class StorageRecoveryTest {
    private static final int HARD_STATE_BATCH_BYTES = 2 * Inode.SECTOR_BYTES;

    private final StorageFixture fixture = StorageFixture.createPopulated(1);

    @Test
    void restartsNeverRaiseTheStatus() {
        assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.CURRENT);
        fixture.disk.losePower();
        assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.UNVERIFIED);
        assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.UNVERIFIED);
        fixture.disk.wipe();
        assertThat(fixture.restartProcess().storage.getDiagnosis())
                .isEqualTo(new RecoveryDiagnosis(DiskStatus.STALE, "the data directory is empty", null));
        fixture.disk.losePower();
        assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void oldCopyIsStaleAndKeepsItsData() {
        DiskImage oldCopy = fixture.disk.copyImage();
        fixture.workload.runRounds(fixture.restartProcess(), 2);
        fixture.disk.restoreImage(oldCopy);

        StorageProcess recovered = fixture.restartProcess();

        assertThat(recovered.getStatus()).isEqualTo(DiskStatus.STALE);
        assertThat(recovered.storage.getDiagnosis().detail()).contains("old copy");
        assertThat(recovered.entries).isNotEmpty();
        fixture.workload.assertValidPrefix(recovered);
    }

    @Test
    void copyFromBeforeAWipeIsStaleForEveryWitnessedSequence() {
        for (int syncCount = 0; syncCount < 35; syncCount++) {
            StorageFixture node = StorageFixture.createPopulated(1);
            DiskImage oldCopy = node.disk.copyImage();
            node.disk.wipe();
            becomeCurrent(node.restartProcess());
            node.workload.appendBatches(node.process, syncCount);
            node.disk.restoreImage(oldCopy);

            assertThat(node.restartProcess().getStatus()).isEqualTo(DiskStatus.STALE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void bitFlipAtEveryOffsetIsDetectedOrHarmless(boolean hasWitness) throws IOException {
        StorageContext.IoTask restoreState = saveStateWithRedundantLastBatch();
        int staleCount = 0;
        for (String name : fixture.directory.listDataFiles()) {
            restoreState.run();
            long fileSize = fixture.directory.getFileSize(name);
            for (int offset = 0; offset < fileSize; offset++) {
                restoreState.run();
                fixture.flipBit(name, offset);
                staleCount += assertStaleOrComplete(hasWitness, name + " offset=" + offset) ? 1 : 0;
            }
        }
        assertThat(staleCount).isGreaterThan(3000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void missingOrTruncatedFileIsDetectedOrHarmless(boolean hasWitness) throws IOException {
        List<String> names = new ArrayList<>(fixture.directory.listDataFiles());
        if (!hasWitness) {
            // Without its last used segment and the spare one, the directory equals an undetectable old copy.
            names.removeAll(fixture.listSegments().reversed().subList(0, 2));
        }
        StorageContext.IoTask restoreState = saveStateWithRedundantLastBatch();
        int staleCount = 0;
        for (String name : names) {
            restoreState.run();
            fixture.directory.deleteFile(name);
            staleCount += assertStaleOrComplete(hasWitness, "missing " + name) ? 1 : 0;
            restoreState.run();
            byte[] content = fixture.readFile(name);
            fixture.replaceFile(name, Arrays.copyOf(content, content.length / 3));
            staleCount += assertStaleOrComplete(hasWitness, "truncated " + name) ? 1 : 0;
        }
        assertThat(staleCount).isGreaterThanOrEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damageInTheLastBatchIsATornTailOnlyWithoutAWitness(boolean hasWitness) throws IOException {
        StorageFixture node = new StorageFixture(1);
        becomeCurrent(node.restartProcess());
        node.flipBit(node.listSegments().getFirst(), 2 * HARD_STATE_BATCH_BYTES);
        if (!hasWitness) {
            node.disk.removeWitness();
        }

        assertThat(node.restartProcess().storage.getDiagnosis().detail())
                .contains(hasWitness ? "the witness shows that it was fsynced" : "there is no witness");
    }

    @Test
    void damageInTheStatusRecordOfAStartIsNeverATornTail() throws IOException {
        StorageFixture node = new StorageFixture(1);
        node.restartProcess();
        node.flipBit(node.listSegments().getFirst(), HARD_STATE_BATCH_BYTES);
        node.disk.removeWitness();

        assertThat(node.restartProcess().getStatus()).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void quarantineIsBoundedAndDeletedOnceTheNodeIsCurrent() throws IOException {
        byte[] originalManifest = fixture.readFile(DataDirectory.SNAPSHOT_MANIFEST);
        restartWithDamage();
        restartWithDamage();
        long usedBytes = fixture.disk.getUsedBytes();
        StorageProcess process = restartWithDamage();
        assertThat(fixture.disk.getUsedBytes()).isEqualTo(usedBytes);
        assertThat(fixture.readFile("quarantine-1/" + DataDirectory.SNAPSHOT_MANIFEST))
                .isEqualTo(originalManifest);

        becomeCurrent(process);

        assertThat(process.storage.getDiagnosis().quarantineDirectory()).isNull();
        assertThat(fixture.disk.listFiles(fixture.directory.resolve("quarantine-1")))
                .isEmpty();
    }

    @Test
    void interruptedDeletionOfAQuarantineLeavesNoUnknownFiles() throws IOException {
        restartWithDamage();
        DiskImage quarantined = fixture.disk.copyImage();
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            fixture.disk.restoreImage(quarantined);
            fixture.disk.removeWitness();
            crashed = fixture.runUntilCrash(operationCount, StorageRecoveryTest::becomeCurrent);
            fixture.disk.losePower();

            boolean isFound = fixture.restartProcess().storage.getDiagnosis().quarantineDirectory() != null;

            assertThat(isFound)
                    .isEqualTo(!fixture.disk
                            .listFiles(fixture.directory.resolve("quarantine-1"))
                            .isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void quarantineOfAnOverrideSurvivesALaterRejoin(boolean isDamagedAgain) throws IOException {
        StorageProcess process = restartWithDamage();
        process.storage.retainQuarantine();
        becomeCurrent(process);
        fixture.disk.losePower();

        becomeCurrent(isDamagedAgain ? restartWithDamage() : fixture.restartProcess());

        assertThat(fixture.disk.listFiles(fixture.directory.resolve("quarantine-1")))
                .contains(DataDirectory.SNAPSHOT_MANIFEST);
        assertThat(fixture.disk.listFiles(fixture.directory.resolve("quarantine-2")))
                .isEmpty();
    }

    @Test
    void quarantineOfAnInterruptedMoveIsDeletedAtTheRejoin() throws IOException {
        fixture.flipBit(DataDirectory.WAL_MANIFEST, 0);
        DiskImage damaged = fixture.disk.copyImage();
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            fixture.disk.restoreImage(damaged);
            crashed = fixture.runUntilCrash(operationCount, _ -> {});

            becomeCurrent(fixture.restartProcess());

            assertThat(fixture.disk.copyImage().listFiles())
                    .noneMatch(file -> file.toString().contains("quarantine"));
        }
    }

    @Test
    void quarantineSurvivesAnOperatorsOverride() throws IOException {
        StorageProcess process = restartWithDamage();
        process.storage.retainQuarantine();
        becomeCurrent(process);
        becomeCurrent(fixture.restartProcess());

        assertThat(fixture.disk.listFiles(fixture.directory.resolve("quarantine-1")))
                .contains(DataDirectory.SNAPSHOT_MANIFEST);
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 0-16383", "5, 8, 0-16383", "5, 3, 0-8191"})
    void changedClusterParametersStopTheNodeAndChangeNoFile(int nodeCount, int dimension, String slots) {
        DiskImage expected = fixture.disk.copyImage();

        assertThatThrownBy(() -> restartWithParameters(new ClusterParameters(nodeCount, dimension, slots)))
                .hasMessageContaining("a cluster with 5 nodes, dimension 3 and the slots 0-16383");

        assertThat(fixture.disk.copyImage()).usingRecursiveComparison().isEqualTo(expected);
        assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.CURRENT);
    }

    @Test
    void wrongClusterParametersOfAnEmptyDiskCanBeCorrected() {
        fixture.disk.wipe();
        restartWithParameters(new ClusterParameters(3, 8, "0-8191"));

        assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void newerFormatVersionStopsTheNode() throws IOException {
        byte[] manifest = fixture.readFile(DataDirectory.WAL_MANIFEST);
        manifest[Integer.BYTES] = 2;
        fixture.replaceFile(DataDirectory.WAL_MANIFEST, updateChecksum(manifest));

        assertThatThrownBy(fixture::restartProcess).hasMessageContaining("has format version 2");
        assertThat(fixture.readFile(DataDirectory.WAL_MANIFEST)).isEqualTo(manifest);
    }

    @ParameterizedTest
    @ValueSource(strings = {DataDirectory.WAL_MANIFEST, DataDirectory.SNAPSHOT_MANIFEST})
    void fuzzedManifestWithValidChecksumCausesNoUncheckedFailure(String name) throws IOException {
        DiskImage image = fixture.disk.copyImage();
        int staleCount = 0;
        for (int attempt = 0; attempt < 3000; attempt++) {
            fixture.disk.restoreImage(image);
            fixture.disk.removeWitness();
            byte[] manifest = fixture.readFile(name);
            manifest[fixture.random.nextInt(manifest.length)] = (byte) fixture.random.nextInt();
            int length =
                    attempt % 4 == 0 ? fixture.random.nextInt(Integer.BYTES, 2 * manifest.length) : manifest.length;
            fixture.replaceFile(name, updateChecksum(Arrays.copyOf(manifest, length)));
            try {
                staleCount += fixture.restartProcess().getStatus() == DiskStatus.STALE ? 1 : 0;
            } catch (StorageException error) {
                assertThat(error.getMessage()).containsAnyOf("format version", "belongs to node");
            }
        }
        assertThat(staleCount).isGreaterThan(500);
    }

    /** Without a witness, damage in the last batch is a torn tail, so that batch repeats the previous hard state. */
    private StorageContext.IoTask saveStateWithRedundantLastBatch() throws IOException {
        fixture.process.storage.getWal().appendHardState(HardState.INITIAL.withEpoch(Layer.LEGACY, 3));
        fixture.process.syncWal();
        DiskImage image = fixture.disk.copyImage();
        Path witnessFile = StorageProcess.CONFIG.getWitnessFile();
        byte[] witness = fixture.readFile(witnessFile.toString());
        return () -> {
            fixture.disk.restoreImage(image);
            fixture.disk.openFile(witnessFile, OpenMode.READ_WRITE).write(ByteBuffer.wrap(witness), 0);
        };
    }

    /** Returns whether the node is stale. */
    private boolean assertStaleOrComplete(boolean hasWitness, String fault) {
        if (!hasWitness) {
            fixture.disk.removeWitness();
        }
        StorageProcess recovered = fixture.restartProcess();
        fixture.workload.assertValidPrefix(recovered);
        if (recovered.getStatus() == DiskStatus.STALE) {
            return true;
        }
        assertThat(fixture.workload.isComplete(recovered)).as(fault).isTrue();
        assertThat(recovered.getStatus()).isEqualTo(hasWitness ? DiskStatus.CURRENT : DiskStatus.UNVERIFIED);
        return false;
    }

    private static byte[] updateChecksum(byte[] file) {
        ByteBuffer buffer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
        int checksumOffset = file.length - Integer.BYTES;
        buffer.putInt(checksumOffset, Buffers.computeChecksum(buffer, checksumOffset));
        return file;
    }

    private static void becomeCurrent(StorageProcess process) {
        process.storage.getWal().appendHardState(HardState.INITIAL);
        process.syncWal();
        process.runUntilIdle();
    }

    private StorageProcess restartWithParameters(ClusterParameters parameters) {
        StorageConfig config = StorageProcess.CONFIG;
        fixture.disk.crashProcess();
        return new StorageProcess(
                fixture.disk,
                new StorageConfig(
                        config.dataDirectory(),
                        config.witnessDirectory(),
                        config.clusterId(),
                        config.nodeId(),
                        parameters,
                        config.limits()),
                fixture.random);
    }

    private StorageProcess restartWithDamage() throws IOException {
        fixture.flipBit(DataDirectory.WAL_MANIFEST, 0);
        return fixture.restartProcess();
    }
}
