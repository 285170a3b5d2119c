package io.relaymem.cli.fleet;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.HostsFile;
import io.relaymem.cluster.zone.FleetZones;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet set-zones}. */
@Command(
        name = "set-zones",
        description =
                "Gives the nodes of a running fleet the zones of their hosts, and balances the leaders. Safe to repeat.")
@SuppressWarnings("NullAway.Init")
final class FleetSetZonesCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            required = true,
            description = "One host and its zone on each line.")
    private Path hostsFile;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        List<ClusterAdmin> clusters = location.listAdminsOfFleetOrCluster(credentials);
        List<HostsFile.Host> hosts = HostsFile.readHosts(hostsFile);
        FleetZones zones = new FleetZones(clusters, output::printProgress);
        zones.setZones(cluster -> HostsFile.findZones(hosts, cluster));
        zones.balanceLeaders();
        FleetReport.printHealth(clusters, output);
    }
}
