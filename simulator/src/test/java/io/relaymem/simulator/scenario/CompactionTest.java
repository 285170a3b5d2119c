package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener.Event;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.cluster.NodeDisk;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compaction erases removed text from every file, and loses nothing else. */
class CompactionTest extends Scenario {
    private static final String SECRET = "secret";
    private static final long INTERVAL_MS = 20_000;

    private static final ClusterSettings SETTINGS =
            LONG_LEASE.withSnapshotLimits(new SnapshotLimits(8_000, 8_000, 1_000, 1 << 20, INTERVAL_MS));

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 10, 25})
    void requestErasesTextFromRecycledSegmentsAndRetainedParts(int laterWriteCount) {
        useSettings(SETTINGS);
        script.enterShadowPhase(A, B);
        commitWrites(A, 200);
        for (int count = 0; count < 70; count++) {
            rememberText(SECRET.repeat(10));
        }
        rememberText("replaced");
        commitWrites(A, laterWriteCount);
        assertThat(findSecret(C)).isNotEmpty();

        assertThat(compactFiles(C)).isInstanceOf(CompactionOutcome.Done.class);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void truncatedEntriesAboveTheSnapshotAreErased() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        script.runOnly(A);
        for (int count = 0; count < 20; count++) {
            submitText(SECRET);
        }
        exchangeMessages();
        script.runOnly(B, C, D, E).electLeader(B, Layer.RAFT);
        getNode(A).restartProcess(CrashKind.PROCESS);
        script.runAll().replicateLogs();
        assertThat(findSecret(A)).isNotEmpty();

        compactFiles(A);

        assertThat(findSecret(A)).isEmpty();
    }

    @Test
    void retryDoesNotStoreErasedTextAgain() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        WriteAttempt original = script.waitForAnswer(submitText(SECRET));
        rememberText("replaced");
        script.replicateLogs();
        compactFiles(C);
        script.requireStep("the text is erased", findSecret(C).isEmpty());

        script.waitForAnswer(script.getCluster().submitWrite(A, original.getRequest(), false));
        script.replicateLogs();

        assertThat(findSecret(C)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void downloadFromAnUncompactedPeerDoesNotStoreErasedTextAgain(boolean restartsSource) {
        downloadAfterCompaction(/* isLocal= */ false, restartsSource);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void downloadAfterALocalCompactionDoesNotStoreErasedTextAgain() {
        downloadAfterCompaction(/* isLocal= */ true, /* restartsSource= */ false);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void restartedNodeStillDownloadsNoErasedText() {
        fallBehindAfterCompaction(/* isLocal= */ true, /* restartsSource= */ true);
        getNode(C).restartProcess(CrashKind.PROCESS);

        installSnapshot(A, B, C, D, E);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void downloadThatAQuorumNeedsAfterARequestedCompactionStoresNoErasedText() {
        fallBehindAfterCompaction(/* isLocal= */ false, /* restartsSource= */ false);
        script.runOnly(A, B).runFor(SECOND);

        installSnapshot(A, B, C);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void downloadThatAQuorumNeedsDoesNotWaitAndIsFollowedByACompaction() {
        fallBehindAfterCompaction(/* isLocal= */ true, /* restartsSource= */ false);
        script.runOnly(A, B).runFor(SECOND);
        List<Event> sourceEvents = recordEvents(A);

        installSnapshot(A, B, C);
        assertThat(sourceEvents).doesNotContain(Event.SNAPSHOT_STARTED);
        assertThat(findSecret(C)).isNotEmpty();
        script.runFor(SECOND);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "The need for another compaction is not stored", withExceptions = AssertionError.class)
    void crashAfterADownloadWithErasedTextIsFollowedByACompaction() {
        fallBehindAfterCompaction(/* isLocal= */ true, /* restartsSource= */ false);
        script.runOnly(A, B).runFor(SECOND);
        installSnapshot(A, B, C);
        script.requireStep("the download has returned the text", !findSecret(C).isEmpty());

        getNode(C).restartProcess(CrashKind.PROCESS);
        script.runAll().runFor(30 * SECOND);

        assertThat(findSecret(C)).isEmpty();
    }

    /** The leader is idle, so it has no fsync outstanding, and it reads no snapshot before it has offered one. */
    @Test
    void leaderWhoseDiskHangsInTheCompactionBeforeAnOfferIsReplaced() {
        fallBehindAfterCompaction(/* isLocal= */ true, /* restartsSource= */ false);
        script.runFor(5 * SECOND);
        List<Event> events = recordEvents(C);

        getNode(A).setDiskStalled(true);
        script.runAll().allowElections();
        script.runFor(5 * SECOND);

        assertThat(getNode(A).isLeader(Layer.RAFT)).isFalse();
        assertThat(events).contains(Event.SNAPSHOT_INSTALLED);
        assertThat(findSecret(C)).isEmpty();
    }

    private void downloadAfterCompaction(boolean isLocal, boolean restartsSource) {
        fallBehindAfterCompaction(isLocal, restartsSource);
        installSnapshot(A, B, C, D, E);
    }

    private void fallBehindAfterCompaction(boolean isLocal, boolean restartsSource) {
        useSettings(LONG_LEASE.withSnapshotLimits(new SnapshotLimits(8_000, 8_000, 1_000, 1 << 20, 0)));
        script.enterRaftPhase(A);
        rememberText(SECRET);
        commitWrites(A, 200);
        rememberText("replaced");
        if (isLocal) {
            script.replicateLogs();
        } else {
            List<MigrationOutcome> checks = new ArrayList<>();
            getNode(C).callReplica(replica -> replica.prepareCompaction(checks::add));
            script.runUntil("the check ends", () -> !checks.isEmpty());
        }
        compactFiles(C);
        script.requireStep("the text is erased", findSecret(C).isEmpty());
        script.runOnly(A, B, D, E);
        if (restartsSource) {
            restartAndElect(A, Layer.RAFT);
        }
        commitWrites(A, 200);
    }

    private void installSnapshot(int... runningNodeIds) {
        List<Event> events = recordEvents(C);
        script.runOnly(runningNodeIds)
                .runUntil("C installs a snapshot", () -> events.contains(Event.SNAPSHOT_INSTALLED));
    }

    @Test
    void backupThatResumesDuringTheSnapshotRetainsNoText() {
        useSettings(LONG_LEASE);
        script.enterRaftPhase(A);
        rememberText(SECRET);
        commitWrites(A, 400);
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(C).callReplica(replica -> replica.getStorageCommands().beginBackup(outcomes::add));
        script.runUntil("the backup begins", () -> !outcomes.isEmpty());
        long snapshotId = ((CompactionOutcome.Done) outcomes.removeFirst()).snapshotId();
        rememberText("replaced");
        script.runFor(15 * SECOND);
        List<Event> events = recordEvents(C);
        getNode(C).callReplica(replica -> replica.getStorageCommands().compactFiles(outcomes::add));
        script.runUntil("the snapshot starts", () -> events.contains(Event.SNAPSHOT_STARTED));

        getNode(C).callReplica(replica -> replica.getStorageCommands().readBackup(snapshotId, 0, _ -> {}));
        script.runUntil("the compaction ends", () -> !outcomes.isEmpty());

        assertThat(outcomes).singleElement().isInstanceOf(CompactionOutcome.Done.class);
        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void unappliedEntryOutlivesACompaction() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        appendInIsolation(A);
        Position expectedEnd = getState(A).getEnd();

        getNode(A).callReplica(replica -> replica.getStorageCommands().compactFiles(_ -> {}));
        script.runFor(SECOND);
        getNode(A).restartProcess(CrashKind.PROCESS);

        assertThat(getState(A).getEnd()).isEqualTo(expectedEnd);
    }

    @Test
    void nodeThatWasStoppedDuringItsTurnCompactsAtStartAndThenRewritesNothing() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        rememberText(SECRET);
        rememberText("replaced");
        script.replicateLogs();
        getNode(C).crashProcess(CrashKind.PROCESS);
        script.runFor(INTERVAL_MS * EventQueue.MILLISECOND);
        assertThat(findSecret(C)).isNotEmpty();

        getNode(C).startProcess();
        script.runFor(SECOND);

        assertThat(List.of(A, B, C, D, E)).allMatch(nodeId -> findSecret(nodeId).isEmpty());
        List<Path> expectedFiles = findText(C, "replaced");
        script.runFor(INTERVAL_MS * EventQueue.MILLISECOND);
        assertThat(findText(C, "replaced")).isNotEmpty().isEqualTo(expectedFiles);
    }

    @Test
    void nodeThatLostTheTimeOfItsLastCompactionCompactsAtStart() {
        useSettings(SETTINGS);
        script.enterRaftPhase(A);
        rememberText(SECRET);
        rememberText("replaced");
        script.replicateLogs();
        NodeDisk disk = getNode(C).getDisk();
        disk.restoreImage(disk.copyImage().withoutFile(Path.of("/data/compaction.manifest")));
        script.runFor(INTERVAL_MS * EventQueue.MILLISECOND);

        getNode(C).startProcess();
        script.runFor(SECOND);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void quarantineAfterAnOverrideOutlastsHalfAnIntervalButNotTwo() {
        quarantineSecretAndOverride();

        script.runFor(INTERVAL_MS / 2 * EventQueue.MILLISECOND);
        assertThat(findSecret(C)).anyMatch(file -> file.toString().contains("quarantine"));
        script.runFor(INTERVAL_MS * 3 / 2 * EventQueue.MILLISECOND + SECOND);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void quarantineAfterAnOverrideIsDeletedWithinOneIntervalOfTheRejoin() {
        quarantineSecret();
        restartWithEmptyDisk(D);
        getNode(D).callReplica(replica -> replica.declareCurrent());
        script.runOnly(A, B, D, E).runFor(SECOND);
        script.runAll().runUntil("C is current", () -> getNode(C).getLowestStatus() == DiskStatus.CURRENT);

        script.runFor(INTERVAL_MS / 2 * EventQueue.MILLISECOND);
        assertThat(findSecret(C)).anyMatch(file -> file.toString().contains("quarantine"));
        getNode(C).restartProcess(CrashKind.REBOOT);
        script.runFor(INTERVAL_MS / 2 * EventQueue.MILLISECOND);

        assertThat(findSecret(C)).noneMatch(file -> file.toString().contains("quarantine"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-2 * INTERVAL_MS, 2 * INTERVAL_MS})
    void wallClockErrorDoesNotChangeTheRetentionOfTheQuarantine(long offsetMs) {
        quarantineSecretAndOverride();
        script.runFor(2 * SECOND);

        getNode(C).getClock().setWallClockOffsetMs(offsetMs);
        getNode(C).restartProcess(CrashKind.PROCESS);
        script.runFor(2 * SECOND);
        getNode(C).getClock().setWallClockOffsetMs(0);
        script.runFor(INTERVAL_MS / 2 * EventQueue.MILLISECOND - 4 * SECOND);

        assertThat(findSecret(C)).anyMatch(file -> file.toString().contains("quarantine"));
        script.runFor(INTERVAL_MS / 2 * EventQueue.MILLISECOND);
        assertThat(findSecret(C)).noneMatch(file -> file.toString().contains("quarantine"));
    }

    @Test
    void frequentRebootsDoNotKeepTheQuarantine() {
        long intervalMs = 400_000;
        long rebootIntervalMs = 22_000;
        quarantineSecret(LONG_LEASE.withSnapshotLimits(new SnapshotLimits(8_000, 8_000, 1_000, 1 << 20, intervalMs)));
        getNode(C).callReplica(replica -> replica.declareCurrent());
        script.runAll().runFor(SECOND);

        for (long elapsedMs = 0; elapsedMs + rebootIntervalMs <= intervalMs; elapsedMs += rebootIntervalMs) {
            if (elapsedMs <= intervalMs / 2) {
                assertThat(findSecret(C)).anyMatch(file -> file.toString().contains("quarantine"));
            }
            NodeClock clock = getNode(C).getClock();
            getNode(C).crashProcess(CrashKind.REBOOT);
            clock.stepUptime(-clock.getUptimeMs());
            getNode(C).startProcess();
            script.runFor(rebootIntervalMs * EventQueue.MILLISECOND);
        }

        assertThat(findSecret(C)).noneMatch(file -> file.toString().contains("quarantine"));
    }

    @Test
    void compactionBeforeTheRejoinKeepsTheAgeOfTheQuarantine() {
        long intervalMs = 100_000;
        quarantineSecret(LONG_LEASE.withSnapshotLimits(new SnapshotLimits(8_000, 8_000, 1_000, 1 << 20, intervalMs)));
        getNode(C).callReplica(replica -> replica.declareCurrent());
        script.runAll().runFor(intervalMs / 2 * EventQueue.MILLISECOND);
        Interceptor rejoinRequests = holdMessages(MessageFilter.ofType(Message.ControlRequest.class));
        getNode(C).crashProcess(CrashKind.REBOOT);
        getNode(C).startProcess();
        script.runFor(SECOND);

        assertThat(compactFiles(C)).isInstanceOf(CompactionOutcome.Failed.class);
        script.runFor(SECOND);
        assertThat(findSecret(C)).anyMatch(file -> file.toString().contains("quarantine"));
        rejoinRequests.stopIntercepting();
        script.runFor(intervalMs / 2 * EventQueue.MILLISECOND);

        assertThat(findSecret(C)).noneMatch(file -> file.toString().contains("quarantine"));
    }

    @Test
    void requestDeletesTheQuarantineOfACurrentNode() {
        quarantineSecretAndOverride();

        compactFiles(C);

        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void requestFailsWhileANodeMustKeepItsQuarantine() {
        quarantineSecret();
        Interceptor rejoinRequests = holdMessages(MessageFilter.ofType(Message.ControlRequest.class));
        script.runAll().runFor(SECOND);

        CompactionOutcome outcome = compactFiles(C);

        assertThat(findSecret(C)).isNotEmpty().allMatch(file -> file.toString().contains("quarantine"));
        assertThat(outcome).isInstanceOf(CompactionOutcome.Failed.class);

        rejoinRequests.stopIntercepting();
        script.runFor(SECOND);
        assertThat(compactFiles(C)).isInstanceOf(CompactionOutcome.Done.class);
        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void fullDiskFailsTheRequestAndTheNodeRetriesByItself() {
        script.enterRaftPhase(A);
        rememberText(SECRET);
        rememberText("replaced");
        script.replicateLogs();
        getNode(C).getDisk().setFull(true);

        assertThat(compactFiles(C)).isInstanceOf(CompactionOutcome.Failed.class);

        getNode(C).getDisk().setFull(false);
        script.runFor(30 * SECOND);
        assertThat(findSecret(C)).isEmpty();
    }

    @Test
    void repeatedFailuresOfAnIdleNodeAddNoFile() {
        useSettings(LONG_LEASE);
        script.enterRaftPhase(A);
        appendInIsolation(A);
        assertThat(compactFiles(A)).isInstanceOf(CompactionOutcome.Failed.class);
        List<Path> expectedFiles = getNode(A).getDisk().copyImage().listFiles();

        assertThat(compactFiles(A)).isInstanceOf(CompactionOutcome.Failed.class);

        assertThat(getNode(A).getDisk().copyImage().listFiles()).isEqualTo(expectedFiles);
    }

    @Test
    void requestBehindAnAutomaticRetryFailsWithUndecidedEntries() {
        useSettings(LONG_LEASE);
        script.enterRaftPhase(A);
        appendInIsolation(A);
        compactFiles(A);
        script.runFor(35 * SECOND);

        assertThat(compactFiles(A)).isInstanceOf(CompactionOutcome.Failed.class);
    }

    @Test
    void rejoinKeepsTheQuarantineAfterAnOverrideOnAnotherNode() {
        quarantineSecret();
        restartWithEmptyDisk(D);
        getNode(D).callReplica(replica -> replica.declareCurrent());
        script.runAll().runUntil("C is current", () -> getNode(C).getLowestStatus() == DiskStatus.CURRENT);
        script.runFor(SECOND);

        assertThat(findSecret(C)).anyMatch(file -> file.toString().contains("quarantine"));
    }

    @Test
    void majorityCrashesAtEveryStepOfACompaction() {
        useSettings(SETTINGS);
        script.enterShadowPhase(A, E);
        List<SimulatedNode> followers = List.of(getNode(B), getNode(C), getNode(D));
        List<CompactionOutcome> outcomes = new ArrayList<>();
        for (int operationCount = 0; outcomes.size() < 20; operationCount++) {
            assertThat(operationCount).isLessThan(300);
            for (SimulatedNode node : followers) {
                node.crashAfterDiskOperations(operationCount, CrashKind.DEVICE_POWER_LOSS);
                node.callReplica(replica -> replica.getStorageCommands().compactFiles(outcomes::add));
            }
            script.submitWrite(A);
            script.replicateLogs();
            followers.forEach(node -> node.restartProcess(CrashKind.DEVICE_POWER_LOSS));
            script.replicateLogs();
            assertThat(followers)
                    .allMatch(node -> node.getEngine().getDigest()
                            == getNode(A).getEngine().getDigest());
        }
    }

    private void quarantineSecret() {
        quarantineSecret(SETTINGS);
    }

    private void quarantineSecret(ClusterSettings settings) {
        useSettings(settings);
        script.enterRaftPhase(A);
        rememberText(SECRET.repeat(10));
        rememberText("replaced");
        script.runOnly(C);
        for (int attempt = 0; findText(C, "damaged").isEmpty(); attempt++) {
            assertThat(attempt).isLessThan(100);
            getNode(C).getDisk().flipRandomBit();
            getNode(C).restartProcess(CrashKind.PROCESS);
        }
    }

    private void quarantineSecretAndOverride() {
        quarantineSecret();
        getNode(C).callReplica(replica -> replica.declareCurrent());
        script.runAll().runFor(SECOND);
        assertThat(findSecret(C)).anyMatch(file -> file.toString().contains("quarantine"));
    }

    private WriteAttempt submitText(String text) {
        String requestId = script.getCluster().generateRequestId();
        return script.getCluster()
                .submitWrite(
                        A,
                        Requests.createWrite(
                                "private", requestId, Requests.createRemember("m", text, Operation.NO_TTL)),
                        false);
    }

    private void rememberText(String text) {
        assertThat(script.waitForAnswer(submitText(text)).isAcknowledged()).isTrue();
    }

    private CompactionOutcome compactFiles(int nodeId) {
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(nodeId).callReplica(replica -> replica.getStorageCommands().compactFiles(outcomes::add));
        script.runUntil("the compaction ends", () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private List<Event> recordEvents(int nodeId) {
        List<Event> events = new ArrayList<>();
        script.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void onReplicaEvent(SimulatedNode node, Event event, String detail) {
                if (node.getId() == nodeId) {
                    events.add(event);
                }
            }
        });
        return events;
    }

    private List<Path> findSecret(int nodeId) {
        return findText(nodeId, SECRET);
    }

    private List<Path> findText(int nodeId, String text) {
        return getNode(nodeId).getDisk().copyImage().findFilesContaining(text);
    }
}
