package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every producer of entries waits for its node's disk. */
class SlowWalTest extends Scenario {
    private static final int LIMIT_BYTES = 1_000;
    private static final int WRITE_COUNT = 50;

    @BeforeEach
    void startWithSmallLimits() {
        ClusterSettings settings = ClusterSettings.DEFAULT;
        useSettings(settings.withLogLimits(new LogLimits(
                4096, 100, LIMIT_BYTES, LIMIT_BYTES, 64, settings.logLimits().snapshots())));
        script.enterLegacyPhase(A);
    }

    @Test
    void leaderRefusesWritesUntilItsDiskCatchesUp() {
        getNode(A).setDiskStalled(true);
        for (int count = 0; count < WRITE_COUNT; count++) {
            script.waitForAnswer(script.submitWrite(A));
        }

        assertUnwrittenBytesAreBounded(A);
        getNode(A).setDiskStalled(false);
        exchangeMessages();
        script.commitWrite(A);
    }

    @Test
    void fetchWaitsForTheCandidatesDisk() {
        script.runOnly(A, B, C);
        commitWrites(A, WRITE_COUNT);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.FetchReply.class));
        script.runOnly(C, D, E);
        campaignUntilFetch(E, replies);
        getNode(E).setDiskStalled(true);
        replies.releasePackets();
        script.runFor(80 * MILLISECOND);

        assertUnwrittenBytesAreBounded(E);
        getNode(E).setDiskStalled(false);
        script.runUntil("the fetch completes", () -> getNode(E).isLeader(LEGACY));
    }

    @Test
    void appendsWaitForTheFollowersDisk() {
        getNode(E).setDiskStalled(true);
        commitWrites(A, WRITE_COUNT);

        assertUnwrittenBytesAreBounded(E);
    }

    private void assertUnwrittenBytesAreBounded(int nodeId) {
        assertThat(getState(nodeId).getContext().ports().wal().getUnwrittenBytes())
                .isBetween((long) LIMIT_BYTES, 2L * LIMIT_BYTES);
    }
}
