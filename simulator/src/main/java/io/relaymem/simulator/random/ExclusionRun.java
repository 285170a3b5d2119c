package io.relaymem.simulator.random;

import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.view.Exclusion;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.Script;
import java.util.function.Consumer;

/** A cluster of five in the phase raft that excludes nodes after a few heartbeats, in episodes or under coarse and timed faults. */
public final class ExclusionRun {
    private ExclusionRun() {}

    /** {@code observerInstaller} receives the cluster before it starts. Returns whether a quorum qualified after the faults. */
    public static boolean runSeed(long seed, Consumer<SimulatedCluster> observerInstaller) {
        SeededRandom random = new SeededRandom(Long.reverseBytes(seed));
        ClusterSettings settings = RandomSettings.drawSettings(random, Exclusion.VOTER_COUNT);
        Timeouts timeouts = settings.timeouts();
        long exclusionNanos = random.drawChoice(2, 2, 3, 10) * timeouts.heartbeatNanos();
        try (SimulatedCluster cluster =
                new SimulatedCluster(settings.withTimeouts(timeouts.withExclusionNanos(exclusionNanos)), random)) {
            boolean hasEpisodes = random.nextBoolean();
            int operatorKind = hasEpisodes ? -1 : random.nextInt(4);
            if (operatorKind == 0) {
                cluster.reserveNodeIds();
            }
            observerInstaller.accept(cluster);
            Script script = new Script(cluster);
            RandomActivity activity = new RandomActivity(script);
            activity.enableExclusionFaults(hasEpisodes ? 0 : random.drawChoice(0, 200, 600));
            if (operatorKind == 0) {
                activity.enableMembershipFaults(random.drawChoice(4, 5));
            } else if (operatorKind == 1) {
                activity.enableMaintenanceFaults();
            }
            if (random.nextBoolean()) {
                activity.enableHostFaults(seed);
            }
            cluster.addObserver(new RandomProbes(cluster, seed));
            script.enterRaftPhase(1);
            if (hasEpisodes) {
                activity.runExclusionEpisodes(12);
                return activity.checkLiveness();
            }
            int kind = random.nextInt(4);
            if (kind > 0) {
                if (random.drawEvent(300)) {
                    script.getNetwork().setFaults(RandomSettings.drawNetworkFaults(random));
                }
                activity.runCoarseFaults(80);
            }
            if (kind < 2) {
                activity.runTimedFaults(30 * timeouts.electionNanos());
            }
            return activity.checkLiveness();
        }
    }
}
