package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.FsyncBreakpoint;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A leader whose fsync never returns still has a working network, so it must give up leadership by itself. */
class HungDiskTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "RAFT"})
    void leaderWithHungDiskIsReplaced(Phase phase) {
        LocalCluster cluster =
                fixture.startUnderLoad(ClusterOptions.builder().phase(phase).jvmOptions(FsyncBreakpoint.JVM_OPTIONS));
        int leaderId = fixture.waitForLeader();

        try (FsyncBreakpoint _ = new FsyncBreakpoint(cluster, leaderId)) {
            Polling.waitUntil(
                    "a leader other than node " + leaderId,
                    ClusterFixture.TIMEOUT,
                    () -> cluster.waitForLeader(ClusterFixture.TIMEOUT) != leaderId);
            fixture.waitForWrites();
            assertThat(cluster.getAdmin(leaderId).getStatus().acceptsWrites()).isFalse();
            assertThat(cluster.getAdmin(leaderId).getStatus().isUnavailable()).isTrue();
        }
        fixture.checkHistory(Promise.P6_MINORITY, Promise.P7_FENCE);
    }
}
