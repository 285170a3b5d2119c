package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static io.relaymem.simulator.scenario.MoveScript.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.engine.SlotReader;
import io.relaymem.engine.WriteCodec;
import io.relaymem.engine.WriteStatus;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.store.EngineState;
import io.relaymem.server.move.MoveLimits;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.fleet.MoveNetwork;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.MessageFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Moves of one slot between simulated clusters. The fleet's invariants check every write and recall. */
class SlotMoveTest {
    private static final RecallRequest LIST = Requests.createList(NAMESPACE, RecallRequest.LINEARIZABLE);
    private static final RecallRequest LISTING = Requests.createNamespaceListing(RecallRequest.LINEARIZABLE);

    /** Each chunk holds one record. */
    private static final MoveLimits TINY_CHUNKS = new MoveLimits(4, 4 * MILLISECOND, 2 * SECOND, SECOND, 250);

    @Test
    void movedSlotKeepsItsMemoriesAndResultsAndLeavesNothingBehind() {
        try (MoveScript script = new MoveScript()) {
            script.source
                    .script()
                    .getNode(1)
                    .callReplica(replica -> replica.proposeIndexJump(new IndexJump(1L << 40, 1 << 20)));
            script.source.script().replicateLogs();
            WriteRequest write = script.createRemember("a", 60_000);
            WriteOutcome.Applied first = script.commitWrite(script.source, write);
            List<Memory> expected = script.listMemories(script.source);

            script.completeMove(script.source, script.target);

            assertThat(script.listMemories(script.target)).isEqualTo(expected);
            assertThat(script.commitWrite(script.target, write)).isEqualTo(first);
            assertThat(script.commitRemember(script.target, "b").index()).isGreaterThan(first.index());
            assertThat(script.source.drawLeader().getEngine().getStatistics().memoryCount())
                    .isZero();
            script.completeMove(script.target, script.source);
            assertThat(script.commitWrite(script.source, write)).isEqualTo(first);
            assertThat(script.listMemories(script.source)).hasSize(2);
        }
    }

    @Test
    void changesDuringTheCopyReachTheTarget() {
        try (MoveScript script = new MoveScript()) {
            script.commitWrite(script.source, script.createRemember("forgotten", 60_000));
            script.commitRemember(script.source, "kept");
            script.network.loseCommands(MoveCommand.Chunk.class::isInstance);
            script.startMove(script.source, script.target);
            script.waitForCommand(MoveCommand.Chunk.class);
            script.fleet.getEvents().runFor(10 * MILLISECOND);

            script.commitWrite(
                    script.source,
                    script.createWrite(new Operation.Forget(Requests.toBytes("forgotten"), Operation.ANY_VERSION)));
            script.commitWrite(script.source, script.createRemember("added", 60_000));
            script.network.loseCommands(_ -> false);
            script.waitUntilSettled();

            assertThat(script.listMemories(script.target)).map(Memory::id).containsExactly("added", "kept");
        }
    }

    @Test
    void neitherClusterServesASealedSlot() {
        try (MoveScript script = new MoveScript()) {
            script.commitRemember(script.source, "a");
            script.network.loseCommands(MoveCommand.Fence.class::isInstance);
            script.startMove(script.source, script.target);
            script.waitForCommand(MoveCommand.Fence.class);

            for (var member : List.of(script.source, script.target)) {
                assertThat(script.commitRemember(member, "b").status()).isEqualTo(WriteStatus.WRONG_CLUSTER.getCode());
                assertThat(script.recall(member, 2, LIST).isServed()).isFalse();
            }
            assertThat(script.recall(script.source, 2, LISTING).isServed()).isFalse();
            assertThat(((RecallAttempt.Served)
                                    script.recall(script.target, 2, LISTING).getOutcome())
                            .namespaces())
                    .isEmpty();
        }
    }

