package io.relaymem.cli.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.HostCommandOption;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.fleet.HostsFile;
import io.relaymem.cluster.move.FleetDeployment;
import io.relaymem.cluster.move.FleetResizer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet add-cluster}. */
@Command(
        name = "add-cluster",
        description = "Starts one more cluster, without slots, with the fleet's settings, tokens and quotas.",
        footer = "After an interruption, the next run completes the same cluster.",
        sortOptions = false)
final class FleetAddClusterCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description =
                    "For separate machines: the cluster's 3, 5 or 7 hosts, one on each line, optionally with its zone.")
    private @Nullable Path hostsFile;

    @Mixin
    private HostCommandOption command = new HostCommandOption();

    @Option(
            names = "--node-timeout",
            paramLabel = "SECONDS",
            description = "How long to wait until the new nodes serve (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds = 900;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        if (location.findLocalFleet(credentials.readOptions()).isPresent() == (hostsFile != null)) {
            throw new ClusterException("--hosts is required for a fleet on separate machines, and only for that");
        }
        List<HostsFile.Host> hosts = hostsFile == null ? List.of() : HostsFile.readHosts(hostsFile);
        FleetDeployment deployment = location.openDeployment(credentials, hosts, command.createCommand(), output);
        new FleetResizer(deployment, output::printProgress).addCluster(Duration.ofSeconds(timeoutSeconds));
        FleetReport.printHealth(deployment.listAdmins(), output);
    }
}
