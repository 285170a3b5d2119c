package io.relaymem.cli;

import io.relaymem.server.NodeMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code relaymem node}. */
@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node's configuration file.")
    @SuppressWarnings("NullAway.Init")
    private Path configFile;

    @Override
    public Integer call() {
        return NodeMain.run(configFile);
    }
}
