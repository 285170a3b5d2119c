package io.relaymem.cli.option;

import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.upgrade.RestartOptions;
import io.relaymem.cluster.upgrade.RollingRestart;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code cluster restart} and {@code fleet restart} share. */
public final class RollingRestartOptions {
    public static final String MISSING_COMMAND_MESSAGE =
            "nodes on separate machines need --command, such as --command 'ssh $RELAYMEM_HOST sudo systemctl restart relaymem'";

    @Option(
            names = "--command",
            paramLabel = "COMMAND",
            description =
                    "For separate machines: the shell command that restarts one node. It gets $RELAYMEM_HOST, $RELAYMEM_NODE and $RELAYMEM_CLUSTER.")
    private @Nullable String command;

    @Option(
            names = "--only-outdated",
            description = "Omits the nodes that run this build already, as after an interrupted upgrade.")
    private boolean onlyOutdated;

    @Option(
            names = "--node-timeout",
            paramLabel = "SECONDS",
            description = "How long a node may take to restart, and then to catch up (default: ${DEFAULT-VALUE}).")
    private int nodeTimeoutSeconds = (int) RestartOptions.DEFAULTS.nodeTimeout().toSeconds();

    public boolean hasCommand() {
        return command != null;
    }

    public RollingRestart createLocalRestart(LocalCluster cluster) {
        return RollingRestart.ofLocalCluster(cluster, createOptions());
    }

    public RollingRestart createCommandRestart(ClusterAdmin cluster) {
        return RollingRestart.ofCommand(cluster, Objects.requireNonNull(command), createOptions());
    }

    private RestartOptions createOptions() {
        return new RestartOptions(onlyOutdated, Duration.ofSeconds(nodeTimeoutSeconds));
    }
}
