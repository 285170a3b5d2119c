package io.relaymem.cli.option;

import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.zone.FleetZones;
import io.relaymem.cluster.zone.LocalZones;
import io.relaymem.cluster.zone.ZonePlacement;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --zones}, for clusters on this machine. Unlike the other options of {@code up}, it also changes existing ones. */
public final class ZonesOption {
    @Option(
            names = "--zones",
            paramLabel = "ZONE",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            description =
                    "Zones that the nodes get in turn, or one for each node. Also applies to an existing cluster.")
    private @Nullable List<String> zones;

    public boolean isGiven() {
        return zones != null;
    }

    /** Fails before a new cluster of {@code nodeCount} nodes is created. */
    public void validateZones(int nodeCount) {
        if (zones != null) {
            var _ = ZonePlacement.assignZones(zones, nodeCount, 0);
        }
    }

    /** Gives the running {@code clusters} the zones, if there are any, and spreads the leaders of several over them. */
    public void applyZones(List<LocalCluster> clusters, ReportOutput output) {
        if (zones == null) {
            return;
        }
        LocalZones.assignZones(clusters, zones, output::printProgress);
        warnAboutFewZones(zones, output);
        if (clusters.size() > 1) {
            new FleetZones(
                            clusters.stream()
                                    .map(LocalCluster::createClusterAdmin)
                                    .toList(),
                            output::printProgress)
                    .balanceLeaders();
        }
    }

    public static void warnAboutFewZones(List<String> nodeZones, ReportOutput output) {
        if (!nodeZones.isEmpty() && Set.copyOf(nodeZones).size() < ZonePlacement.MIN_TOLERANT_ZONE_COUNT) {
            output.printWarning("with fewer than three zones, the loss of one zone can stop a cluster");
        }
    }
}
