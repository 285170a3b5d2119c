package io.relaymem.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.HostCommandOption;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.LocalMembers;
import io.relaymem.cluster.fleet.DeploymentDirectory;
import io.relaymem.cluster.fleet.RemoteDeployment;
import io.relaymem.cluster.fleet.RemoteMembers;
import io.relaymem.cluster.membership.ClusterMachines;
import io.relaymem.cluster.membership.MembershipEditor;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the cluster whose members change, and reports the result. */
final class MembershipOptions {
    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A cluster on this machine.")
    private @Nullable Path directory;

    @Option(
            names = "--fleet",
            paramLabel = "FILE",
            description = "Or a fleet file, in the output of `fleet configure`.")
    private @Nullable Path fleetFile;

    @Option(names = "--cluster", paramLabel = "NAME", description = "The cluster of --fleet, if that has several.")
    private @Nullable String clusterName;

    @Mixin
    private HostCommandOption command = new HostCommandOption();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    void editMembers(ReportOutput output, Consumer<MembershipEditor> edit) {
        ClusterMachines machines = openMachines(output);
        edit.accept(new MembershipEditor(machines, output::printProgress));
        JsonNode status = machines.openAdmin().fetchJson("/v1/status");
        JsonNode voters = status.at("/membership/voters");
        if (voters.size() % 2 == 0) {
            output.printWarning(
                    "%d voters tolerate no more failures than %d".formatted(voters.size(), voters.size() - 1));
        }
        output.printReport(status, "The voters are " + voters + ".");
    }

    private ClusterMachines openMachines(ReportOutput output) {
        if ((directory == null) == (fleetFile == null) || (directory != null && clusterName != null)) {
            throw new ClusterException("give either --dir, or --fleet with an optional --cluster");
        }
        Optional<LocalCluster> local = fleetFile == null
                ? Optional.of(LocalCluster.open(Objects.requireNonNull(directory), credentials.readOptions()))
                : LocalFleet.findFleet(fleetFile, credentials.readOptions())
                        .map(fleet -> fleet.getCluster(findClusterName()));
        if (local.isPresent() && command.createCommand() != null) {
            throw new ClusterException("--command is only for separate machines");
        }
        return local.<ClusterMachines>map(LocalMembers::new)
                .orElseGet(() -> new RemoteMembers(
                        new RemoteDeployment(
                                new DeploymentDirectory(Objects.requireNonNull(fleetFile)),
                                credentials.readCredentials(),
                                List.of(),
                                command.createCommand(),
                                output::printProgress),
                        findClusterName()));
    }

    private String findClusterName() {
        List<String> names = FleetMap.readFile(Objects.requireNonNull(fleetFile)).clusters().stream()
                .map(FleetCluster::name)
                .toList();
        if (clusterName == null ? names.size() > 1 : !names.contains(clusterName)) {
            throw new ClusterException("--cluster must be one of " + String.join(", ", names));
        }
        return Objects.requireNonNullElse(clusterName, names.getFirst());
    }
}
