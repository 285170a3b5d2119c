package io.relaymem.bench.relaymem;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.bench.BenchException;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.support.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Another checkout or unpacked archive of relaymem, used only through its command line. */
public final class ExternalBuild {
    private ExternalBuild() {}

    /** Returns the absolute path of the {@code relaymem} script in {@code buildDirectory}. */
    public static Path findLauncher(Path buildDirectory) {
        return Stream.of("relaymem", "bin/relaymem")
                .map(buildDirectory.toAbsolutePath()::resolve)
                .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
                .findFirst()
                .orElseThrow(() -> new BenchException(
                        "--build " + buildDirectory + " has no executable relaymem or bin/relaymem"));
    }

    /** Leaves a stopped cluster in {@code directory}, in the file formats of {@code launcher}'s build. */
    static void createCluster(Path launcher, Path directory, ClusterOptions options, int ioThreadCount) {
        List<String> command = new ArrayList<>(List.of(
                launcher.toString(),
                "cluster",
                "up",
                "--dir=" + directory,
                "--nodes=" + options.nodeCount(),
                "--base-port=" + options.basePort(),
                "--hosts=" + String.join(",", options.hosts()),
                "--phase=" + options.phase().name().toLowerCase(Locale.ROOT),
                "--max-memory=" + options.maxMemoryBytes(),
                "--dimension=" + options.dimension(),
                "--io-threads=" + ioThreadCount));
        if (options.tls()) {
            command.add("--tls");
        }
        Programs.runProgram(command);
        LocalCluster.open(directory).stop();
    }
}
