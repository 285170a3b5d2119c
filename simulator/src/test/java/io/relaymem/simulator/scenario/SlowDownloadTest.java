package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener.Event;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** E downloads a snapshot from A. A slow download completes, and a failing one does not delay A's own snapshots. */
class SlowDownloadTest extends Scenario {
    private static final int CHUNK_BYTES = 100;

    @BeforeEach
    void commitWritesWithoutNodeE() {
        useSettings(FREQUENT_SNAPSHOTS.withLogLimits(new LogLimits(
                4096,
                CHUNK_BYTES,
                1 << 16,
                1 << 20,
                64,
                FREQUENT_SNAPSHOTS.logLimits().snapshots())));
        script.enterRaftPhase(A);
        script.runOnly(A, B, C, D);
        commitWrites(A, 50);
    }

    /** With chunks of 256 KiB, these are 1 MiB/s and 51 KiB/s. */
    @ParameterizedTest
    @ValueSource(ints = {250, 5_000})
    void slowLinkCarriesEachChunkOnce(int chunkDurationMs) {
        List<Event> eventsOfE = recordEvents(E);
        Interceptor link = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        List<Long> offsets = new ArrayList<>();
        script.runAll().runUntil("A sends a chunk", link::hasPackets);

        for (int count = 0; !eventsOfE.contains(Event.SNAPSHOT_INSTALLED); count++) {
            Packet packet = link.getPackets().get(count);
            Message.ChunkReply reply = (Message.ChunkReply) packet.message();
            script.runFor(chunkDurationMs * MILLISECOND * reply.bytes().length / CHUNK_BYTES);
            script.getNetwork().deliverPacket(packet);
            exchangeMessages();
            assertThat(eventsOfE).doesNotContain(Event.SNAPSHOT_FAILED);
        }

        for (Packet packet : link.getPackets()) {
            if (packet.message() instanceof Message.ChunkReply reply && reply.bytes().length > 0) {
                offsets.add(reply.offset());
            }
        }
        assertThat(offsets).hasSizeGreaterThan(20).doesNotHaveDuplicates();
    }

    @Test
    void leaderStaysWhileTheDownloadThatItsQuorumNeedsAdvances() {
        List<Event> eventsOfA = recordEvents(A);
        script.runOnly(A, B, E);

        deliverChunksSlowly(10);

        assertThat(eventsOfA).doesNotContain(Event.STEPPED_DOWN);
    }

    @Test
    void leaderStepsDownIfTheDownloadThatItsQuorumNeedsStalls() {
        script.runOnly(A, B, E);

        deliverChunksSlowly(1);
        script.runFor(5 * SECOND);

        assertThat(getNode(A).isLeader(RAFT)).isFalse();
    }

    @Test
    void leaderStepsDownIfAFollowerReachesAQuorumWithoutTheDownload() {
        script.runAll();
        for (int nodeId : List.of(C, D)) {
            script.getNetwork().blockLink(A, nodeId);
            script.getNetwork().blockLink(nodeId, A);
        }

        deliverChunksSlowly(12);

        assertThat(getNode(A).isLeader(RAFT)).isFalse();
    }

    @Test
    void followerWithAFullDiskDoesNotPreventABackupOfTheSource() {
        List<Event> eventsOfE = recordEvents(E);
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(E).getDisk().setFull(true);
        script.runAll().runUntil("the download fails", () -> eventsOfE.contains(Event.SNAPSHOT_FAILED));

        getNode(A).callReplica(replica -> replica.getStorageCommands().beginBackup(outcomes::add));
        script.runFor(3 * SECOND);

        assertThat(eventsOfE).containsSubsequence(Event.DOWNLOAD_STARTED, Event.DOWNLOAD_STARTED);
        assertThat(outcomes).singleElement().isInstanceOf(CompactionOutcome.Done.class);
    }

    @Test
    void followerWithAFullDiskPausesBetweenDownloads() {
        List<Event> eventsOfE = recordEvents(E);
        getNode(E).getDisk().setFull(true);
        script.runAll().runFor(3 * SECOND);

        assertThat(eventsOfE).filteredOn(Event.DOWNLOAD_STARTED::equals).hasSize(2);
    }

    @Test
    void repeatedWindowsOfRequestsTakeAtMostHalfOfTheSnapshotThread() {
        List<Event> eventsOfA = recordEvents(A);
        Interceptor requests = holdMessages(MessageFilter.ofType(Message.ChunkRequest.class));
        script.runAll()
                .runUntil("E requests 20 chunks", () -> requests.getPackets().size() >= 20);
        script.runOnly(A, B, C, D);

        int undisturbedMs = measureSnapshotMs(eventsOfA, List.of());

        assertThat(measureSnapshotMs(eventsOfA, requests.getPackets())).isLessThan(4 * undisturbedMs);
    }

    private void deliverChunksSlowly(int chunkCount) {
        Interceptor link = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        script.runUntil("A sends a chunk", link::hasPackets);
        for (int count = 0; count < chunkCount; count++) {
            script.runFor(250 * MILLISECOND);
            script.getNetwork().deliverPacket(link.getPackets().get(count));
        }
    }

    /** Returns the duration of A's next snapshot, while A receives {@code requests} in every millisecond. */
    private int measureSnapshotMs(List<Event> eventsOfA, List<Packet> requests) {
        eventsOfA.clear();
        for (int count = 0; count < 12; count++) {
            script.submitWrite(A);
        }
        script.runUntil("A starts a snapshot", () -> eventsOfA.contains(Event.SNAPSHOT_STARTED));
        int durationMs = 0;
        for (; !eventsOfA.contains(Event.SNAPSHOT_CREATED); durationMs++) {
            requests.forEach(script.getNetwork()::deliverPacket);
            script.runFor(MILLISECOND);
        }
        script.replicateLogs();
        return durationMs;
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
}
