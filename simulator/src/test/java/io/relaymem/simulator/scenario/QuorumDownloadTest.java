package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** C, D and E need a snapshot from the new leader B. D and E are stale, so only C's download can complete a quorum. */
class QuorumDownloadTest extends Scenario {
    private Interceptor chunks;

    @BeforeEach
    void electLeaderWhoseChunksAreHeld() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        script.runOnly(A, B, D, E);
        commitWrites(A, 50);
        getNode(A).restartProcess(CrashKind.PROCESS);
        restartWithEmptyDisk(D);
        restartWithEmptyDisk(E);
        chunks = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        script.runAll().electLeader(B, RAFT);
        script.runFor(SECOND / 2);
    }

    @Test
    void onlyTheCurrentNodeDownloadsBeforeTheFirstCommit() {
        assertThat(chunks.getPackets()).extracting(Packet::receiver).containsOnly(C);
    }

    @Test
    void staleNodesRejoinAfterTheFirstCommit() {
        chunks.releasePackets();

        waitUntilCurrent(D, RAFT);
        waitUntilCurrent(E, RAFT);
        assertThat(getNode(B).isLeader(RAFT)).isTrue();
    }
}
