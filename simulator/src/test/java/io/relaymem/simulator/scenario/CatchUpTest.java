package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener.Event;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node E misses more entries than the other nodes can keep in memory, and gets them from the leader's WAL. */
class CatchUpTest extends Scenario {
    private static final int MAX_LOG_BYTES = 4_000;

    /** Enough for about ten times {@link #MAX_LOG_BYTES}. */
    private static final int WRITE_COUNT = 400;

    private final List<Event> eventsOfE = new ArrayList<>();
    private final List<Integer> snapshotNodeIds = new ArrayList<>();

    @BeforeEach
    void startClusterWithFreeDiskSpace() {
        useSettings(LONG_LEASE.withLogLimits(new LogLimits(
                512, 400, 2_000, 1 << 20, 64, new SnapshotLimits(1_000, 1_000, 1_000, MAX_LOG_BYTES, 0))));
        script.getCluster().getNodes().forEach(node -> node.getDisk().setFreeBytes(1L << 30));
        script.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void onReplicaEvent(SimulatedNode node, Event event, String detail) {
                if (node.getId() == E) {
                    eventsOfE.add(event);
                }
                if (event == Event.SNAPSHOT_CREATED) {
                    snapshotNodeIds.add(node.getId());
                }
            }
        });
        script.enterRaftPhase(A);
        commitWrites(A, 50);
    }

    @Test
    void downloadThatIsSlowerThanTheLogIsNotRepeated() {
        restartWithEmptyDisk(E);
        Interceptor link = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        script.runUntil("A sends a chunk", link::hasPackets);
        long firstIndex = getState(A).getEnd().index();
        for (int count = 0; count < 40 * WRITE_COUNT && !hasCaughtUp(A); count++) {
            commitWrite();
            if (count % 10 == 0 && count / 10 < link.getPackets().size()) {
                script.getNetwork().deliverPacket(link.getPackets().get(count / 10));
            }
        }
        assertThat(getState(A).getEnd().index() - firstIndex).isGreaterThan(WRITE_COUNT / 4);
        assertThat(eventsOfE).containsOnlyOnce(Event.DOWNLOAD_STARTED);
        assertThat(hasCaughtUp(A)).isTrue();
    }

    @Test
    void newLeaderContinuesADownloadOfAnEarlierSnapshot() {
        commitWrites(A, WRITE_COUNT);
        waitForSnapshot(A);
        getNode(A).setSnapshotsStalled(true);
        waitForSnapshot(B);
        restartWithEmptyDisk(E);
        Interceptor link = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        script.runUntil("E starts a download", () -> eventsOfE.contains(Event.DOWNLOAD_STARTED));
        getNode(A).setSnapshotsStalled(false);
        commitWrites(A, WRITE_COUNT / 4);
        script.electLeader(B, RAFT);
        link.stopIntercepting();
        script.runUntil("E has caught up", () -> hasCaughtUp(B));
        assertThat(eventsOfE).containsOnlyOnce(Event.DOWNLOAD_STARTED);
    }

    @Test
    void restartedNodeNeedsNoDownloadAlsoFromANewLeader() {
        getNode(E).crashProcess(CrashKind.PROCESS);
        commitWrites(A, WRITE_COUNT);
        script.electLeader(B, RAFT);
        getNode(E).startProcess();
        script.runUntil("E has caught up", () -> hasCaughtUp(B));
        assertThat(eventsOfE).doesNotContain(Event.DOWNLOAD_STARTED);
    }

    @Test
    void earlierPositionInAReportDoesNotEndTheRetention() {
        getNode(E).crashProcess(CrashKind.PROCESS);
        DiskImage image = getNode(E).getDisk().copyImage();
        commitWrites(A, WRITE_COUNT);
        Interceptor appends = holdMessages(selectAppends(RAFT).to(E));
        restartWithEmptyDisk(E);
        commitWrites(A, 50);
        getNode(E).getDisk().restoreImage(image);
        getNode(E).startProcess();
        appends.stopIntercepting();
        script.runUntil("E has caught up", () -> hasCaughtUp(A));
        assertThat(eventsOfE).doesNotContain(Event.DOWNLOAD_STARTED);
    }

    @Test
    void absentNodeKeepsNoMoreLogThanASnapshot() {
        getNode(E).crashProcess(CrashKind.PROCESS);
        Position needed = getState(A).getEnd();
        for (int count = 0; count < WRITE_COUNT; count++) {
            script.waitForAnswer(script.getCluster()
                    .submitWrite(
                            A,
                            Requests.createWrite(
                                    Script.NAMESPACE,
                                    script.getCluster().generateRequestId(),
                                    Requests.createRemember("same", "x".repeat(500), Operation.NO_TTL)),
                            false));
            script.runFor(40 * MILLISECOND);
        }
        assertThat(getState(A).canSupplyEntriesAfter(needed)).isTrue();
        script.runFor(30 * SECOND);
        assertThat(getState(A).canSupplyEntriesAfter(needed)).isFalse();
    }

    @Test
    void compactionEndsTheRetention() {
        getNode(E).crashProcess(CrashKind.PROCESS);
        commitWrites(A, WRITE_COUNT);
        CompactionOutcome outcome = compactFiles(A);
        getNode(E).startProcess();
        script.runUntil("E has caught up", () -> hasCaughtUp(A));
        assertThat(outcome).isInstanceOf(CompactionOutcome.Done.class);
        assertThat(eventsOfE).containsOnlyOnce(Event.DOWNLOAD_STARTED);
    }

    @Test
    @ExpectedToFail(value = "A compaction deletes the WAL that E needs", withExceptions = AssertionError.class)
    void compactionDuringACatchUpCausesNoSecondDownload() {
        restartWithEmptyDisk(E);
        script.runUntil("E installs a snapshot", () -> eventsOfE.contains(Event.SNAPSHOT_INSTALLED));
        Interceptor appends = holdMessages(selectAppends(RAFT).to(E));
        commitWrites(A, WRITE_COUNT);
        script.requireStep(
                "A retains the entries",
                getState(A).canSupplyEntriesAfter(getState(E).getEnd()));

        compactFiles(A);
        appends.stopIntercepting();
        script.runUntil("E has caught up", () -> hasCaughtUp(A));

        assertThat(eventsOfE).containsOnlyOnce(Event.DOWNLOAD_STARTED);
    }

    @Test
    void deposedLeaderDoesNotSendWhatItWasReading() {
        getNode(E).crashProcess(CrashKind.PROCESS);
        commitWrites(A, WRITE_COUNT);
        getNode(A).setDiskStalled(true);
        getNode(E).startProcess();
        script.replicateLogs();
        script.runOnly(A, B, C, D).electLeader(B, RAFT);
        exchangeMessages();
        Interceptor appends = holdMessages(selectAppends(RAFT).from(A));
        getNode(A).setDiskStalled(false);
        exchangeMessages();
        assertThat(appends.getPackets()).isEmpty();
    }

    /** Commits writes until {@code nodeId} has created another snapshot. */
    private void waitForSnapshot(int nodeId) {
        snapshotNodeIds.clear();
        while (!snapshotNodeIds.contains(nodeId)) {
            commitWrite();
        }
    }

    private CompactionOutcome compactFiles(int nodeId) {
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(nodeId).callReplica(replica -> replica.getStorageCommands().compactFiles(outcomes::add));
        script.runUntil("the compaction ends", () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private void commitWrite() {
        script.commitWrite(A);
        exchangeMessages();
    }

    private boolean hasCaughtUp(int leaderId) {
        return getState(E).getApplied().getPosition().equals(getState(leaderId).getEnd());
    }
}
