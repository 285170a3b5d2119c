package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener.Event;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** E downloads a snapshot from A. A stall neither restarts the download nor stops A's snapshots. */
class StalledDownloadTest extends Scenario {
    private static final int URGENT_SNAPSHOT_BYTES = 4_000;

    /** Enough for more than {@link #URGENT_SNAPSHOT_BYTES}. */
    private static final int WRITE_COUNT = 60;

    private final List<Event> eventsOfE = new ArrayList<>();
    private Interceptor chunks;

    @BeforeEach
    void startDownloadWhoseChunksAreHeld() {
        useSettings(LONG_LEASE.withLogLimits(new LogLimits(
                4096,
                100,
                1 << 16,
                1 << 20,
                64,
                new SnapshotLimits(URGENT_SNAPSHOT_BYTES, URGENT_SNAPSHOT_BYTES, 0, 1 << 20, 0))));
        script.enterRaftPhase(A);
        script.runOnly(A, B, C, D);
        commitWrites(A, 2 * WRITE_COUNT);
        script.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void onReplicaEvent(SimulatedNode node, Event event, String detail) {
                if (node.getId() == E) {
                    eventsOfE.add(event);
                }
            }
        });
        chunks = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        script.runAll().runUntil("A sends a chunk", chunks::hasPackets);
    }

    @Test
    void sourceCompactsDuringADownloadWithoutProgress() {
        List<Path> earlierParts = listPartsOfA();
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(A).callReplica(replica -> replica.getStorageCommands().compactFiles(outcomes::add));
        script.runFor(3 * SECOND);

        assertThat(outcomes).singleElement().isInstanceOf(CompactionOutcome.Done.class);
        assertThat(listPartsOfA()).doesNotContain(earlierParts.getLast());
    }

    @Test
    void downloadOutlastsAPauseOfTheReceiverAndALaterSnapshot() {
        Path earlierPart = listPartsOfA().getLast();
        getNode(E).pauseProcess();
        script.getNetwork().isolateNodes(E);
        beginBackup();
        script.runFor(3 * SECOND);
        script.runAll();

        assertDownloadCompletesWithoutRestart();
        script.runFor(30 * SECOND);
        assertThat(listPartsOfA()).doesNotContain(earlierPart);
    }

    @Test
    void longDownloadOutlastsAPauseOfTheSource() {
        script.runFor(5 * SECOND);
        script.getNetwork().deliverPacket(chunks.getPackets().getFirst());
        getNode(A).pauseProcess();
        script.runFor(3 * SECOND);
        getNode(A).resumeProcess();

        assertDownloadCompletesWithoutRestart();
    }

    @Test
    void backupOutlastsAnUrgentSnapshot() {
        long snapshotId = beginBackup().snapshotId();
        commitWrites(A, WRITE_COUNT);
        List<byte[]> replies = new ArrayList<>();
        getNode(A).callReplica(replica -> replica.getStorageCommands().readBackup(snapshotId, 0, replies::add));
        script.runFor(100 * MILLISECOND);

        assertThat(replies).singleElement().isNotNull();
    }

    @Test
    void downloadOutlastsAnUrgentSnapshot() {
        commitWrites(A, WRITE_COUNT);

        assertDownloadCompletesWithoutRestart();
    }

    @Test
    void downloadOutlastsTheLogLimit() {
        // A simulated disk has no free space by default.
        getNode(A).getDisk().setFreeBytes(1L << 30);
        exceedLogLimit();

        assertDownloadCompletesWithoutRestart();
    }

    @Test
    void sourceRetainsItsLogDuringALongLoad() {
        chunks.stopIntercepting();
        script.runUntil(
                "E frees its state",
                () -> getNode(E).getEngine().getStatistics().offHeapBytes() == 0);
        getNode(E).setSnapshotsStalled(true);
        commitWrites(A, 2 * WRITE_COUNT);
        script.runFor(40 * SECOND);
        getNode(E).setSnapshotsStalled(false);

        assertDownloadCompletesWithoutRestart();
    }

    @Test
    void nodeThatCannotLoadADownloadStopsAndRestartsWithItsOwnState() {
        Position expectedEnd = getState(E).getEnd();
        getNode(E).setSnapshotsUnloadable(true);
        chunks.stopIntercepting();
        script.runFor(SECOND);
        assertThat(getNode(E).isRunning()).isFalse();

        getNode(E).startProcess();

        assertThat(getState(E).getEnd()).isEqualTo(expectedEnd);
        assertThat(getNode(E).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
        getNode(E).setSnapshotsUnloadable(false);
    }

    @Test
    void downloadWhoseLogIsDroppedIsNotInstalled() {
        exceedLogLimit();
        chunks.stopIntercepting();
        script.runFor(2 * SECOND);

        assertThat(eventsOfE).containsOnlyOnce(Event.SNAPSHOT_INSTALLED);
    }

    private void exceedLogLimit() {
        for (int count = 0; count < 400; count++) {
            Operation remember = Requests.createRemember("m", "x".repeat(3_000), Operation.NO_TTL);
            WriteRequest request =
                    Requests.createWrite("large", script.getCluster().generateRequestId(), remember);
            script.waitForAnswer(script.getCluster().submitWrite(A, request, false));
        }
    }

    private CompactionOutcome.Done beginBackup() {
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(A).callReplica(replica -> replica.getStorageCommands().beginBackup(outcomes::add));
        script.runFor(3 * SECOND);
        assertThat(outcomes).hasSize(1);
        return (CompactionOutcome.Done) outcomes.getFirst();
    }

    private void assertDownloadCompletesWithoutRestart() {
        chunks.stopIntercepting();
        script.runFor(SECOND);
        assertThat(eventsOfE).containsOnlyOnce(Event.DOWNLOAD_STARTED, Event.SNAPSHOT_INSTALLED);
    }

    private List<Path> listPartsOfA() {
        return getNode(A).getDisk().copyImage().listFiles().stream()
                .filter(file -> file.toString().contains("snapshot-"))
                .toList();
    }
}
