package io.relaymem.simulator.random;

import static io.relaymem.consensus.view.NodeVersions.FIRST_VERSION;
import static io.relaymem.consensus.view.NodeVersions.NEWEST_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeFaultsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierBuildIsUpgradedOnlyIfAResumedNodeMarksItsDisk(boolean hasQueuedFinalization) {
        try (Script script = new Script(ClusterSettings.DEFAULT.withInitialVersion(FIRST_VERSION), 1)) {
            UpgradeFaults faults = new UpgradeFaults(script);
            script.enterLegacyPhase(1);
            script.getNode(2).freezeProcess();
            if (hasQueuedFinalization) {
                faults.requestFinalization(script.getNode(2));
            }
            faults.changeBuild(script.getNode(3));

            faults.upgradeSeparatedNodes();
            new LivenessCheck(script).endFaults().requireProgress();

            assertThat(script.getNode(3).getMaxClusterVersion())
                    .isEqualTo(hasQueuedFinalization ? NEWEST_VERSION : FIRST_VERSION);
        }
    }
}
