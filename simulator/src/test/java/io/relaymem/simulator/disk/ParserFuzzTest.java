package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.Operation;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.ChunkPool;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.ExpirySlots;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.recovery.RecoveredState;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.EngineRestore;
import io.relaymem.engine.EngineSnapshot;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.SnapshotPart;
import io.relaymem.engine.WriteCodec;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.model.Requests;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import io.relaymem.storage.snapshot.BackupOwner;
import io.relaymem.storage.wal.WalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds damaged input to the parsers of the WAL, snapshots and backups, both before and behind their checksums. */
class ParserFuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int ATTEMPT_COUNT = Integer.getInteger("fuzz.attempts", 3_000);
    private static final EngineOptions ENGINE_OPTIONS =
            EngineOptions.of(ClusterSettings.DIMENSION, 1 << 20).withHashSeed(1);

    private final StorageFixture fixture = StorageFixture.createPopulated(SEED);
    private final RandomGenerator random = fixture.random;

    @Test
    void damagedFileLeavesTheNodeStaleOrComplete() throws IOException {
        int staleCount = 0;
        for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
            StorageFixture node = StorageFixture.createPopulated(random.nextLong());
            List<String> names = node.directory.listDataFiles();
            String name = names.get(random.nextInt(names.size()));
            node.replaceFile(name, ByteMutator.mutateBytes(node.readFile(name), random));

            StorageProcess recovered = node.restartProcess();

            node.workload.assertValidPrefix(recovered);
            boolean isStale = recovered.getStatus() == DiskStatus.STALE;
            assertThat(isStale || node.workload.isComplete(recovered))
                    .as("attempt %d", attempt)
                    .isTrue();
            staleCount += isStale ? 1 : 0;
        }
        assertThat(staleCount).isBetween(ATTEMPT_COUNT / 4, ATTEMPT_COUNT - 1);
    }

    @Test
    void malformedEntriesInAValidWalBatchAreReplayedWholeOrRefused() throws IOException {
        EntryBatch entries = createEntries();
        int refusedCount = 0;
        for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
            StorageFixture node = new StorageFixture(SEED);
            ByteBuffer bytes =
                    ByteBuffer.wrap(ByteMutator.mutateBytes(entries.bytes().array(), random));
            EntryBatch mutated = new EntryBatch(entries.entryCount(), bytes);
            node.restartProcess().storage.getWal().appendEntries(Position.ORIGIN, 0, mutated);
            node.process.syncWal();
            try {
                StorageContext context = new StorageContext(StorageProcess.CONFIG, node.disk, null, _ -> {});
                WalReader.replayRecords(
                        context, null, new RecoveredState(ClusterSettings.DEFAULT.logLimits(), ByteBuffer::allocate));
                EntryFormat.validate(mutated);
            } catch (StorageException refusal) {
                assertThat(refusal).hasMessageContaining("is intact but cannot be replayed");
                refusedCount++;
            } catch (CorruptionException refusal) {
                // The mutation has given an entry the flags of a checksum.
                assertThat(refusal).hasMessageContaining("damaged in memory");
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(ATTEMPT_COUNT / 4, ATTEMPT_COUNT - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void malformedSnapshotPartIsRefusedOrYieldsTheSameState(int threadCount) {
        try (MemoryEngine engine = new MemoryEngine(ENGINE_OPTIONS)) {
            Map<Long, byte[]> parts = createIncrementalSnapshot(engine);
            long expectedDigest = engine.getDigest();
            int refusedCount = 0;
            for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                long damagedId = List.copyOf(parts.keySet()).get(random.nextInt(parts.size()));
                try {
                    EngineRestore restore = engine.beginRestore(threadCount);
                    parts.forEach((id, bytes) -> {
                        restore.beginPart(id);
                        restore.write(
                                ByteBuffer.wrap(id == damagedId ? ByteMutator.mutateBytes(bytes, random) : bytes));
                    });
                    restore.finish();
                    assertThat(engine.getDigest()).isEqualTo(expectedDigest);
                } catch (IllegalArgumentException refusal) {
                    refusedCount++;
                }
            }
            assertThat(refusedCount).isGreaterThan(ATTEMPT_COUNT * 3 / 4);
        }
    }

    @Test
    void everyChangeToABackupIsDetected(@TempDir Path directory) throws IOException {
        StorageProcess source = fixture.process;
        SnapshotDescriptor snapshot = source.createSnapshot(1_000);
        BackupFile backup = new BackupFile(directory.resolve("backup"));
        BackupHeader header = new BackupHeader(
                new UUID(1, 2), 64, 1 << 20, snapshot, new BackupOwner("east 1", "0-9,20-29"), List.of(-7L, 9L));
        backup.writeBackup(
                header,
                offset -> source.awaitResult(
                        callback -> source.storage.getSnapshots().readChunk(snapshot.id(), offset, 300, callback)));
        assertThat(backup.verifyBackup()).isEqualTo(header);
        byte[] content = Files.readAllBytes(backup.path());

        for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
            Files.delete(backup.path());
            Files.write(backup.path(), ByteMutator.mutateBytes(content, random));
            assertThatThrownBy(backup::verifyBackup).as("attempt %d", attempt).isInstanceOf(StorageException.class);
        }
    }

    private static EntryBatch createEntries() {
        EntryLog log = new EntryLog(Layer.LEGACY, new ChunkPool(512, ByteBuffer::allocate));
        for (EntryType type : EntryType.values()) {
            log.append(
                    type,
                    1,
                    2,
                    3,
                    type == EntryType.EXPIRE
                            ? ExpirySlots.encodePayload(new int[] {5, 6})
                            : EntryFormat.encodeFencePayload(4, Position.ORIGIN));
        }
        return log.copyEntries();
    }

    /** Returns the parts of a snapshot with a base, a delta that has deletions, and request ids. */
    private static Map<Long, byte[]> createIncrementalSnapshot(MemoryEngine engine) {
        for (int number = 0; number < 40; number++) {
            applyOperation(
                    engine,
                    "n" + number % 8,
                    Requests.createRemember("m" + number, "text", number % 3 == 0 ? 60_000 : Operation.NO_TTL));
        }
        Map<Long, byte[]> base = readSnapshot(engine, Map.of());
        applyOperation(engine, "n1", Requests.createRemember("m1", "replaced", Operation.NO_TTL));
        applyOperation(engine, "n2", new Operation.Forget(Requests.toBytes("m2"), Operation.ANY_VERSION));
        return readSnapshot(engine, base);
    }

    private static void applyOperation(MemoryEngine engine, String namespace, Operation operation) {
        long index = engine.getAppliedIndex() + 1;
        byte[] command = WriteCodec.encode(Requests.createWrite(namespace, "r" + index, operation));
        engine.applyWrite(1, index, index, ByteBuffer.wrap(command), 0, command.length);
    }

    private static Map<Long, byte[]> readSnapshot(MemoryEngine engine, Map<Long, byte[]> previousParts) {
        EngineSnapshot snapshot = engine.beginSnapshot();
        Map<Long, byte[]> parts = new LinkedHashMap<>();
        for (SnapshotPart part : snapshot.getParts()) {
            parts.put(part.id(), part.retained() ? previousParts.get(part.id()) : readPart(snapshot));
        }
        snapshot.commit();
        return parts;
    }

    private static byte[] readPart(EngineSnapshot snapshot) {
        ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
        int byteCount = snapshot.read(buffer);
        assertThat(snapshot.read(buffer)).isEqualTo(-1);
        return Arrays.copyOf(buffer.array(), byteCount);
    }
}