    @Test
    void followerThatHasSubmittedButNotAppliedTheReleaseAnswersNoListing() {
        try (MoveScript script = new MoveScript(
                ClusterSettings.DEFAULT,
                MoveLimits.DEFAULT,
                1,
                cluster -> cluster.enableApplyThreads(new SeededRandom(1)),
                _ -> {})) {
            script.commitRemember(script.source, "a");
            MemoryEngine engine = script.source.script().getNode(2).getEngine();
            script.startMove(script.source, script.target);
            script.waitForState(script.source, SlotState.SEALED);
            long sealIndex = script.getTable(script.source).ownershipIndex();
            script.fleet.runUntil("node 2 has applied the seal", () -> engine.getAppliedIndex() >= sealIndex);
            script.source.script().getNode(2).setApplyingStalled(true);
            script.fleet.runUntil(
                    "node 2 has submitted the release",
                    () -> engine.getSlotTable().outgoing() == null);
            assertThat(engine.getAppliedIndex()).isEqualTo(sealIndex);
            RecallRequest listing = Requests.createNamespaceListing(sealIndex);

            RecallSink sink = new RecallSink() {
                @Override
                public void onHeader(long index, byte[] cursor, int memoryCount) {}

                @Override
                public void onMemory(MemoryView memory) {}

                @Override
                public void onNamespaces(long index, byte[] cursor, List<byte[]> names) {}
            };

            // Executes a listing that the replica allowed before it submitted the release.
            assertThatThrownBy(() -> engine.recall(listing, sink)).hasMessageContaining("slots are changing");

            script.source.script().getNode(2).setApplyingStalled(false);
            script.waitUntilSettled();
            assertThat(script.recall(script.source, 2, listing).isServed()).isTrue();
        }
    }

    @Test
    void followerThatHasNotAppliedTheSealAnswersNoRecall() {
        try (MoveScript script = new MoveScript()) {
            moveWhileFollowersMissTheCommitOfTheSeal(script);

            IntStream.rangeClosed(2, 5)
                    .forEach(nodeId -> assertThat(
                                    script.recall(script.source, nodeId, LIST).isServed())
                            .isFalse());
        }
    }

    @Test
    void reportsConfirmNoResultFromBeforeTheSeal() {
        try (MoveScript script = new MoveScript()) {
            moveWhileFollowersMissTheCommitOfTheSeal(script);
            ProbingClient client = new ProbingClient(script.source.getCluster(), LIST);
            ProbingClient.Execution execution =
                    client.startExecution(script.source.script().getNode(2), false);
            script.fleet.getEvents().runFor(60 * MILLISECOND);

            client.receiveReply(execution.pollReply());
            IntStream.rangeClosed(3, 5)
                    .forEach(nodeId -> client.receiveReply(
                            ProbingClient.readReport(script.source.script().getNode(nodeId), LIST.namespace())));

            assertThat(client.getReplies()).hasSize(4);
            assertThat(client.isConfirmed()).isFalse();
        }
    }

    @Test
    void sourceStaysSealedUntilItLearnsOfTheFence() {
        try (MoveScript script = new MoveScript()) {
            script.network.loseAnswers(
                    command -> command instanceof MoveCommand.Fence || command instanceof MoveCommand.Abort);
            script.startMove(script.source, script.target);
            script.waitForState(script.target, SlotState.OWNED);

            script.fleet.getEvents().runFor(3 * SECOND);
            assertThat(script.getState(script.source)).isEqualTo(SlotState.SEALED);
            script.network.loseAnswers(_ -> false);
            script.waitUntilSettled();

            assertThat(script.getState(script.source)).isEqualTo(SlotState.ABSENT);
        }
    }

    @Test
    void newLeaderReleasesASlotThatTheTargetHasPassedOn() {
        try (MoveScript script = new MoveScript()) {
            script.commitRemember(script.source, "a");
            script.startMove(script.source, script.target);
            script.waitForCommand(MoveCommand.Fence.class);
            script.source.script().getNode(1).crashProcess(CrashKind.PROCESS);
            script.waitForState(script.target, SlotState.OWNED);
            script.startMove(script.target, script.third);
            script.waitForState(script.third, SlotState.OWNED);

            script.source.script().electLeader(2, Layer.RAFT);
            script.waitUntilSettled();

            assertThat(script.getState(script.source)).isEqualTo(SlotState.ABSENT);
            assertThat(script.listMemories(script.third)).hasSize(1);
        }
    }

