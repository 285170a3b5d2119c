package io.relaymem.cli.cluster;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.fleet.FleetReport;
import io.relaymem.cli.option.RollingRestartOptions;
import io.relaymem.cli.option.TargetOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cli.output.TextReports;
import io.relaymem.cluster.ClusterStatus;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fleet.ClusterAdmin;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem cluster restart}. */
@Command(
        name = "restart",
        description = "Restarts the nodes one at a time, while the cluster serves. Local nodes get this build.",
        footer = "The command is safe to interrupt and repeat.",
        sortOptions = false)
final class ClusterRestartCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private TargetOptions target = new TargetOptions();

    @Mixin
    private RollingRestartOptions restart = new RollingRestartOptions();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        if (restart.hasCommand()) {
            ClusterAdmin cluster = target.openClusterAdmin(credentials);
            restart.createCommandRestart(cluster).restartNodes(output::printProgress);
            FleetReport.printHealth(List.of(cluster), output);
        } else if (target.openTarget(credentials) instanceof LocalCluster cluster) {
            restart.createLocalRestart(cluster).restartNodes(output::printProgress);
            ClusterStatus status = cluster.getClusterStatus();
            output.printReport(status.toJson(), TextReports.formatCluster(status));
        } else {
            throw new ClusterException(RollingRestartOptions.MISSING_COMMAND_MESSAGE);
        }
    }
}
