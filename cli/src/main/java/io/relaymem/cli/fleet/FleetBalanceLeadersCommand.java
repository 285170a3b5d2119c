package io.relaymem.cli.fleet;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.zone.FleetZones;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem fleet balance-leaders}. */
@Command(
        name = "balance-leaders",
        description = "Transfers leaders until every zone has equally many. No request fails.")
final class FleetBalanceLeadersCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        List<ClusterAdmin> clusters = location.listAdminsOfFleetOrCluster(credentials);
        new FleetZones(clusters, output::printProgress).balanceLeaders();
        FleetReport.printHealth(clusters, output);
    }
}
