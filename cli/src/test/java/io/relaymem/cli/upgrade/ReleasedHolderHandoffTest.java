package io.relaymem.cli.upgrade;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.verification.check.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A lease holder of the previous release runs the whole migration among followers of this build. */
class ReleasedHolderHandoffTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void upgradeFailsNoRequest() {
        try (UpgradeScenario scenario = new UpgradeScenario(fixture.getDirectory())) {
            scenario.startCluster("legacy", 3);
            int holderId = scenario.findLeader();
            scenario.upgradeNode(holderId % 3 + 1);
            scenario.upgradeNode((holderId + 1) % 3 + 1);
            scenario.transferLeadership(holderId);
            scenario.runMigrationStep(MigrationStep.START);
            scenario.runMigrationStep(MigrationStep.HANDOFF);
            scenario.runMigrationStep(MigrationStep.FINALIZE);
            scenario.completeUpgrade(Promise.P6_MINORITY);
        }
    }
}
