package io.relaymem.cli;

import io.relaymem.cluster.ClusterStatus;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.security.SecurityDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem cluster up}. */
@Command(
        name = "up",
        description =
                "Creates a cluster, or starts an existing one with its original options. Returns when every node serves.",
        sortOptions = false)
final class ClusterUpCommand implements Runnable {
    @Mixin
    private DirectoryOption directory = new DirectoryOption();

    @Mixin
    private ClusterCreationOptions creation = new ClusterCreationOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        try (LocalCluster cluster =
                LocalCluster.start(directory.getPath(), creation.createBuilder().build())) {
            creation.warnAboutIgnoredOptions(cluster.getOptions(), output);
            ClusterStatus status = cluster.getClusterStatus();
            output.printReport(status.toJson(), TextReports.formatCluster(status) + describeCredentials(cluster));
        }
    }

    private static String describeCredentials(LocalCluster cluster) {
        SecurityDirectory files = cluster.getSecurityDirectory();
        return (cluster.getOptions().tokens()
                        ? "\nClients need a token. The operator's is in " + files.getOperatorTokenFile()
                        : "")
                + (cluster.getOptions().tls() ? "\nClients need TLS, and must trust " + files.getCaFile() : "");
    }
}
