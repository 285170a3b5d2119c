package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster of version 1 whose nodes change their builds, and the finalization of the upgrade. */
class ClusterUpgradeTest extends Scenario {
    @BeforeEach
    void startAtFirstVersion() {
        useSettings(FREQUENT_SNAPSHOTS.withInitialVersion(1));
    }

    @Test
    void newClusterHasTheNewestVersionFromItsFirstEntry() {
        useSettings(ClusterSettings.DEFAULT);
        script.runOnly(A, B, C).electLeader(A, LEGACY);
        script.runUntil(
                "an entry is applied", () -> !script.getCluster().getHistory().isEmpty());
        assertThat(getNode(A).getEngine().getSettings().clusterVersion()).isEqualTo(2);
    }

    @Test
    void mixedBuildsHandOffAndStayAtTheFirstVersion() {
        getNode(A).restartWithBuild(1);
        getNode(D).restartWithBuild(1);
        script.enterShadowPhase(B, A);
        commitWrites(B, 20);
        script.completeMigrationStep(A, MigrationStep.HANDOFF);
        commitWrites(A, 20);
        getNode(E).restartWithBuild(1);

        assertThat(getNode(E).getMaxClusterVersion()).isEqualTo(1);
        assertDiskVersions(1);
    }

    @Test
    void finalizationIsRefusedWhileANodeRunsAnEarlierBuild() {
        getNode(E).restartWithBuild(1);
        script.enterLegacyPhase(A);

        assertThat(finalizeUpgrade(B))
                .isInstanceOf(MaintenanceOutcome.Rejected.class)
                .asString()
                .contains("[5]");
        assertDiskVersions(1);
    }

    @Test
    void finalizationIsRefusedWhileANodeIsUnreachable() {
        script.enterLegacyPhase(A);
        script.runOnly(A, B, C, D).runFor(SECOND);

        assertThat(finalizeUpgrade(B))
                .isInstanceOf(MaintenanceOutcome.Unavailable.class)
                .asString()
                .contains("[5]");
        assertDiskVersions(1);
    }

    @Test
    void finalizationWorksInTheLegacyPhaseAndSurvivesTheHandoff() {
        script.enterShadowPhase(A, C);
        assertThat(finalizeUpgrade(B)).isInstanceOf(MaintenanceOutcome.Done.class);
        assertThat(getNode(B).getView().clusterVersion()).isEqualTo(2);
        script.completeMigrationStep(C, MigrationStep.HANDOFF);

        assertThat(finalizeUpgrade(D)).isInstanceOf(MaintenanceOutcome.Done.class);
        assertNewestVersion();
    }

    @Test
    void markWhileSealingTakesEffectAfterTheFence() {
        script.enterShadowPhase(A, C);
        Interceptor seals = commitIntent(C);
        getNode(A).pauseProcess();
        List<MaintenanceOutcome> outcomes = startFinalization(B);
        exchangeMessages();
        seals.releasePackets();
        waitForFence(C);
        script.replicateLogs();
        getNode(A).resumeProcess();
        script.runUntil("the finalization is answered", () -> !outcomes.isEmpty());

        assertThat(outcomes.getFirst()).isInstanceOf(MaintenanceOutcome.Done.class);
        assertNewestVersion();
    }

    @Test
    void answerWaitsUntilEveryMarkIsDurable() {
        script.enterRaftPhase(A);
        getNode(E).setDiskStalled(true);
        List<MaintenanceOutcome> outcomes = startFinalization(B);
        script.runFor(SECOND);
        assertThat(outcomes).isEmpty();

        getNode(E).setDiskStalled(false);
        script.runFor(SECOND);
        assertThat(outcomes).singleElement().isInstanceOf(MaintenanceOutcome.Done.class);
        getNode(E).crashProcess(CrashKind.DEVICE_POWER_LOSS);
        getNode(E).restartWithBuild(1);
        assertThat(getNode(E).getMaxClusterVersion())
                .as("the build that opened the disk")
                .isEqualTo(2);
    }

