package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageException;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Crashes and I/O errors lose nothing durable, are never taken for damage, and never raise a status. */
class StorageCrashTest {
    /** Within this many operations, recovery moves or deletes files. */
    private static final int EARLY_RECOVERY_OPERATION_COUNT = 14;

    enum Crash {
        PROCESS,
        DEVICE,
        MACHINE;

        void applyTo(SimulatedDisk disk) {
            switch (this) {
                case PROCESS -> disk.crashProcess();
                case DEVICE -> disk.losePowerKeepingWitness();
                case MACHINE -> disk.losePower();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void crashAtEveryOperationLosesNothingDurable(Crash crash) {
        for (long seed = 0; seed < 6; seed++) {
            boolean crashed = true;
            for (int operationCount = 0; crashed; operationCount++) {
                StorageFixture fixture = new StorageFixture(seed);
                crashed = fixture.runUntilCrash(operationCount, process -> fixture.workload.runRounds(process, 4));
                crash.applyTo(fixture.disk);

                StorageProcess recovered = fixture.restartProcess();

                assertThat(recovered.getStatus())
                        .as("seed=%d operationCount=%d %s", seed, operationCount, recovered.storage.getDiagnosis())
                        .isEqualTo(crash == Crash.MACHINE ? DiskStatus.UNVERIFIED : DiskStatus.CURRENT);
                fixture.workload.verifyAndResume(recovered);
            }
        }
    }

    @Test
    void repeatedCrashesFailedSyncsAndFullDisksLoseNothingDurable() {
        int ioErrorCount = 0;
        for (long seed = 0; seed < 500; seed++) {
            StorageFixture fixture = new StorageFixture(seed);
            for (int restart = 0; restart < 30; restart++) {
                try {
                    runWithFaults(fixture, seed);
                } catch (StorageException error) {
                    assertThat(error).hasMessageContaining("(simulated)");
                    ioErrorCount++;
                }
                fixture.disk.setFull(false);
                (fixture.random.nextBoolean() ? Crash.PROCESS : Crash.DEVICE).applyTo(fixture.disk);
            }
        }
        assertThat(ioErrorCount).isGreaterThan(500);
    }

    @ParameterizedTest
    @EnumSource
    void crashDuringQuarantineKeepsTheDiskStale(Crash crash) throws IOException {
        for (long seed = 0; seed < 10; seed++) {
            StorageFixture fixture = StorageFixture.createPopulated(seed);
            fixture.flipBit(fixture.listSegments().reversed().get(2), 0);
            DiskImage damaged = fixture.disk.copyImage();
            boolean crashed = true;
            for (int operationCount = 0; crashed; operationCount++) {
                fixture.disk.restoreImage(damaged);
                fixture.disk.removeWitness();
                crashed = fixture.runUntilCrash(operationCount, process -> {});
                crash.applyTo(fixture.disk);

                StorageProcess recovered = fixture.restartProcess();

                assertThat(recovered.getStatus()).isEqualTo(DiskStatus.STALE);
                assertThat(fixture.disk.listFiles(fixture.directory.resolve("quarantine-1")))
                        .contains(DataDirectory.WAL_MANIFEST, DataDirectory.SNAPSHOT_MANIFEST);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PROCESS", "DEVICE"})
    void crashDuringRecoveryKeepsAnOldCopyStale(Crash crash) {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            StorageFixture fixture = StorageFixture.createPopulated(1);
            DiskImage oldCopy = fixture.disk.copyImage();
            fixture.workload.appendBatches(fixture.restartProcess(), 1);
            fixture.disk.restoreImage(oldCopy);
            crashed = fixture.runUntilCrash(operationCount, process -> {});
            crash.applyTo(fixture.disk);

            assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.STALE);
        }
    }

    @Test
    void powerLossDuringQuarantineNeverLeavesAValidPrefixOfTheWal() throws IOException {
        StorageFixture fixture = new StorageFixture(1);
        StorageProcess process = fixture.restartProcess();
        while (fixture.listSegments().size() < 4) {
            fixture.workload.appendBatches(process, 1);
            process.runUntilIdle();
        }
        fixture.flipBit(fixture.listSegments().get(1), 0);
        DiskImage damaged = fixture.disk.copyImage();
        for (int attempt = 0; attempt < 5000; attempt++) {
            fixture.disk.restoreImage(damaged);
            fixture.disk.removeWitness();
            fixture.runUntilCrash(attempt % EARLY_RECOVERY_OPERATION_COUNT, recovered -> {});
            fixture.disk.losePower();

            assertThat(fixture.restartProcess().getStatus()).isEqualTo(DiskStatus.STALE);
        }
    }

    @Test
    void powerLossDuringRecoveryFromAProcessCrashLosesNothingDurable() {
        for (int seed = 0; seed < 20_000; seed++) {
            StorageFixture fixture = new StorageFixture(seed);
            fixture.runUntilCrash(fixture.random.nextInt(80, 140), process -> fixture.workload.runRounds(process, 3));
            fixture.runUntilCrash(seed % EARLY_RECOVERY_OPERATION_COUNT, process -> {});
            fixture.disk.losePowerKeepingWitness();

            assertThat(fixture.restartProcess().getStatus()).as("seed=%d", seed).isEqualTo(DiskStatus.CURRENT);
            fixture.workload.verifyAndResume(fixture.process);
        }
    }

    @Test
    void failedFsyncStopsStorageAndIsNotRetried() {
        StorageFixture fixture = new StorageFixture(1);
        StorageProcess process = fixture.restartProcess();
        fixture.disk.failNextSync();
        assertThatThrownBy(() -> fixture.workload.appendBatches(process, 1)).hasMessageContaining("a WAL write failed");
        long operationCount = fixture.disk.getOperationCount();

        assertThatThrownBy(() -> fixture.workload.appendBatches(process, 1)).isInstanceOf(StorageException.class);

        assertThat(fixture.disk.getOperationCount()).isEqualTo(operationCount);
        assertThat(process.durableSyncId).isZero();
        assertThat(process.fatalErrors).hasSize(1);
    }

    private static void runWithFaults(StorageFixture fixture, long seed) {
        injectIoError(fixture);
        fixture.runUntilCrash(fixture.random.nextInt(150), process -> {
            assertThat(process.getStatus())
                    .as("seed=%d %s", seed, process.storage.getDiagnosis())
                    .isEqualTo(DiskStatus.CURRENT);
            fixture.workload.verifyAndResume(process);
            process.beforeTask = () -> injectIoError(fixture);
            fixture.workload.runRounds(process, 3);
        });
    }

    private static void injectIoError(StorageFixture fixture) {
        switch (fixture.random.nextInt(80)) {
            case 0 -> fixture.disk.failNextSync();
            case 1 -> fixture.disk.setFull(true);
            case 2, 3, 4, 5, 6, 7 -> fixture.disk.setFull(false);
            default -> {}
        }
    }
}
