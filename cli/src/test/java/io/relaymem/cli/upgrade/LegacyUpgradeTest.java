package io.relaymem.cli.upgrade;

import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.verification.check.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The upgrade of a loaded cluster of the previous release in the phase {@code legacy}. */
class LegacyUpgradeTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void upgradeFailsNoRequest() {
        try (UpgradeScenario scenario = new UpgradeScenario(fixture.getDirectory())) {
            scenario.startCluster("legacy", 5);
            int nodeId = scenario.findFollower(1);
            scenario.upgradeNode(nodeId);
            scenario.transferLeadership(nodeId);
            scenario.completeUpgrade(Promise.P6_MINORITY, Promise.P7_FENCE);
        }
    }
}
