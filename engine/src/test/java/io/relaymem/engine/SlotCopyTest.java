package io.relaymem.engine;

import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.Requests.toBytes;
import static io.relaymem.engine.Requests.toText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.copy.ExportInterruptedException;
import io.relaymem.engine.copy.ExportedChunk;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.InheritedIndexes;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.OwnerHint;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies slots from one engine to the two replicas of another cluster, without consensus. */
class SlotCopyTest {
    private static final int DIMENSION = 4;
    private static final long RETENTION_MS = 3_000;

    private final BitSet slots = new BitSet();
    private final Move move = new Move(7, 1, "c1", "c2", slots);
    private final EngineDriver source = createDriver(1);
    private final EngineDriver target = createDriver(2);
    private final EngineDriver targetReplica = createDriver(3);
    private final SlotReader reader = source.engine.openSlotReader(slots);
    private final List<Long> chunkCounts = new ArrayList<>(Collections.nCopies(EngineState.PARTITION_COUNT, 0L));
    private final List<WriteRequest> writes = new ArrayList<>();
    private final List<ApplyResult> results = new ArrayList<>();
    private SnapshotCopy committedSnapshot;
    private SnapshotCopy openSnapshot;
    private long openSnapshotDigest;

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("slots.seeds", 16));
    }

    @AfterEach
    void closeEngines() {
        reader.close();
        List.of(source, target, targetReplica).forEach(EngineDriver::close);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void copyUnderWritesEqualsTheSourceAndAnswersItsRetries(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RequestGenerator generator = new RequestGenerator(random, DIMENSION, seed % 2 == 0 ? 6 : 60, 40);
        if (seed > 12) {
            generator.enableRefreshes();
        }
        if (seed % 3 == 0) {
            generator.enableMassExpiry();
        } else if (seed % 4 == 1) {
            generator.useOnePartition();
        }
        slots.set(0, seed % 5 == 0 ? HashSlots.SLOT_COUNT : 11_000);
        IntStream.range(0, 500).forEach(_ -> applyRandomWrite(generator, random));
        beginMove();
        for (int step = 0; step < 1_500; step++) {
            applyRandomWrite(generator, random);
            copyChunk(random.nextInt(3) == 0 ? 0 : random.nextInt(EngineState.PARTITION_COUNT), random.nextInt(3_000));
            continueSnapshot(random);
        }
        expireDueSlots(source);
        Map<String, List<StoredMemory>> expected = readNamespaces(source);
        expected.keySet().removeIf(name -> !slots.get(HashSlots.computeSlot(toBytes(name))));

        finishMove();

        assertThat(readNamespaces(target)).isEqualTo(expected);
        assertThat(targetReplica.engine.getDigest()).isEqualTo(target.engine.getDigest());
        for (int i = 0; i < writes.size(); i++) {
            if (slots.get(HashSlots.computeSlot(writes.get(i).namespace()))) {
                assertRetryIsNotApplied(writes.get(i), results.get(i));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 1_500})
    void requestIdsOfTheFirstReleaseAreRefusedByTheTarget(int laterWriteCount) {
        SplittableRandom random = new SplittableRandom(1);
        slots.set(HashSlots.computeSlot(toBytes("moving")));
        for (int i = 0; i < 500; i++) {
            String requestId = i % 2 == 0 ? RequestIds.generateId(source.nowMs += 10, random) : "id-" + i;
            writes.add(createWrite("moving", requestId, createRemember("m" + i, "text", null)));
            byte[] command = WriteCodec.encode(writes.getLast());
            command[0] = CommandRules.VERSION_2;
            source.applyCommand(command);
        }
        long nowMs = source.nowMs + 10 * RETENTION_MS;
        List.of(source, target, targetReplica).forEach(driver -> driver.nowMs = nowMs);
        beginMove();

        // These writes evict the results, also between the chunks.
        for (int i = 0; i < laterWriteCount; i++) {
            source.applyOperations("staying", createRemember("a", "text", null));
            if (i % 100 == 99) {
                copyChunk(0, 1);
            }
        }
        finishMove();

        assertThat(targetReplica.engine.getDigest()).isEqualTo(target.engine.getDigest());
        try (EngineDriver restored = createDriver(4)) {
            SnapshotCopy snapshot = new SnapshotCopy(target.engine, null);
            while (!snapshot.readChunk(4_096)) {}
            snapshot.restoreInto(restored.engine, 4_096);
            assertThat(restored.engine.getDigest()).isEqualTo(target.engine.getDigest());
        }
        assertThat(writes)
                .map(write -> target.applyWrite(write).status())
                .containsOnly(WriteStatus.REQUEST_ID_EXPIRED.getCode());
        assertThat(List.of("new", RequestIds.generateId(nowMs, random)))
                .map(id -> target.applyWrite(createWrite("moving", id, createRemember("a", "text", null)))
                        .status())
                .containsOnly(WriteStatus.OK.getCode());
    }

    @Test
    void fingerprintsMoveWhileSnapshotsStoreAndMergeThem() {
        // A partition then writes a run of four fingerprints.
        byte[] change = source.engine.getSettings().encodeChange(100_000L, null);
        source.engine.applySettings(source.getNextIndex(), Buffers.wrap(change), 0, change.length);
        SplittableRandom random = new SplittableRandom(1);
        slots.set(0, 5_000);
        slots.set(9_000, HashSlots.SLOT_COUNT);
        SnapshotCopy sourceSnapshot = null;
        for (int step = 0; step < 20_000; step++) {
            List.of(source, target, targetReplica).forEach(driver -> driver.nowMs += 100);
            writes.add(createWrite("n" + random.nextInt(60), "id-" + step, Requests.createForget("m")));
            results.add(source.applyWrite(writes.getLast()));
            if (step % 400 == 0) {
                sourceSnapshot = new SnapshotCopy(source.engine, sourceSnapshot).readAll();
                source.freeAllGarbage();
            }
            if (step == 15_000) {
                beginMove();
            } else if (step > 15_000 && step % 20 == 0) {
                copyChunk(random.nextInt(EngineState.PARTITION_COUNT), 1);
            }
        }

        finishMove();

        for (int i = 0; i < writes.size(); i++) {
            if (slots.get(HashSlots.computeSlot(writes.get(i).namespace()))) {
                assertRetryIsNotApplied(writes.get(i), results.get(i));
            }
        }
    }

    @Test
    void sealedSlotRefusesWritesAndRecallsWithoutRecordingTheRequestId() {
        slots.set(HashSlots.computeSlot(toBytes("moving")));
        source.applyOperations("moving", createRemember("a", "text", null));
        beginMove();
        WriteRequest write = createWrite("moving", "r1", createRemember("b", "text", null));

        applyAtSource(new MoveCommand.Seal(move.id()));

        assertThat(source.applyWrite(write).status()).isEqualTo(WriteStatus.WRONG_CLUSTER.getCode());
        assertThat(source.applyOperations("staying", createRemember("a", "text", null)))
                .isEqualTo(WriteStatus.OK);
        assertRecallFails(source, Requests.createGet("moving", "a"), ErrorCode.WRONG_CLUSTER);
        assertRecallFails(target, Requests.createGet("moving", "a"), ErrorCode.WRONG_CLUSTER);
        assertRecallFails(source, createListing(), ErrorCode.REPLICA_BEHIND);
        assertThat(applyAtSource(new MoveCommand.Resume(move.id(), false, 0, "failed")))
                .isEqualTo(MoveStatus.OUTDATED);
        assertThat(applyAtSource(new MoveCommand.Resume(move.id(), true, 0, "failed")))
                .isEqualTo(MoveStatus.OK);
        assertThat(source.applyWrite(write).status()).isEqualTo(WriteStatus.OK.getCode());
    }

    @Test
    void prefixRecallCoversExactlyTheOwnedSlots() {
        int slot = HashSlots.computeSlot(toBytes("{moving}1"));
        slots.set(slot);
        source.applyOperations("{moving}1", createRemember("a", "text", null));
        source.applyOperations("staying", createRemember("a", "text", null));
        assertThat(source.recall(createPrefixList("")).coveredSlots).isNull();
        beginMove();
        copyUntilComplete();
        assertThat(target.recall(createPrefixList("")).memories).isEmpty();
        assertRecallFails(target, createPrefixList("{moving}"), ErrorCode.WRONG_CLUSTER);

        RecallResult duringMove = new RecallResult() {
            private boolean hasMoved;

            @Override
            public void checkDeadline() {
                if (!hasMoved) {
                    hasMoved = true;
                    finishMove();
                    applyAtSource(new MoveCommand.Release(move.id()));
                }
            }
        };
        assertThatThrownBy(() -> source.engine.recall(createPrefixList("staying"), duringMove))
                .hasMessageContaining("slots are changing");

        assertThat(source.recall(createPrefixList("")).memoryNamespaces).containsExactly("staying");
        assertThat(source.recall(createListing()).coveredSlots.get(slot)).isFalse();
        assertThat(target.recall(createPrefixList("")).memoryNamespaces).containsExactly("{moving}1");
        assertThat(target.recall(createPrefixList("")).coveredSlots.get(slot)).isTrue();
        assertRecallFails(source, createPrefixList("{moving}2"), ErrorCode.WRONG_CLUSTER);
    }

    private static RecallRequest createPrefixList(String prefix) {
        return new RecallRequest.AcrossNamespaces(
                toBytes(prefix),
                null,
                10,
                List.of(),
                null,
                Double.NEGATIVE_INFINITY,
                RecallRequest.LINEARIZABLE,
                false);
    }

    @Test
    void purgeDeletesOnlyTheReleasedSlots() {
        slots.set(HashSlots.computeSlot(toBytes("moving")));
        source.applyOperations("moving", createRemember("a", "text", null));
        source.applyOperations("staying", createRemember("a", "text", null));
        beginMove();
        copyUntilComplete();
        assertThat(target.recall(createListing()).namespaces).isEmpty();
        finishMove();
        applyAtSource(new MoveCommand.Release(move.id()));
        assertThat(source.recall(createListing()).namespaces).containsExactly("staying");

        for (String name : List.of("moving", "staying")) {
            applyAtSource(new MoveCommand.Purge(
                    EngineState.computePartition(toBytes(name)), List.of(Buffers.wrap(toBytes(name)))));
        }

        assertThat(source.engine.getStatistics().memoryCount()).isEqualTo(1);
        assertThat(source.engine.estimateSlotBytes(slots)).isZero();
        assertThat(target.engine.estimateSlotBytes(slots)).isPositive();
        assertThat(source.listAll("staying", 10)).hasSize(1);
    }

    @Test
    void copyThatLacksAMemoryFailsTheDigestComparison() {
        slots.set(HashSlots.computeSlot(toBytes("moving")));
        int partition = EngineState.computePartition(toBytes("moving"));
        source.applyOperations("moving", createRemember("a", "text", null));
        beginMove();
        ExportedChunk chunk = reader.exportChunk(partition, 0, 1 << 20);

        assertThat(applyAtTarget(
                        new MoveCommand.Chunk(move.id(), partition, 0, 1, chunk.digest(), Buffers.allocate(0))))
                .isEqualTo(MoveStatus.DIGEST_MISMATCH);
    }

    @Test
    void damagedCommandsAreRefusedWithoutAnException() {
        slots.set(HashSlots.computeSlot(toBytes("moving")));
        int partition = EngineState.computePartition(toBytes("moving"));
        source.applyOperations("moving", createRemember("a", "text", new float[] {1, 2, 3, 4}, "tag"));
        beginMove();
        ByteBuffer frames = reader.exportChunk(partition, 0, 1 << 20).frames();
        SplittableRandom random = new SplittableRandom(1);
        List<MoveStatus> statuses = new ArrayList<>();

        for (int i = 0; i < 2_000; i++) {
            long sequence = target.engine
                    .getSlotTable()
                    .incoming()
                    .getFirst()
                    .chunkCounts()
                    .get(partition);
            byte[] command = MoveCodec.encode(new MoveCommand.Chunk(move.id(), partition, sequence, 1, null, frames));
            command[random.nextInt(2, command.length)] ^= (byte) (1 << random.nextInt(8));
            statuses.add(MoveStatus.fromCode(target.applyCommand(command).count()));
        }

        assertThat(statuses).contains(MoveStatus.MALFORMED, MoveStatus.OUTDATED, MoveStatus.OK);
    }

    @Test
    void indexesThatTheSourceHasLostStayRefused() {
        slots.set(HashSlots.computeSlot(toBytes("moving")));
        source.applyOperations("moving", createRemember("a", "text", null));
        source.engine.applyControl(500);
        beginMove();

        finishMove(InheritedIndexes.NONE.extendTo(600, List.of(new InheritedIndexes.Range(100, 499))));

        RecallRequest valid = new RecallRequest.Get(toBytes("moving"), toBytes("a"), 99, false);
        assertThat(target.recall(valid).memories).hasSize(1);
        assertRecallFails(
                target, new RecallRequest.Get(toBytes("moving"), toBytes("a"), 100, false), ErrorCode.INDEX_LOST);
        // The target's own restores say nothing about the source's indexes.
        assertThat(target.engine.getSlotTable().namesOwnIndex(valid, index -> index == 99))
                .isFalse();
        assertThat(target.engine
                        .getSlotTable()
                        .namesOwnIndex(
                                new RecallRequest.Get(toBytes("moving"), toBytes("a"), 601, false),
                                index -> index == 601))
                .isTrue();
    }

    @Test
    void hintChangesOwnershipOnlyWhenItOverridesAndHasAHigherVersion() {
        slots.set(HashSlots.computeSlot(toBytes("moving")));
        int slot = slots.nextSetBit(0);
        applyAtSource(new MoveCommand.Initialize("c1", slots));

        assertThat(applyAtSource(new MoveCommand.SetOwner(slots, new OwnerHint("c2", 1), false)))
                .isEqualTo(MoveStatus.OUTDATED);
        applyAtSource(new MoveCommand.SetOwner(slots, new OwnerHint("c2", 0), true));
        assertThat(source.engine.getSlotTable().isOwned(slot)).isTrue();

        applyAtSource(new MoveCommand.SetOwner(slots, new OwnerHint("c2", 1), true));
        assertThat(source.engine.getSlotTable().isOwned(slot)).isFalse();
        assertThat(applyAtSource(new MoveCommand.SetOwner(slots, new OwnerHint("c1", 2), true)))
                .isEqualTo(MoveStatus.BUSY);
        applyAtSource(new MoveCommand.FinishPurge(source.getNextIndex()));
        applyAtSource(new MoveCommand.SetOwner(slots, new OwnerHint("c1", 2), true));
        assertThat(source.engine.getSlotTable().isOwned(slot)).isTrue();
    }

    @Test
    void laterExportInterruptsTheEarlierOne() {
        reader.exportChunk(0, 0, 1);
        try (SlotReader later = source.engine.openSlotReader(slots)) {
            later.exportChunk(0, 0, 1);

            assertThatThrownBy(() -> reader.exportChunk(0, 0, 1)).isInstanceOf(ExportInterruptedException.class);
        }
    }

    private void assertRetryIsNotApplied(WriteRequest write, ApplyResult first) {
        long index = target.getNextIndex();
        ApplyResult retry = target.applyWrite(write);
        if (WriteStatus.fromCode(first.status()).isStored() && !retry.equals(first)) {
            assertThat(retry.status())
                    .as("the retry at %d of %s", index, first)
                    .isEqualTo(WriteStatus.REQUEST_ID_EXPIRED.getCode());
        }
    }

    private static void assertRecallFails(EngineDriver driver, RecallRequest request, ErrorCode expected) {
        assertThatThrownBy(() -> driver.recall(request))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expected));
    }

    private static EngineDriver createDriver(long hashSeed) {
        // The small table evicts request ids during the copy.
        EngineOptions options = EngineDriver.createOptions(DIMENSION)
                .withHashSeed(hashSeed)
                .withRequestIdRetentionMs(RETENTION_MS)
                .withMaxRequestIdCount(hashSeed == 1 ? 600 : 100_000);
        EngineDriver driver = new EngineDriver(options);
        byte[] settings = options.toSettings().withClusterVersion(2).encode();
        driver.engine.applySettings(1, Buffers.wrap(settings), 0, settings.length);
        return driver;
    }

    private static RecallRequest createListing() {
        return new RecallRequest.ListNamespaces(new byte[0], 1_000, null, 0);
    }

    private static Map<String, List<StoredMemory>> readNamespaces(EngineDriver driver) {
        Map<String, List<StoredMemory>> namespaces = new HashMap<>();
        driver.recall(createListing()).namespaces.forEach(name -> namespaces.put(name, driver.listAll(name, 1_000)));
        return namespaces;
    }

    private static void expireDueSlots(EngineDriver driver) {
        if (driver.engine.findDueSlots(driver.nowMs).length > 0) {
            driver.expireDueSlots();
        }
    }

    private void applyRandomWrite(RequestGenerator generator, SplittableRandom random) {
        long nowMs = source.nowMs + random.nextInt(30);
        List.of(source, target, targetReplica).forEach(driver -> driver.nowMs = nowMs);
        WriteRequest generated = generator.nextWrite(Map.of());
        String requestId = random.nextBoolean() ? RequestIds.generateId(nowMs, random) : "id-" + writes.size();
        writes.add(createWrite(
                toText(generated.namespace()), requestId, generated.operations().toArray(Operation[]::new)));
        results.add(source.applyWrite(writes.getLast()));
        switch (random.nextInt(40)) {
            case 0 -> expireDueSlots(source);
            case 1 -> List.of(target, targetReplica).forEach(SlotCopyTest::expireDueSlots);
            case 2 -> source.freeAllGarbage();
            case 3 -> targetReplica.freeAllGarbage();
            default -> {}
        }
    }

    /** Snapshots of the target stay open during several chunks, and each must restore the state at its start. */
    private void continueSnapshot(SplittableRandom random) {
        if (openSnapshot == null) {
            openSnapshotDigest = target.engine.getDigest();
            openSnapshot = new SnapshotCopy(target.engine, committedSnapshot);
        } else if (random.nextInt(100) == 0) {
            openSnapshot.snapshot.abort();
            openSnapshot = null;
        } else if (openSnapshot.readChunk(random.nextInt(1, 1_000))) {
            committedSnapshot = openSnapshot;
            openSnapshot = null;
            try (EngineDriver restored = createDriver(4)) {
                committedSnapshot.restoreInto(restored.engine, 4_096);
                assertThat(restored.engine.getDigest()).isEqualTo(openSnapshotDigest);
            }
        }
    }

    private void beginMove() {
        BitSet allSlots = new BitSet();
        allSlots.set(0, HashSlots.SLOT_COUNT);
        applyAtSource(new MoveCommand.Initialize("c1", allSlots));
        assertThat(applyAtSource(new MoveCommand.Start(move, 0))).isEqualTo(MoveStatus.OK);
        List.of(target, targetReplica).forEach(driver -> driver.engine.applyControl(1_000_000));
        applyAtTarget(new MoveCommand.Initialize("c2", new BitSet()));
        assertThat(applyAtTarget(new MoveCommand.Begin(move, new EntryPosition(0, 0, source.nowMs), 0, 0)))
                .isEqualTo(MoveStatus.OK);
    }

    private void finishMove() {
        finishMove(InheritedIndexes.NONE);
    }

    private void finishMove(InheritedIndexes inherited) {
        applyAtSource(new MoveCommand.Seal(move.id()));
        copyUntilComplete();
        EntryPosition seal = source.engine.getSlotTable().outgoing().seal();
        assertThat(applyAtTarget(new MoveCommand.Fence(
                        move,
                        chunkCounts,
                        new EntryPosition(seal.epoch() - 1, seal.index(), seal.timestampMs()),
                        true,
                        reader.getLatestRequestTimeMs(),
                        List.of(new MoveCommand.Inheritance(slots, inherited)))))
                .isEqualTo(MoveStatus.FENCED);
    }

    private void copyUntilComplete() {
        for (int partition = 0; partition < EngineState.PARTITION_COUNT; ) {
            partition += copyChunk(partition, 4_000) ? 1 : 0;
        }
    }

    private boolean copyChunk(int partition, int budgetBytes) {
        ExportedChunk chunk = reader.exportChunk(partition, 0, budgetBytes);
        long sequence = chunkCounts.set(partition, chunkCounts.get(partition) + 1);
        assertThat(applyAtTarget(new MoveCommand.Chunk(
                        move.id(), partition, sequence, chunk.sourceIndex(), chunk.digest(), chunk.frames())))
                .isEqualTo(MoveStatus.OK);
        return chunk.digest() != null;
    }

    private MoveStatus applyAtSource(MoveCommand command) {
        return MoveStatus.fromCode(
                source.applyCommand(MoveCodec.encode(command)).count());
    }

    private MoveStatus applyAtTarget(MoveCommand command) {
        byte[] encoded = MoveCodec.encode(command);
        ApplyResult result = target.applyCommand(encoded);
        assertThat(targetReplica.applyCommand(encoded)).isEqualTo(result);
        return MoveStatus.fromCode(result.count());
    }
}
