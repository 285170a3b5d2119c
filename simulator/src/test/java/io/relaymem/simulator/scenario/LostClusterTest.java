package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static io.relaymem.simulator.scenario.MoveScript.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.OwnerCheckResult;
import io.relaymem.engine.move.OwnerHint;
import io.relaymem.engine.move.SlotState;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.fleet.FleetMember;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.script.BackupSteps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A cluster of a fleet is lost, restored or removed while slots move. The fleet's invariant checks that no slot has two owners. */
class LostClusterTest {
    private final MoveScript script = new MoveScript();

    @AfterEach
    void closeScript() {
        script.close();
    }

    @Test
    void restoredClusterDeletesTheSlotsThatHaveMovedAndKeepsTheOthers() {
        script.commitRemember(script.source, "a");
        SimulatedBackup backup = createBackup(script.source);
        script.completeMove(script.source, script.target);
        script.network.blockLink("c1", "c2");

        FleetMember restored = restoreCluster(script.source, backup);

        assertWaits(restored, "no answer from c2");
        script.network.unblockLinks();
        waitForConfirmation(restored);
        assertThat(script.getState(restored)).isEqualTo(SlotState.ABSENT);
        assertThat(script.getTable(restored).getOwnedSlots().cardinality()).isEqualTo(16_383);
        assertThat(restored.drawLeader().getEngine().getStatistics().memoryCount())
                .isZero();
        script.completeMove(script.target, restored);
        assertThat(script.listMemories(restored)).hasSize(1);
    }

    @Test
    void restoredSourceYieldsToTheFenceOfItsOwnAttempt() {
        script.network.loseCommands(MoveCommand.Fence.class::isInstance);
        script.startMove(script.source, script.target);
        script.waitForCommand(MoveCommand.Fence.class);
        SimulatedBackup backup = createBackup(script.source);
        script.network.loseCommands(_ -> false);
        script.waitUntilSettled();
        assertThat(script.getState(script.target)).isEqualTo(SlotState.OWNED);

        FleetMember restored = restoreCluster(script.source, backup);

        waitForConfirmation(restored);
        assertThat(script.getState(restored)).isEqualTo(SlotState.ABSENT);
    }

    @Test
    void restoredClusterWaitsForAnImportThatADelayedFenceCanComplete() {
        SimulatedBackup backup = createBackup(script.source);
        script.network.loseCommands(MoveCommand.Fence.class::isInstance);
        script.startMove(script.source, script.target);
        script.waitForCommand(MoveCommand.Fence.class);

        FleetMember restored = restoreCluster(script.source, backup);

        assertWaits(restored, "c2 may still complete a move");
        script.network.getSentCommands().getLast().delivery().run();
        waitForConfirmation(restored);
        assertThat(script.getState(script.target)).isEqualTo(SlotState.OWNED);
    }

    @Test
    void restoredClusterFindsASlotThatMovesBetweenTwoAnswers() {
        SimulatedBackup backup = createBackup(script.source);
        script.completeMove(script.source, script.target);
        List<Runnable> delayedQueries = new ArrayList<>();
        script.network.interceptQueries((receiver, query) -> {
            if (receiver.equals("c2")) {
                delayedQueries.add(query);
            } else {
                query.run();
            }
        });
        FleetMember restored = restoreCluster(script.source, backup);
        delayedQueries.clear();
        script.fleet.runUntil("a round begins", () -> !delayedQueries.isEmpty());
        script.fleet.getEvents().runFor(10 * MILLISECOND);

        script.completeMove(script.target, script.third);
        assertThat(delayedQueries).as("the round is still open").hasSize(1);
        script.network.interceptQueries((_, query) -> query.run());
        delayedQueries.getFirst().run();

        waitForConfirmation(restored);
        assertThat(script.getState(restored)).isEqualTo(SlotState.ABSENT);
    }

    @Test
    void hintAloneTakesNoSlotFromARestoredFleet() {
        script.commitRemember(script.source, "a");
        SimulatedBackup sourceBackup = createBackup(script.source);
        SimulatedBackup targetBackup = createBackup(script.target);
        moveAndTellThirdCluster();
        script.fleet.loseCluster(script.source);

        FleetMember target = restoreCluster(script.target, targetBackup);
        FleetMember source = restoreCluster(script.source, sourceBackup);

        waitForConfirmation(source);
        waitForConfirmation(target);
        assertThat(script.listMemories(source)).hasSize(1);
    }

