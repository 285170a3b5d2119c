package io.relaymem.cluster.upgrade;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.ClusterStatus;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Locale;

/** Restarts the processes of a cluster on this machine with the calling build. */
record LocalRestarter(LocalCluster cluster) implements NodeRestarter {
    @Override
    public Path getStateDirectory() {
        return cluster.getDirectory();
    }

    @Override
    public void restartNode(int nodeId) {
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
    }

    @Override
    public void requireAllRunning() {
        for (int nodeId : cluster.getNodeIds()) {
            ClusterStatus.ProcessState state = cluster.getProcessState(nodeId);
            if (state != ClusterStatus.ProcessState.RUNNING) {
                throw new ClusterException("node %d is %s, but a rolling restart needs all nodes"
                        .formatted(nodeId, state.name().toLowerCase(Locale.ROOT)));
            }
        }
    }
}
