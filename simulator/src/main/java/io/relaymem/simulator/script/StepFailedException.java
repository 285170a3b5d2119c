package io.relaymem.simulator.script;

import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.trace.TracePrinter;

/** A scripted step did not reach its expected state. Unlike an invariant violation, this is no safety failure. */
public final class StepFailedException extends RuntimeException {
    StepFailedException(String description, SimulatedCluster cluster) {
        super("timeout while waiting until " + description + describeNodes(cluster));
    }

    private static String describeNodes(SimulatedCluster cluster) {
        StringBuilder text = new StringBuilder();
        for (SimulatedNode node : cluster.getNodes()) {
            text.append("\n  ").append(node).append(": ").append(TracePrinter.describeState(node));
        }
        return text.toString();
    }
}
