package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.Layer;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.SlotState;
import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.fleet.FleetMember;
import io.relaymem.simulator.script.BackupSteps;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The target of a move is restored while the source is still sealed. The fleet's invariant checks that no slot has two owners. */
class RestoredTargetTest {
    private final MoveScript script = new MoveScript();

    @AfterEach
    void closeScript() {
        script.close();
    }

    @Test
    void sourceResumesNoPassedOnSlotAfterARestoreFromBeforeTheFence() {
        SimulatedBackup backup = BackupSteps.createBackup(script.target.script(), 1);
        fenceWithoutAnswer();

        assertSourceResumesNoPassedOnSlot(backup);
    }

    @Test
    void sourceResumesNoPassedOnSlotAfterARestoreFromAfterTheFence() {
        fenceWithoutAnswer();

        assertSourceResumesNoPassedOnSlot(BackupSteps.createBackup(script.target.script(), 1));
    }

    @Test
    void pendingReclaimAndRestoreOfTheTargetLeaveOneOwner() {
        fenceWithoutAnswer();
        SimulatedBackup backup = BackupSteps.createBackup(script.target.script(), 1);
        script.fleet.loseCluster(script.target);
        script.network.blockLink("c1", "c3");
        script.source.movers().skipClusters(script.source.drawLeader(), Set.of("c2"), true);
        FleetMember restored = restoreTarget(backup);

        script.network.unblockLinks();
        script.fleet.getEvents().runFor(3 * SECOND);
        deliverAnswers();

        assertThat(List.of(script.source, restored))
                .filteredOn(member -> script.getState(member) == SlotState.OWNED)
                .hasSize(1);
    }

    @Test
    void restoredTargetKeepsTheSlotOnceItsSourceHasLearnedOfTheFence() {
        fenceWithoutAnswer();
        script.commitRemember(script.target, "a");
        SimulatedBackup backup = BackupSteps.createBackup(script.target.script(), 1);
        script.fleet.loseCluster(script.target);
        FleetMember restored = restoreTarget(backup);

        deliverAnswers();

        assertThat(restored.movers().isUnconfirmed(restored.drawLeader())).isFalse();
        assertThat(script.listMemories(restored)).hasSize(1);
    }

    private void assertSourceResumesNoPassedOnSlot(SimulatedBackup backup) {
        script.startMove(script.target, script.third);
        script.waitForState(script.third, SlotState.OWNED);
        script.fleet.loseCluster(script.target);
        restoreTarget(backup);

        deliverAnswers();

        assertThat(script.getState(script.source)).isNotEqualTo(SlotState.OWNED);
    }

    private void fenceWithoutAnswer() {
        script.network.loseAnswers(command -> command instanceof MoveCommand.Fence
                || (command instanceof MoveCommand.Abort(var move)
                        && move.source().equals("c1")));
        script.startMove(script.source, script.target);
        script.waitForState(script.target, SlotState.OWNED);
    }

    private FleetMember restoreTarget(SimulatedBackup backup) {
        FleetMember restored = script.fleet.restoreCluster(script.target, backup);
        restored.script().electLeader(1, Layer.RAFT);
        script.fleet.getEvents().runFor(2 * SECOND);
        return restored;
    }

    private void deliverAnswers() {
        script.network.loseAnswers(_ -> false);
        script.fleet.getEvents().runFor(5 * SECOND);
    }
}