    @Test
    void skippedClusterIsWaitedForOnlyIfAnotherNamesItAsAnOwner() {
        SimulatedBackup backup = createBackup(script.source);
        moveAndTellThirdCluster();
        script.network.blockLink("c1", "c2");
        FleetMember restored = restoreCluster(script.source, backup);

        restored.movers().skipClusters(restored.drawLeader(), Set.of("c2"), false);
        assertWaits(restored, "has moved to c2, which is skipped");

        script.network.unblockLinks();
        script.network.blockLink("c1", "c3");
        restored.movers().skipClusters(restored.drawLeader(), Set.of("c3"), false);
        waitForConfirmation(restored);
    }

    @Test
    void restoredTargetCompletesNoImportOfItsBackup() {
        script.commitRemember(script.source, "a");
        script.network.loseCommands(MoveCommand.Fence.class::isInstance);
        script.startMove(script.source, script.target);
        script.waitForCommand(MoveCommand.Fence.class);
        Runnable fence = script.network.getSentCommands().getLast().delivery();
        SimulatedBackup backup = createBackup(script.target);
        script.fleet.loseCluster(script.target);
        reclaimSlot();
        script.network.blockLink("c2", "c1");

        FleetMember restored = restoreCluster(script.target, backup);
        fence.run();
        assertWaits(restored, "no answer from c1");
        assertThat(restored.drawLeader().getEngine().getSlotTable().isOwned(MoveScript.SLOT))
                .isFalse();
        script.network.unblockLinks();
        waitForConfirmation(restored);
        fence.run();
        script.fleet.getEvents().runFor(SECOND);

        assertThat(script.getState(restored)).isEqualTo(SlotState.ABSENT);
    }

    @Test
    void repeatedConfirmationEndsNoLaterMove() {
        SimulatedBackup backup = createBackup(script.source);
        FleetMember restored = restoreCluster(script.source, backup);
        waitForConfirmation(restored);
        long backupIndex =
                restored.drawLeader().getReplica().getProgress().restore().backupIndex();
        fenceWithoutAnswer(restored);

        MoveStatus status = restored.commitCommand(new MoveCommand.ConfirmRestore(
                new MoveCommand.Initialize("c1", new BitSet()), backupIndex, new OwnerCheckResult(9, List.of())));

        assertThat(status).isEqualTo(MoveStatus.OUTDATED);
    }

    @Test
    void sourceTakesBackTheSlotOfALostTargetAndRefusesItsIndexes() {
        long keptIndex = script.commitRemember(script.source, "kept").index();
        fenceWithoutAnswer(script.source);
        long lostIndex = script.commitRemember(script.target, "lost").index();
        SimulatedBackup backup = createBackup(script.target);
        script.fleet.loseCluster(script.target);
        script.source.movers().skipClusters(script.source.drawLeader(), Set.of("c2"), false);
        script.fleet.getEvents().runFor(3 * SECOND);
        assertThat(script.getState(script.source)).isEqualTo(SlotState.SEALED);

        reclaimSlot();

        assertThat(script.listMemories(script.source)).map(Memory::id).containsExactly("kept");
        assertThat(script.commitRemember(script.source, "new").index()).isGreaterThan(lostIndex);
        assertThat(script.recall(script.source, 1, Requests.createList(NAMESPACE, lostIndex))
                        .getOutcome())
                .isEqualTo(new RecallAttempt.Refused(Refusal.INDEX_LOST));
        assertThat(script.recall(script.source, 1, Requests.createList(NAMESPACE, keptIndex))
                        .isServed())
                .isTrue();
        FleetMember restored = restoreCluster(script.target, backup);
        waitForConfirmation(restored);
        assertThat(script.getState(restored)).isEqualTo(SlotState.ABSENT);
    }

    @Test
    void sourceTakesBackNoSlotThatTheLostTargetHasPassedOn() {
        fenceWithoutAnswer(script.source);
        script.startMove(script.target, script.third);
        script.waitForState(script.third, SlotState.OWNED);
        script.fleet.loseCluster(script.target);

        reclaimSlot();

        assertThat(script.getState(script.source)).isEqualTo(SlotState.ABSENT);
    }

    @Test
    void sourceDoesNotResumeOnTheWordOfARestoredTargetAlone() {
        script.network.loseCommands(MoveCommand.Fence.class::isInstance);
        script.startMove(script.source, script.target);
        script.waitForCommand(MoveCommand.Fence.class);
        SimulatedBackup backup = createBackup(script.target);
        script.network.loseCommands(_ -> false);
        script.waitForState(script.target, SlotState.OWNED);
        script.network.blockLink("c2", "c1");
        script.startMove(script.target, script.third);
        script.waitForState(script.third, SlotState.OWNED);

        restoreCluster(script.target, backup);
        script.network.unblockLinks();
        script.waitUntilSettled();

        assertThat(script.getState(script.source)).isEqualTo(SlotState.ABSENT);
    }

