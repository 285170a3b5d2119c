package io.relaymem.simulator.random;

import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.Script;
import java.util.function.Consumer;

/** A cluster in the phase raft whose membership changes under coarse and timed faults. */
public final class MembershipRun {
    private MembershipRun() {}

    /** {@code observerInstaller} receives the cluster before it starts. */
    public static void runSeed(long seed, Consumer<SimulatedCluster> observerInstaller) {
        SeededRandom random = new SeededRandom(~seed);
        int nodeCount = random.drawChoice(3, 4, 5, 5, 5);
        try (SimulatedCluster cluster = new SimulatedCluster(RandomSettings.drawSettings(random, nodeCount), random)) {
            cluster.reserveNodeIds();
            observerInstaller.accept(cluster);
            Script script = new Script(cluster);
            RandomActivity activity = new RandomActivity(script);
            activity.enableMembershipFaults(random.drawChoice(2, 3, 3, nodeCount));
            if (random.drawEvent(150)) {
                activity.enableHostFaults(seed);
            }
            cluster.addObserver(new RandomProbes(cluster, seed));
            script.enterRaftPhase(1);
            long electionNanos = cluster.getSettings().timeouts().electionNanos();
            int kind = random.nextInt(3);
            if (kind > 0) {
                activity.runCoarseFaults(60);
            }
            if (kind < 2) {
                activity.runTimedFaults(30 * electionNanos);
            }
            var _ = activity.checkLiveness();
        }
    }
}
