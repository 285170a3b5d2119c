package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.CrashKind;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known issues: after all machines reboot, two different pasts give the same clock readings. */
class ClockAmbiguityTest extends ClockScenario {
    @Test
    @ExpectedToFail(value = "Clocks that are ahead read like downtime", withExceptions = AssertionError.class)
    void clocksThatAreAheadAfterAFullRebootEndNoTtl() {
        script.enterRaftPhase(A);
        rememberMemory("long", LONG_TTL_MS);

        restartAfterDowntime(CrashKind.REBOOT, DAY_MS, ALL_NODES);

        assertThat(findExpiryMs("long")).isPresent();
    }

    @Test
    @ExpectedToFail(value = "That downtime reads like a reverted step", withExceptions = AssertionError.class)
    void downtimeThatEqualsARecentBackwardStepCounts() {
        stepClocks(1_000_000, ALL_NODES);
        script.enterRaftPhase(A);
        stepClocks(0, ALL_NODES);
        rememberMemory("short", 50_000);
        crashNodes(CrashKind.PROCESS, ALL_NODES);
        script.runFor(940 * SECOND);

        restartAfterDowntime(CrashKind.REBOOT, 0, ALL_NODES);

        assertThat(findExpiryMs("short")).isEmpty();
    }
}
