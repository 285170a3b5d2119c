package io.relaymem.cli.fleet;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.zone.FleetZones;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet drain}. */
@Command(
        name = "drain",
        description =
                "Moves the leaders and the clients out of a zone, so that its machines can be stopped. Safe to repeat.")
@SuppressWarnings("NullAway.Init")
final class FleetDrainCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Option(names = "--zone", paramLabel = "ZONE", required = true, description = "The zone to drain.")
    private String zone;

    @Option(names = "--undo", description = "Uses the zone again, and balances the leaders.")
    private boolean undo;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        List<ClusterAdmin> clusters = location.listAdminsOfFleetOrCluster(credentials);
        FleetZones zones = new FleetZones(clusters, output::printProgress);
        if (undo) {
            zones.undoDrain(zone);
        } else {
            zones.drainZone(zone)
                    .forEach(node -> output.printWarning(
                            node + " still answers requests, from clients that keep its address or do not know zones"));
        }
        FleetReport.printHealth(clusters, output);
    }
}