    @Test
    void delayedResumeOfAnEarlierLeaderDoesNotEndTheSeal() {
        try (MoveScript script = new MoveScript()) {
            script.network.loseAnswers(MoveCommand.Fence.class::isInstance);
            script.startMove(script.source, script.target);
            script.waitForState(script.target, SlotState.OWNED);
            long moveId = script.getTable(script.source).outgoing().move().id();

            script.source.commitCommand(new MoveCommand.Resume(moveId, /* isFenceExcluded= */ false, 0, "delayed"));

            assertThat(script.getState(script.source)).isEqualTo(SlotState.SEALED);
        }
    }

    @Test
    void fenceThatArrivesAfterTheAbortHasNoEffect() {
        try (MoveScript script = new MoveScript()) {
            script.commitRemember(script.source, "a");
            script.network.loseCommands(MoveCommand.Fence.class::isInstance);
            script.startMove(script.source, script.target);
            script.waitForCommand(MoveCommand.Fence.class);
            script.source.commitCommand(new MoveCommand.RequestAbort(Long.MAX_VALUE));
            script.waitUntilSettled();

            repeatCommands(script, MoveCommand.Fence.class);

            assertThat(script.getState(script.target)).isEqualTo(SlotState.ABSENT);
            assertThat(script.listMemories(script.source)).hasSize(1);
        }
    }

    @Test
    void repeatedCommandsOfAnEarlierMoveHaveNoEffect() {
        // The tolerance lets the old Begin pass the comparison of the clocks.
        MoveLimits limits = new MoveLimits(4_096, 4 * MILLISECOND, 2 * SECOND, SECOND, 60_000);
        try (MoveScript script = new MoveScript(ClusterSettings.DEFAULT, limits, 1, _ -> {}, _ -> {})) {
            script.commitRemember(script.source, "a");
            script.completeMove(script.source, script.target);
            script.completeMove(script.target, script.third);

            repeatCommands(script, MoveCommand.class);

            assertThat(script.getState(script.target)).isEqualTo(SlotState.ABSENT);
        }
    }

    @Test
    void repeatedChunkDoesNotUndoALaterOne() {
        try (MoveScript script = new MoveScript(ClusterSettings.DEFAULT, TINY_CHUNKS, 1, _ -> {}, _ -> {})) {
            List.of("a", "b", "c").forEach(id -> script.commitWrite(script.source, script.createRemember(id, 60_000)));
            script.network.loseCommands(MoveCommand.Fence.class::isInstance);
            script.startMove(script.source, script.target);
            script.waitForCommand(MoveCommand.Fence.class);

            script.network.getSentCommands().stream()
                    .filter(sent -> sent.command() instanceof MoveCommand.Chunk chunk && chunk.sequence() == 0)
                    .forEach(sent -> sent.delivery().run());
            script.fleet.getEvents().runFor(20 * MILLISECOND);
            script.network.loseCommands(_ -> false);
            script.waitUntilSettled();

            assertThat(script.listMemories(script.target)).hasSize(3);
        }
    }

    @Test
    void lastRoundWaitsForTheWritesBeforeTheSeal() {
        for (int seed = 1; seed <= 3; seed++) {
            SeededRandom interleaving = new SeededRandom(seed);
            try (MoveScript script = new MoveScript(
                    ClusterSettings.DEFAULT,
                    MoveLimits.DEFAULT,
                    seed,
                    cluster -> cluster.enableApplyThreads(interleaving),
                    _ -> {})) {
                script.startMove(script.source, script.target);
                while (script.getState(script.source) == SlotState.OWNED) {
                    for (int i = 0; i < 20; i++) {
                        script.source
                                .getCluster()
                                .submitWrite(1, script.createRemember("m" + i, Operation.NO_TTL), false);
                    }
                    script.fleet
                            .getEvents()
                            .runUntil(() -> script.getState(script.source) != SlotState.OWNED, MILLISECOND);
                }
                script.waitUntilSettled();

                assertThat(script.listMemories(script.target)).hasSize(20);
            }
        }
    }

