package io.relaymem.cluster.upgrade;

import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.support.StateDirectory;
import io.relaymem.server.config.FleetCluster;
import io.relaymem.server.config.FleetNode;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Restarts nodes on separate machines with the operator's shell command, which gets the node in environment variables. */
record CommandRestarter(FleetCluster cluster, String command, Duration timeout) implements NodeRestarter {
    /** The first node's address identifies the cluster even if no node answers with its id. */
    @Override
    public Path getStateDirectory() {
        return StateDirectory.getPath()
                .resolve("restart-" + cluster.name() + "-" + cluster.getNode(1).formatHttpAddress());
    }

    /** The command's output goes to standard error. A pipe would stay open if the command started the node itself. */
    @Override
    public void restartNode(int nodeId) {
        FleetNode node = cluster.getNode(nodeId);
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "exec >&2\n" + command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT);
        builder.environment()
                .putAll(Map.of(
                        "RELAYMEM_HOST", node.host(),
                        "RELAYMEM_NODE", Integer.toString(nodeId),
                        "RELAYMEM_CLUSTER", cluster.name()));
        try {
            Process process = builder.start();
            if (!process.waitFor(timeout)) {
                process.descendants().forEach(ProcessHandle::destroy);
                process.destroy();
                throw new ClusterException("--command for node %d at %s did not exit within --node-timeout of %d s"
                        .formatted(nodeId, node.host(), timeout.toSeconds()));
            }
            if (process.exitValue() != 0) {
                throw new ClusterException("--command for node %d at %s exited with status %d"
                        .formatted(nodeId, node.host(), process.exitValue()));
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("run sh", e);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }
}
