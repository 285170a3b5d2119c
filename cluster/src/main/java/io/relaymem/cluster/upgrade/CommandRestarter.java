package io.relaymem.cluster.upgrade;

import io.relaymem.cluster.support.NodeShellCommand;
import io.relaymem.cluster.support.StateDirectory;
import io.relaymem.config.FleetCluster;
import java.nio.file.Path;
import java.util.Map;

/** Restarts nodes on separate machines with the operator's shell command. */
record CommandRestarter(FleetCluster cluster, NodeShellCommand command) implements NodeRestarter {
    /** The first node's address identifies the cluster even if no node answers with its id. */
    @Override
    public Path getStateDirectory() {
        return StateDirectory.getPath()
                .resolve("restart-" + cluster.name() + "-" + cluster.getNode(1).formatHttpAddress());
    }

    @Override
    public void restartNode(int nodeId) {
        command.runForNode(cluster.name(), nodeId, cluster.getNode(nodeId).host(), Map.of());
    }
}
