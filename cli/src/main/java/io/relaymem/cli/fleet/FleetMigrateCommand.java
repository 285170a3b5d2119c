package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.FleetMigration;
import io.relaymem.cluster.fleet.MigrationPolicy;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet migrate}. */
@Command(
        name = "migrate",
        description = "Checks all clusters, migrates a canary, and then the others in waves.",
        footer = "It stops at the first unhealthy cluster. To resume, run it again.",
        sortOptions = false)
final class FleetMigrateCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Option(
            names = "--to",
            paramLabel = "PHASE",
            description = "shadow, raft (default; irreversible), finalized, or legacy to abort the shadow phase.")
    private Phase targetPhase = MigrationPolicy.DEFAULT.targetPhase();

    @Option(names = "--dry-run", description = "Runs the checks and prints the waves, but changes no phase.")
    private boolean dryRun;

    @Option(
            names = "--wave-size",
            paramLabel = "COUNT",
            description = "The most clusters that migrate at once (default: ${DEFAULT-VALUE}).")
    private int waveSize = MigrationPolicy.DEFAULT.waveSize();

    @Option(
            names = "--observe",
            paramLabel = "SECONDS",
            description = "The wait between a wave and its final check (default: ${DEFAULT-VALUE}).")
    private int observationSeconds =
            (int) MigrationPolicy.DEFAULT.observationTime().toSeconds();

    @Option(
            names = "--health-timeout",
            paramLabel = "SECONDS",
            description = "How long a cluster may take to become healthy (default: ${DEFAULT-VALUE}).")
    private int healthTimeoutSeconds =
            (int) MigrationPolicy.DEFAULT.healthTimeout().toSeconds();

    @Option(
            names = "--min-tolerated-failures",
            paramLabel = "COUNT",
            description = "The further node failures that a healthy cluster tolerates (default: ${DEFAULT-VALUE}).")
    private int minToleratedFailures = MigrationPolicy.DEFAULT.minToleratedFailures();

    @Option(
            names = "--max-lag",
            paramLabel = "ENTRIES",
            description = "The most that a follower of a healthy cluster is behind (default: ${DEFAULT-VALUE}).")
    private long maxLag = MigrationPolicy.DEFAULT.maxLag();

    @Mixin
    private SkipOption skip = new SkipOption();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        MigrationPolicy policy = new MigrationPolicy(
                targetPhase,
                waveSize,
                Duration.ofSeconds(observationSeconds),
                Duration.ofSeconds(healthTimeoutSeconds),
                minToleratedFailures,
                maxLag);
        List<ClusterAdmin> clusters = location.listAdmins(credentials);
        FleetMigration migration = new FleetMigration(skip.removeSkipped(clusters), policy, output::printProgress);
        List<List<ClusterAdmin>> waves = migration.planWaves();
        if (dryRun) {
            for (int index = 0; index < waves.size(); index++) {
                output.printProgress(FleetMigration.describeWave(waves, index));
            }
        } else {
            migration.runWaves(waves);
        }
        printResult(new FleetReport(ClusterAdmin.queryFleetHealth(clusters)), waves);
    }

    private void printResult(FleetReport report, List<List<ClusterAdmin>> waves) {
        ObjectNode json = report.toJson().put("dry_run", dryRun);
        ArrayNode waveNames = json.putArray("waves");
        waves.forEach(wave -> wave.stream().map(ClusterAdmin::getName).forEach(waveNames.addArray()::add));
        output.printReport(json, (dryRun ? "Dry run: no phase was changed. " : "") + report.formatSummary());
    }
}