    @Test
    void exportWaitsUntilTheEntriesBeforeTheSealAreApplied() {
        BitSet slots = new BitSet();
        slots.set(MoveScript.SLOT);
        int partition = EngineState.getPartition(MoveScript.SLOT);
        byte[] command = WriteCodec.encode(
                Requests.createWrite(NAMESPACE, "r1", Requests.createRemember("a", "text", Operation.NO_TTL)));
        try (MemoryEngine engine = new MemoryEngine(ClusterSettings.DEFAULT.engine());
                SlotReader reader = engine.openSlotReader(slots)) {
            engine.submitWrite(1, 1, 0, ByteBuffer.wrap(command), 0, command.length, null);
            engine.applyControl(2);

            assertThat(reader.exportChunk(partition, 2, 100_000)).isNull();
            engine.applyPendingEntries();
            assertThat(reader.exportChunk(partition, 2, 100_000).frames().hasRemaining())
                    .isTrue();
        }
    }

    @Test
    void memoryThatTheSourceHasExpiredDoesNotReturnAtATargetWhoseClockIsBehind() {
        try (MoveScript script =
                new MoveScript(ClusterSettings.DEFAULT, MoveLimits.DEFAULT, 1, _ -> {}, shiftClocks(-200))) {
            // Node 2 does not free the expired memory, so the copy learns of no deletion.
            script.source.script().electLeader(2, Layer.RAFT);
            script.source.script().replicateLogs();
            script.commitRemember(script.source, "kept");
            script.commitWrite(script.source, script.createRemember("expiring", 100));
            script.network.loseAnswers(MoveCommand.Chunk.class::isInstance);
            script.startMove(script.source, script.target);
            script.fleet.runUntil(
                    "the memory has expired", () -> script.fleet.getHistory().countMemories("c1") == 1);
            script.network.loseAnswers(_ -> false);
            script.waitForState(script.target, SlotState.OWNED);

            assertThat(script.listMemories(script.target)).map(Memory::id).containsExactly("kept");
        }
    }

    @Test
    void expiryTimesSurviveDifferentWallOffsets() {
        try (MoveScript script = new MoveScript()) {
            List.of(script.source, script.target)
                    .forEach(member -> member.script().replicateLogs());
            shiftClocks(3_600_000).accept(script.source.getCluster());
            script.fleet.runUntil(
                    "the source has an offset",
                    () -> script.source.drawLeader().getEngine().getWallOffsetMs() > 0);
            script.commitWrite(script.source, script.createRemember("a", 60_000));
            script.startMove(script.source, script.target);
            script.fleet.getEvents().runFor(2 * SECOND);
            assertThat(script.getState(script.target))
                    .as("while the clocks differ")
                    .isEqualTo(SlotState.ABSENT);
        }
        try (MoveScript script =
                new MoveScript(ClusterSettings.DEFAULT, MoveLimits.DEFAULT, 1, _ -> {}, shiftClocks(3_600_000))) {
            shiftClocks(0).accept(script.target.getCluster());
            script.fleet.runUntil(
                    "the target has an offset",
                    () -> script.target.drawLeader().getEngine().getWallOffsetMs() < 0);
            script.commitWrite(script.source, script.createRemember("a", 60_000));
            List<Memory> expected = script.listMemories(script.source);

            script.completeMove(script.source, script.target);

            assertThat(script.listMemories(script.target)).isEqualTo(expected);
        }
    }

    @Test
    void retiredClusterTakesNoSlots() {
        try (MoveScript script = new MoveScript()) {
            script.commitRemember(script.source, "a");
            List<Memory> expected = script.listMemories(script.source);
            assertThat(script.target.commitCommand(new MoveCommand.Retire())).isEqualTo(MoveStatus.OK);

            script.startMove(script.source, script.target);
            script.waitUntilSettled();

            assertThat(script.getTable(script.source).lastFailure()).endsWith("is being removed");
            assertThat(script.listMemories(script.source)).isEqualTo(expected);
        }
    }

    @Test
    void clusterThatImportsOrOwnsASlotDoesNotRetire() {
        try (MoveScript script = new MoveScript()) {
            script.startMove(script.source, script.target);
            script.waitForState(script.target, SlotState.IMPORTING);

            assertThat(script.target.commitCommand(new MoveCommand.Retire())).isEqualTo(MoveStatus.BUSY);
            script.waitUntilSettled();
            assertThat(script.target.commitCommand(new MoveCommand.Retire())).isEqualTo(MoveStatus.BUSY);
        }
    }

