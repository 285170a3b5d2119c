package io.relaymem.cli.option;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the {@code cluster} and {@code fleet} commands. */
@SuppressWarnings("NullAway.Init")
public final class DirectoryOption {
    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            required = true,
            description = "The directory of the cluster or fleet.")
    private Path path;

    public Path getPath() {
        if (path.toString().isEmpty()) {
            throw new ClusterException("--dir must not be empty");
        }
        return path;
    }

    public LocalCluster openCluster() {
        return LocalCluster.open(getPath());
    }
}
