package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.invariant.InvariantViolation;
import io.relaymem.simulator.random.RandomActivity;
import io.relaymem.simulator.script.Script;
import io.relaymem.simulator.script.StepFailedException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Runs each scenario with random steps inserted and a random continuation. This searches the neighbourhood of the known
 * counterexamples, whose schedules are too long for plain random runs. Only invariants and liveness are checked.
 */
class PerturbedScenariosTest {
    private static final long FIRST_SEED = Long.getLong("simulator.seed", 1);
    private static final long SEED_COUNT = Long.getLong("simulator.seeds", 1_500);
    private static final List<Method> SCENARIOS = Stream.of(
                    BarrierCommitTest.class,
                    EmptyDiskTest.class,
                    FenceTest.class,
                    LegacyFetchTest.class,
                    MigrationCommandTest.class,
                    OldDiskTest.class,
                    RecallTest.class,
                    ReplacementTest.class,
                    ReplicationTest.class,
                    SealTest.class,
                    SnapshotTest.class,
                    WriteOutcomeTest.class)
            .flatMap(type ->
                    AnnotationSupport.findAnnotatedMethods(type, Test.class, HierarchyTraversalMode.TOP_DOWN).stream())
            .toList();

    @Test
    void invariantsHoldNearEveryScenario() {
        long checkedCount = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .filter(seed -> new PerturbedRun(seed).runScenario())
                .count();

        assertThat(checkedCount).isGreaterThan(SEED_COUNT * 9 / 10);
    }

    /** The run of one seed, which also selects the scenario. */
    private static final class PerturbedRun {
        private final long seed;
        private final Method method;
        private RandomActivity activity;

        PerturbedRun(long seed) {
            this.seed = seed;
            this.method = SCENARIOS.get(Math.floorMod(seed, SCENARIOS.size()));
        }

        /** Returns false if the scenario's disk faults exceeded the bound, so that nothing is promised. */
        boolean runScenario() {
            Scenario scenario = (Scenario) ReflectionSupport.newInstance(method.getDeclaringClass());
            scenario.scriptFactory = this::createScript;
            scenario.useSettings(ClusterSettings.DEFAULT);
            try {
                runScriptedPart(scenario);
                runRandomPart(scenario.script);
            } catch (RuntimeException | AssertionError failure) {
                if (!activity.isDiskFaultBoundExceeded()) {
                    throw new AssertionError(
                            method.getName() + " failed; replay with -Dsimulator.seed=" + seed
                                    + " -Dsimulator.seeds=1 -Dsimulator.trace=true",
                            failure);
                }
            } finally {
                scenario.script.close();
            }
            return !activity.isDiskFaultBoundExceeded();
        }

        private Script createScript(ClusterSettings settings) {
            Script script = new Script(settings, seed);
            SeededRandom random = script.getCluster().getRandom();
            int stepRate = random.drawChoice(50, 150, 400);
            activity = new RandomActivity(script);
            script.setStepListener(() -> {
                if (random.drawEvent(stepRate)) {
                    activity.runCoarseStep();
                }
            });
            return script;
        }

        private void runScriptedPart(Scenario scenario) {
            try {
                ReflectionSupport.invokeMethod(method, scenario);
            } catch (InvariantViolation violation) {
                throw violation;
            } catch (StepFailedException | NoSuchElementException | AssertionError deviation) {
                // A random step changed what the scenario expects. The state that it reached is still worth continuing.
                scenario.script.getCluster().reportAction("the scenario ends early: " + deviation);
            }
        }

        private void runRandomPart(Script script) {
            script.setStepListener(() -> {});
            activity.runCoarseFaults(script.getCluster().getRandom().drawChoice(0, 5, 15));
            activity.checkLiveness();
        }
    }
}
