package io.relaymem.cluster.support;

import io.relaymem.admin.ClusterException;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.Map;

/** The operator's {@code --command}, which acts on one node's machine. It gets the node in environment variables, never as shell text. */
public record NodeShellCommand(String command, Duration timeout) {
    public NodeShellCommand {
        if (command.isBlank()) {
            throw new ClusterException("--command must not be empty");
        }
    }

    /** The command's output goes to standard error. A pipe would stay open if the command started the node itself. */
    public void runForNode(String clusterName, int nodeId, String host, Map<String, String> otherVariables) {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "exec >&2\n" + command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT);
        builder.environment().putAll(otherVariables);
        builder.environment()
                .putAll(Map.of(
                        "RELAYMEM_HOST", host,
                        "RELAYMEM_NODE", Integer.toString(nodeId),
                        "RELAYMEM_CLUSTER", clusterName));
        try {
            Process process = builder.start();
            if (!process.waitFor(timeout)) {
                process.descendants().forEach(ProcessHandle::destroy);
                process.destroy();
                throw new ClusterException("--command for node %d at %s did not exit within %d s"
                        .formatted(nodeId, host, timeout.toSeconds()));
            }
            if (process.exitValue() != 0) {
                throw new ClusterException("--command for node %d at %s exited with status %d"
                        .formatted(nodeId, host, process.exitValue()));
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("run sh", e);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }
}