    @Test
    void slotIsNotTakenBackBelowTheIndexesOfTheTarget() {
        fenceWithoutAnswer(script.source);
        long lostIndex = script.commitRemember(script.target, "lost").index();
        script.fleet.loseCluster(script.target);
        long moveId = script.getTable(script.source).outgoing().move().id();

        assertThat(script.source.commitCommand(
                        new MoveCommand.Reclaim(moveId, lostIndex + 1, new OwnerCheckResult(9, List.of()))))
                .isEqualTo(MoveStatus.TOO_EARLY);
    }

    @Test
    void excludedTargetGetsNoSlot() {
        script.network.loseCommands(MoveCommand.Chunk.class::isInstance);
        script.startMove(script.source, script.target);
        script.waitForCommand(MoveCommand.Chunk.class);

        script.source.commitCommand(new MoveCommand.ExcludeTarget("c2"));
        script.network.loseCommands(_ -> false);
        script.waitUntilSettled();
        restartFromSnapshots(script.source);

        assertThat(script.getState(script.source)).isEqualTo(SlotState.OWNED);
        assertThat(script.source.commitCommand(script.fleet.createStart(script.source, script.target, createSlot(), 0)))
                .isEqualTo(MoveStatus.RETIRED);
        script.completeMove(script.source, script.third);
    }

    @Test
    void retirementSurvivesASnapshotAndARestart() {
        assertThat(script.target.commitCommand(new MoveCommand.Retire())).isEqualTo(MoveStatus.OK);
        restartFromSnapshots(script.target);

        script.startMove(script.source, script.target);
        script.waitUntilSettled();

        assertThat(script.getTable(script.source).lastFailure()).endsWith("is being removed");
    }

    @Test
    void confirmationSurvivesASnapshotAndARestart() {
        FleetMember restored = restoreCluster(script.source, createBackup(script.source));
        waitForConfirmation(restored);
        script.network.blockLink("c1", "c2");

        restartFromSnapshots(restored);

        assertThat(restored.getCluster().getNodes()).noneMatch(restored.movers()::isUnconfirmed);
    }

    private void moveAndTellThirdCluster() {
        script.completeMove(script.source, script.target);
        long version = script.getTable(script.target).entries().getHighestVersion();
        script.third.commitCommand(new MoveCommand.SetOwner(createSlot(), new OwnerHint("c2", version), false));
    }

    /** The target owns the slot, and {@code source} stays sealed. */
    private void fenceWithoutAnswer(FleetMember source) {
        script.startMove(source, script.target);
        script.waitForState(script.target, SlotState.OWNED);
        script.network.blockLink("c2", source.name());
        assertThat(script.getState(source)).isEqualTo(SlotState.SEALED);
    }

    private void reclaimSlot() {
        script.source.movers().skipClusters(script.source.drawLeader(), Set.of("c2"), true);
        script.waitUntilSettled();
        script.network.unblockLinks();
    }

    private static BitSet createSlot() {
        BitSet slots = new BitSet();
        slots.set(MoveScript.SLOT);
        return slots;
    }

    private static SimulatedBackup createBackup(FleetMember member) {
        return BackupSteps.createBackup(member.script(), 1);
    }

    private static void restartFromSnapshots(FleetMember member) {
        member.script().replicateLogs();
        member.getCluster().getNodes().forEach(node -> BackupSteps.createBackup(member.script(), node.getId()));
        member.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        member.script().electLeader(1, Layer.RAFT);
        member.script().replicateLogs();
    }

    private FleetMember restoreCluster(FleetMember lost, SimulatedBackup backup) {
        script.fleet.loseCluster(lost);
        FleetMember restored = script.fleet.restoreCluster(lost, backup);
        restored.script().electLeader(1, Layer.RAFT);
        restored.script().replicateLogs();
        return restored;
    }

    private void assertWaits(FleetMember restored, String expectedProblem) {
        script.fleet.getEvents().runFor(SECOND);
        assertThat(restored.getCluster().getNodes()).allMatch(restored.movers()::isUnconfirmed);
        assertThat(restored.movers().getProblem(restored.drawLeader())).contains(expectedProblem);
    }

    private void waitForConfirmation(FleetMember restored) {
        script.fleet.getEvents().runUntil(() -> !restored.movers().isUnconfirmed(restored.drawLeader()), 5 * SECOND);
        assertThat(restored.movers().isUnconfirmed(restored.drawLeader()))
                .as("waits, because %s", restored.movers().getProblem(restored.drawLeader()))
                .isFalse();
        script.waitUntilSettled();
    }
}