    @Test
    void evictedRequestIdsAreRefusedByTheTarget() {
        ClusterSettings settings = ClusterSettings.DEFAULT.withEngine(
                ClusterSettings.DEFAULT.engine().withRequestIdRetentionMs(100).withMaxRequestIdCount(20));
        try (MoveScript script = new MoveScript(settings, MoveLimits.DEFAULT, 1, _ -> {}, _ -> {})) {
            List<WriteRequest> writes = List.of(
                    script.createRemember("a", Operation.NO_TTL),
                    Requests.createWrite(NAMESPACE, "no time", Requests.createRemember("b", "text", Operation.NO_TTL)));
            writes.forEach(write -> script.commitWrite(script.source, write));
            script.fleet.getEvents().runFor(3 * SECOND);
            script.commitRemember(script.source, "c");

            script.completeMove(script.source, script.target);

            assertThat(writes)
                    .map(write -> script.commitWrite(script.target, write).status())
                    .containsOnly(WriteStatus.REQUEST_ID_EXPIRED.getCode());
        }
    }

    @Test
    void requestIdsOfTheFirstReleaseAreRefusedByTheTarget() {
        byte[] command = WriteCodec.encode(
                Requests.createWrite(NAMESPACE, "r1", Requests.createRemember("a", "text", Operation.NO_TTL)));
        byte[] releasedCommand = command.clone();
        releasedCommand[0] = CommandRules.VERSION_2;
        BitSet slots = new BitSet();
        slots.set(MoveScript.SLOT);
        Move move = new Move(1, 1, "c1", "c2", slots);
        try (MemoryEngine source = new MemoryEngine(ClusterSettings.DEFAULT.engine());
                MemoryEngine target = new MemoryEngine(ClusterSettings.DEFAULT.engine());
                SlotReader reader = source.openSlotReader(slots)) {
            applyCommand(source, releasedCommand);
            byte[] settings = target.encodeSettings(2);
            target.applySettings(1, ByteBuffer.wrap(settings), 0, settings.length);
            applyCommand(target, MoveCodec.encode(new MoveCommand.Initialize("c2", new BitSet())));
            applyCommand(target, MoveCodec.encode(new MoveCommand.Begin(move, new EntryPosition(0, 0, 0), 0, 0)));

            ByteBuffer frames = reader.exportChunk(0, 0, 100_000).frames();
            applyCommand(target, MoveCodec.encode(new MoveCommand.Chunk(1, 0, 0, 0, null, frames)));

            List<Long> chunkCounts = new ArrayList<>(Collections.nCopies(EngineState.PARTITION_COUNT, 0L));
            chunkCounts.set(0, 1L);
            applyCommand(
                    target,
                    MoveCodec.encode(
                            new MoveCommand.Fence(move, chunkCounts, new EntryPosition(0, 0, 0), false, 0, List.of())));
            assertThat(applyCommand(target, command)).isEqualTo(WriteStatus.REQUEST_ID_EXPIRED.getCode());
        }
    }

    @Test
    void snapshotKeepsEvictedIdsOfAPartitionWithoutResults() {
        ClusterSettings settings = ClusterSettings.DEFAULT
                .withEngine(ClusterSettings.DEFAULT
                        .engine()
                        .withRequestIdRetentionMs(100)
                        .withMaxRequestIdCount(20))
                .withSnapshotLimits(new SnapshotLimits(200, 200, 0, 1 << 20, 0));
        try (MoveScript script = new MoveScript(settings, MoveLimits.DEFAULT, 1, _ -> {}, _ -> {})) {
            WriteRequest write = script.createRemember("a", Operation.NO_TTL);
            script.commitWrite(script.source, write);
            script.fleet.getEvents().runFor(3 * SECOND);
            script.commitWrite(
                    script.source,
                    Requests.createWrite("n1", "r", Requests.createRemember("b", "text", Operation.NO_TTL)));
            script.completeMove(script.source, script.target);
            script.target.script().replicateLogs();

            script.target.script().getNode(2).restartProcess(CrashKind.PROCESS);

            assertThat(script.target
                            .script()
                            .getNode(2)
                            .getEngine()
                            .getSlotTable()
                            .isInitialized())
                    .isTrue();
            assertThat(script.commitWrite(script.target, write).status())
                    .isEqualTo(WriteStatus.REQUEST_ID_EXPIRED.getCode());
        }
    }

