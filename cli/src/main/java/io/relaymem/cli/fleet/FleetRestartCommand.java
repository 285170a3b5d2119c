package io.relaymem.cli.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.RollingRestartOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.MigrationPolicy;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.cluster.upgrade.FleetRollout;
import io.relaymem.cluster.upgrade.RollingRestart;
import io.relaymem.cluster.zone.FleetZones;
import io.relaymem.cluster.zone.ZoneHealth;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet restart}. */
@Command(
        name = "restart",
        description =
                "Checks all clusters, restarts a canary node by node, and then the others. Local nodes get this build.",
        footer = "It stops at the first unhealthy cluster, and is safe to interrupt and repeat.",
        sortOptions = false)
final class FleetRestartCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Mixin
    private RollingRestartOptions restart = new RollingRestartOptions();

    @Option(
            names = "--wave-size",
            paramLabel = "COUNT",
            description = "The most clusters that restart at once (default: 10 with --command, or one for 4 CPUs).")
    private @Nullable Integer waveSize;

    @Mixin
    private SkipOption skip = new SkipOption();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        List<ClusterAdmin> clusters = location.listAdmins(credentials);
        Function<ClusterAdmin, RollingRestart> createRestart = restart::createCommandRestart;
        int defaultWaveSize = MigrationPolicy.DEFAULT.waveSize();
        if (!restart.hasCommand()) {
            LocalFleet fleet = location.findLocalFleet(credentials.readOptions())
                    .orElseThrow(() -> new ClusterException(RollingRestartOptions.MISSING_COMMAND_MESSAGE));
            createRestart = cluster -> restart.createLocalRestart(fleet.getCluster(cluster.getName()));
            defaultWaveSize = LocalFleet.computeStartConcurrency();
        }
        restartClusters(
                skip.removeSkipped(clusters), Objects.requireNonNullElse(waveSize, defaultWaveSize), createRestart);
        FleetReport.printHealth(clusters, output);
    }

    private void restartClusters(
            List<ClusterAdmin> clusters, int concurrency, Function<ClusterAdmin, RollingRestart> createRestart) {
        new FleetRollout(clusters, concurrency, output::printProgress)
                .runSteps(
                        (cluster, progress) -> createRestart.apply(cluster).prepareCluster(progress),
                        (cluster, progress) -> createRestart.apply(cluster).restartNodes(progress));
        // Every leader has moved, without regard to zones.
        List<ClusterAdmin> zonedClusters = ParallelTasks.mapAll(
                        clusters,
                        ClusterAdmin.QUERY_CONCURRENCY,
                        cluster -> Optional.of(cluster)
                                .filter(_ -> new ZoneHealth(cluster.queryHealth())
                                        .findLeaderZone()
                                        .isPresent()))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        new FleetZones(zonedClusters, output::printProgress).balanceLeaders();
    }
}
