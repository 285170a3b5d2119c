package io.relaymem.verification.powerloss;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** A shell that waits to send SIGSTOP to all nodes. Starting one per node would take longer than a handoff. */
final class PreparedPause implements AutoCloseable {
    private final Process shell;

    PreparedPause(List<ClusterNode> nodes) throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "read -r _ && kill -s STOP \"$@\"", "sh"));
        nodes.stream().filter(node -> node.pid() > 0).forEach(node -> command.add(Long.toString(node.pid())));
        shell = new ProcessBuilder(command).start();
    }

    void pauseNodes() throws IOException {
        try (OutputStream input = shell.getOutputStream()) {
            input.write('\n');
        }
        if (shell.onExit().join().exitValue() != 0) {
            throw new ClusterException("cannot send SIGSTOP to every node; one may have exited");
        }
    }

    @Override
    public void close() {
        shell.destroy();
    }
}