    @Test
    void targetRestartsFromTheSnapshotsThatItTookDuringTheCopy() {
        ClusterSettings settings =
                ClusterSettings.DEFAULT.withSnapshotLimits(new SnapshotLimits(1_000, 1_000, 0, 1 << 20, 0));
        try (MoveScript script = new MoveScript(settings, TINY_CHUNKS, 1, _ -> {}, _ -> {})) {
            for (int batch = 0; batch < 30; batch++) {
                int first = 3 * batch;
                script.commitWrite(
                        script.source,
                        script.createWrite(IntStream.range(first, first + 3)
                                .mapToObj(i -> Requests.createRemember("m" + i, "text", Operation.NO_TTL))
                                .toArray(Operation[]::new)));
            }
            script.startMove(script.source, script.target);
            SimulatedNode follower = script.target.script().getNode(5);

            while (!script.fleet.isSettled()) {
                // A stalled snapshot reads its namespaces only after more chunks have changed them.
                follower.setSnapshotsStalled(true);
                script.fleet.getEvents().runFor(20 * MILLISECOND);
                follower.setSnapshotsStalled(false);
                script.fleet.getEvents().runFor(20 * MILLISECOND);
                script.target.script().getNode(4).restartProcess(CrashKind.PROCESS);
                follower.restartProcess(CrashKind.PROCESS);
                script.target.script().runFor(15 * MILLISECOND);
            }

            script.target.script().replicateLogs();
            assertThat(script.listMemories(script.target)).hasSize(90);
            assertThat(follower.getEngine().getStatistics().memoryCount()).isEqualTo(90);
        }
    }

    @Test
    void delayedEndOfAnEarlierPurgeDoesNotEndALaterOne() {
        try (MoveScript script = new MoveScript()) {
            script.commitRemember(script.source, "a");
            long earlierIndex = script.source.drawLeader().getEngine().getAppliedIndex();
            script.startMove(script.source, script.target);
            script.waitForState(script.source, SlotState.PURGING);

            script.source.commitCommand(new MoveCommand.FinishPurge(earlierIndex));

            assertThat(script.getState(script.source)).isEqualTo(SlotState.PURGING);
        }
    }

    @Test
    void sourceResumesByItselfIfTheTargetFailsBeforeAnyFence() {
        try (MoveScript script = new MoveScript()) {
            script.startMove(script.source, script.target);
            script.waitForCommand(MoveCommand.Chunk.class);
            while (script.getState(script.source) == SlotState.OWNED) {
                script.source.getCluster().submitWrite(1, script.createRemember("a", Operation.NO_TTL), false);
                script.fleet
                        .getEvents()
                        .runUntil(() -> script.getState(script.source) != SlotState.OWNED, MILLISECOND / 4);
            }
            script.network.blockLink("c1", "c2");

            script.waitForState(script.source, SlotState.OWNED);

            assertThat(script.commitRemember(script.source, "b").status()).isZero();
            script.network.unblockLinks();
            script.waitUntilSettled();
            assertThat(script.listMemories(script.target)).hasSize(2);
        }
    }

    private static void moveWhileFollowersMissTheCommitOfTheSeal(MoveScript script) {
        script.commitRemember(script.source, "a");
        script.startMove(script.source, script.target);
        script.waitForState(script.source, SlotState.SEALED);
        script.source.script().getNetwork().interceptMessages(MessageFilter.ALL.from(1));
        script.waitForState(script.target, SlotState.OWNED);
        script.commitRemember(script.target, "b");
    }

    private static int applyCommand(MemoryEngine engine, byte[] command) {
        return engine.applyWrite(1, engine.getAppliedIndex() + 1, 0, ByteBuffer.wrap(command), 0, command.length)
                .status();
    }

    private static void repeatCommands(MoveScript script, Class<? extends MoveCommand> type) {
        for (MoveNetwork.SentCommand sent : List.copyOf(script.network.getSentCommands())) {
            if (type.isInstance(sent.command())) {
                sent.delivery().run();
                script.fleet.getEvents().runFor(10 * MILLISECOND);
            }
        }
    }

    private static Consumer<SimulatedCluster> shiftClocks(long offsetMs) {
        return cluster -> cluster.getNodes().forEach(node -> node.getClock().setWallClockOffsetMs(offsetMs));
    }
}
