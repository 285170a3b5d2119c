package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.scenario.OpenLoopLoad.getPercentile;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.view.ProbeVariant;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.invariant.Invariant;
import io.relaymem.simulator.network.NetworkFaults;
import io.relaymem.simulator.scenario.ProbedLoad.Policy;
import io.relaymem.simulator.script.Script;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Prints the latency of each variant in simulated time: {@code mvn -pl simulator -am test -Dtest=ProbeVariants}. */
class ProbeVariants {
    @Test
    void printLatencies() {
        printRow("no-leader,never-wait", new Policy(false, false, 4));
        printRow("no-leader,long-wait", new Policy(false, false, 2));
        printRow("no-leader,long-wait,piggyback", new Policy(false, false, 4));
        printRow("no-leader,long-wait", new Policy(false, false, 4));
        printRow("no-leader,long-wait,follower-acks", new Policy(false, false, 4));
        printRow("no-leader,long-wait,follower-acks", new Policy(false, true, 4));
        printRow("no-leader,long-wait", new Policy(true, true, 4));
        printRow("never-wait", new Policy(false, false, 2));
        printRow("long-wait", new Policy(false, false, 2));
        printRow("piggyback", new Policy(false, false, 2));
        printRow("", new Policy(false, false, 2));
        printRow("", new Policy(false, true, 2));
        printRow("", new Policy(true, false, 2));
        printRow("", new Policy(true, false, 4));
    }

    private static void printRow(String variant, Policy policy) {
        ProbeVariant.select(variant);
        System.out.println("| " + variant + " " + policy + measure(policy, 10_000_000, 100_000, 3_500)
                + measure(policy, 2_000_000, 100_000, 35_000) + measure(policy, 2_000_000, 500_000, 35_000)
                + measure(policy, 200_000, 100_000, 280_000));
    }

    private static String measure(Policy policy, long roundTripNanos, long latencyNanos, int requestsPerSecond) {
        try (Script script = new Script(ClusterSettings.DEFAULT.withLogLimits(LogLimits.DEFAULT), 1)) {
            script.enterRaftPhase(1);
            script.getCluster().removeObservers(Invariant.class);
            script.getNetwork().setFaults(new NetworkFaults(latencyNanos, 0, 0, 0, 0, Map.of(), 0));
            long addedNanos = roundTripNanos - 2 * latencyNanos;
            OpenLoopLoad load = new OpenLoopLoad(script, addedNanos);
            ProbedLoad clients = new ProbedLoad(script.getCluster(), 1, addedNanos, latencyNanos, policy);
            load.runRequests(1, requestsPerSecond, 20_000, clients::submitRecall);
            double count = load.recallNanos.size();
            return " | %.2f, %.2f, %.1f%%, %.2f"
                    .formatted(
                            getPercentile(load.recallNanos, 50) / (double) roundTripNanos,
                            getPercentile(load.recallNanos, 99) / (double) roundTripNanos,
                            100 * clients.retryCount / count,
                            clients.executionCount / count);
        }
    }
}
