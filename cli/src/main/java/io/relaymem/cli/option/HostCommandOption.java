package io.relaymem.cli.option;

import io.relaymem.cluster.support.NodeShellCommand;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --command} of the commands that add and remove clusters and nodes on separate machines. */
public final class HostCommandOption {
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    @Option(
            names = "--command",
            paramLabel = "COMMAND",
            description =
                    "For separate machines: the shell command that takes $RELAYMEM_ACTION (install, start, join, update or stop) on $RELAYMEM_HOST, whose files are in $RELAYMEM_FILES. Without it, the steps are printed.")
    private @Nullable String command;

    public @Nullable NodeShellCommand createCommand() {
        return command == null ? null : new NodeShellCommand(command, TIMEOUT);
    }
}
