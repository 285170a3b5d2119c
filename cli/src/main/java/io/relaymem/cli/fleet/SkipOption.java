package io.relaymem.cli.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.fleet.ClusterAdmin;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --skip} option of the commands that stop at an unhealthy cluster. */
final class SkipOption {
    @Option(
            names = "--skip",
            paramLabel = "CLUSTER",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            description = "Clusters that are neither checked nor changed.")
    private List<String> skippedNames = new ArrayList<>();

    List<ClusterAdmin> removeSkipped(List<ClusterAdmin> clusters) {
        for (String name : skippedNames) {
            if (clusters.stream().noneMatch(cluster -> cluster.getName().equals(name))) {
                throw new ClusterException("--skip: the fleet has no cluster named '" + name + "'");
            }
        }
        return clusters.stream()
                .filter(cluster -> !skippedNames.contains(cluster.getName()))
                .toList();
    }
}