    @Test
    void emptyAndOldDisksLearnTheVersionFromASnapshot() {
        script.enterRaftPhase(A);
        DiskImage unmarked = getNode(E).getDisk().copyImage();
        finalizeUpgrade(B);
        commitWrites(A, 40);
        script.runFor(2 * SECOND);
        restartWithEmptyDisk(D);
        rebootWithOldDisk(E, unmarked);
        assertThat(List.of(getState(D), getState(E)))
                .extracting(state -> state.getHardState().diskVersion())
                .containsOnly(1);
        waitUntilCurrent(D, RAFT);
        waitUntilCurrent(E, RAFT);

        assertThat(getState(D).getLog(RAFT).getBase().index()).isPositive();
        assertNewestVersion();
    }

    @Test
    void earlierBuildOnAnUnmarkedDiskExchangesNoMessage() {
        script.enterRaftPhase(A);
        finalizeUpgrade(B);
        getNode(E).getDisk().wipeData();
        getNode(E).restartWithBuild(1);
        script.runFor(2 * SECOND);

        assertThat(getState(E).getEnd().index()).isZero();
        assertThat(getNode(A).getReplica().getProgress().peers().getLast().reachable())
                .isFalse();
        getNode(E).restartWithBuild(2);
    }

    @Test
    void versionDoesNotUndoAChangeOfSettingsNorTheReverse() {
        script.enterLegacyPhase(A);
        byte[] first = getNode(B).getEngine().getSettings().encodeChange(100_000L, null);
        getNode(B).callReplica(replica -> replica.changeSettings(first, _ -> {}));
        script.replicateLogs();
        byte[] delayed = getNode(B).getEngine().getSettings().encodeChange(null, 700_000L);
        finalizeUpgrade(B);
        List<Integer> versionsAfterChange = new ArrayList<>();
        getNode(B)
                .callReplica(replica -> replica.changeSettings(
                        delayed,
                        _ -> versionsAfterChange.add(getState(B).getApplied().getClusterVersion())));

        assertNewestVersion();
        assertThat(versionsAfterChange).containsExactly(2);
        assertThat(getNode(B).getEngine().getSettings().maxMemoryBytes()).isEqualTo(100_000);
        assertThat(getNode(B).getEngine().getSettings().fingerprintRetentionMs())
                .isEqualTo(700_000);
    }

    @Test
    void entriesHaveAChecksumOnlyAfterTheMark() {
        script.enterLegacyPhase(A);
        script.commitWrite(A);
        assertThat(countBytesAfterLastPayload()).isZero();

        finalizeUpgrade(A);
        script.commitWrite(A);
        assertThat(countBytesAfterLastPayload()).isEqualTo(Integer.BYTES);
    }

    private int countBytesAfterLastPayload() {
        Entry entry = getState(A).getLog(LEGACY).getEntry(getState(A).getEnd().index());
        return EntryFormat.getSize(entry.buffer(), entry.offset())
                - EntryFormat.HEADER_BYTES
                - entry.getPayloadLength();
    }

    private List<MaintenanceOutcome> startFinalization(int nodeId) {
        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        getNode(nodeId).callReplica(replica -> replica.finalizeUpgrade(outcomes::add));
        return outcomes;
    }

    private MaintenanceOutcome finalizeUpgrade(int nodeId) {
        List<MaintenanceOutcome> outcomes = startFinalization(nodeId);
        script.runUntil("the finalization is answered", () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private void assertDiskVersions(int expected) {
        script.replicateLogs();
        assertThat(script.getCluster().getNodes())
                .extracting(node -> node.getState().getHardState().diskVersion())
                .containsOnly(expected);
    }

    private void assertNewestVersion() {
        assertDiskVersions(2);
        assertThat(script.getCluster().getNodes()).allSatisfy(node -> {
            assertThat(node.getView().clusterVersion()).isEqualTo(2);
            assertThat(node.getEngine().getSettings().clusterVersion()).isEqualTo(2);
        });
    }
}
