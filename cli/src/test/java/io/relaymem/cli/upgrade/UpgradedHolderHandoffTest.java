package io.relaymem.cli.upgrade;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.verification.check.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An upgrade that begins in {@code shadow}. A lease holder of this build hands off among a majority of the previous release. */
class UpgradedHolderHandoffTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void upgradeFailsNoRequest() {
        try (UpgradeScenario scenario = new UpgradeScenario(fixture.getDirectory())) {
            scenario.startCluster("shadow", 5);
            int nodeId = scenario.findFollower(1);
            scenario.upgradeNode(scenario.findFollower(2));
            scenario.upgradeNode(nodeId);
            scenario.transferLeadership(nodeId);
            scenario.runMigrationStep(MigrationStep.HANDOFF);
            scenario.completeUpgrade(Promise.P6_MINORITY);
        }
    }
}
