package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.engine.WriteStatus.MEMORY_FULL;
import static io.relaymem.engine.WriteStatus.OK;
import static io.relaymem.engine.WriteStatus.REQUEST_ID_EXPIRED;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.script.Script;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Request ids whose results are evicted, in both forms and from clients with wrong clocks. */
class LateRetryTest extends Scenario {
    private static final int MAX_MEMORY_BYTES = 800;
    private static final long HOUR_MS = 3_600_000;
    private static final Operation REMEMBER = Requests.createRemember("m", "tea", Operation.NO_TTL);
    private static final Operation FORGET = new Operation.Forget(Requests.toBytes("m"), Operation.ANY_VERSION);

    @BeforeEach
    void startWithShortRetention() {
        startCluster(2);
    }

    private void startCluster(int clusterVersion) {
        useSettings(FREQUENT_SNAPSHOTS
                .withInitialVersion(clusterVersion)
                .withEngine(EngineOptions.of(ClusterSettings.DIMENSION, MAX_MEMORY_BYTES)
                        .withRequestIdRetentionMs(1_000)
                        .withMaxRequestIdCount(1_000)));
        script.enterShadowPhase(A, A);
    }

    @Test
    void retryOfEitherFormIsRefusedAfterAHandoffASnapshotAndARestart() {
        assertRetriesAreRefused();
    }

    private void assertRetriesAreRefused() {
        String uuid = createUuid7(0);
        assertThat(applyWrite("r1", REMEMBER)).isEqualTo(OK);
        assertThat(applyWrite(uuid, REMEMBER)).isEqualTo(OK);
        script.completeMigrationStep(A, MigrationStep.HANDOFF);
        evictResults();
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.PROCESS));
        script.electLeader(A, RAFT);

        assertThat(applyWrite("r1", REMEMBER)).isEqualTo(REQUEST_ID_EXPIRED);
        assertThat(applyWrite(uuid, REMEMBER)).isEqualTo(REQUEST_ID_EXPIRED);
    }

    @Test
    @ExpectedToFail(value = "Only max-fingerprints limits them", withExceptions = AssertionError.class)
    void idThatNeedsAFingerprintIsRefusedWithoutFreeDiskSpace() {
        script.getCluster().getNodes().forEach(node -> node.getDisk().setFreeBytes(0));
        script.runFor(SECOND);

        assertThat(applyWrite("r1", FORGET)).isEqualTo(MEMORY_FULL);
    }

    @Test
    void clientThatIsBehindIsRefusedOnlyWithinAnEvictedInterval() {
        for (int hourCount = 0; hourCount < 12; hourCount++) {
            assertThat(applyWrite(createUuid7(-HOUR_MS * hourCount * (hourCount + 1)), FORGET))
                    .isEqualTo(OK);
        }
        evictResults();

        // The latest gap is the shortest, but it is the one that can hold the true time.
        assertThat(applyWrite(createUuid7(-HOUR_MS), FORGET)).isEqualTo(OK);
    }

    @Test
    void evictedIdOfAClientThatIsAheadBlocksOnlyItself() {
        String earlyId = createUuid7(5_000);
        String timelyId = createUuid7(5_000);
        assertThat(applyWrite(earlyId, REMEMBER)).isEqualTo(OK);
        evictResults();
        script.runFor(2 * SECOND);

        assertThat(applyWrite(timelyId, FORGET)).isEqualTo(OK);
        assertThat(applyWrite(earlyId, REMEMBER)).isEqualTo(REQUEST_ID_EXPIRED);
        evictResults();
        assertThat(applyWrite(earlyId, REMEMBER)).isEqualTo(REQUEST_ID_EXPIRED);
    }

    @Test
    void retryIsRefusedAtClusterVersion1() {
        startCluster(1);
        assertRetriesAreRefused();
    }

    @Test
    void nodeThatDownloadsItsFingerprintsRefusesARetry() {
        script.completeMigrationStep(A, MigrationStep.HANDOFF);
        getNode(E).crashProcess(CrashKind.PROCESS);
        for (int number = 0; number < 2 * MAX_MEMORY_BYTES / Long.BYTES; number++) {
            assertThat(applyWrite("r" + number, REMEMBER)).isEqualTo(OK);
        }
        evictResults();
        evictResults();
        getNode(E).restartProcess(CrashKind.PROCESS);
        script.replicateLogs();

        assertThat(applyWrite("r0", REMEMBER)).isEqualTo(REQUEST_ID_EXPIRED);
        script.replicateLogs();
    }

    @Test
    void fingerprintsFillTheMemoryButLeaveRoomForAForgetWithAUuid7() {
        startCluster(1);
        for (int number = 0; number < MAX_MEMORY_BYTES / Long.BYTES; number++) {
            assertThat(applyWrite("r" + number, FORGET)).isEqualTo(OK);
        }

        assertThat(applyWrite("last", new Operation.ForgetAll())).isEqualTo(MEMORY_FULL);
        assertThat(applyWrite("remember", REMEMBER)).isEqualTo(MEMORY_FULL);
        assertThat(applyWrite(createUuid7(0), REMEMBER)).isEqualTo(OK);
        assertThat(applyWrite(createUuid7(0), FORGET)).isEqualTo(OK);
    }

    @Test
    void idsEvictedDuringAClockStepDoNotBlockTheirTime() {
        script.getCluster().getNodes().forEach(node -> node.getClock().setWallClockOffsetMs(20_000));
        script.runFor(SECOND);
        String timelyId = createUuid7(20_000);
        assertThat(applyWrite(createUuid7(20_000), FORGET)).isEqualTo(OK);
        evictResults();
        script.getCluster().getNodes().forEach(node -> node.getClock().setWallClockOffsetMs(0));
        script.runFor(16 * SECOND);

        assertThat(applyWrite(timelyId, FORGET)).isEqualTo(OK);
    }

    private void evictResults() {
        script.runFor(3 * SECOND);
        for (int count = 0; count < 30; count++) {
            assertThat(applyWrite(createUuid7(0), FORGET)).isEqualTo(OK);
            exchangeMessages();
        }
        script.replicateLogs();
    }

    private String createUuid7(long clockOffsetMs) {
        long timeMs = NodeClock.getTrueWallClockMs(script.getCluster().getEvents()) + clockOffsetMs;
        return RequestIds.generateId(timeMs, script.getCluster().getRandom());
    }

    private WriteStatus applyWrite(String requestId, Operation operation) {
        WriteRequest request = Requests.createWrite(Script.NAMESPACE, requestId, operation);
        WriteOutcome outcome = script.waitForAnswer(script.getCluster().submitWrite(A, request, false))
                .getOutcome();
        script.requireStep("the write is applied; its outcome is " + outcome, outcome instanceof WriteOutcome.Applied);
        return WriteStatus.fromCode(((WriteOutcome.Applied) outcome).status());
    }
}
