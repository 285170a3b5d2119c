package io.relaymem.cli.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.api.Credentials;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalDeployment;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.DeploymentDirectory;
import io.relaymem.cluster.fleet.HostsFile;
import io.relaymem.cluster.fleet.RemoteDeployment;
import io.relaymem.cluster.move.FleetDeployment;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.cluster.support.NodeShellCommand;
import io.relaymem.config.SettingsChange;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Exactly one of {@code --dir} and {@code --fleet}. */
final class FleetLocation {
    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A fleet on this machine.")
    private @Nullable Path directory;

    @Option(names = "--fleet", paramLabel = "FILE", description = "A fleet file, which lists the nodes' addresses.")
    private @Nullable Path file;

    List<ClusterAdmin> listAdmins(CredentialOptions credentials) {
        return file == null
                ? LocalFleet.open(Objects.requireNonNull(directory), credentials.readOptions())
                        .listAdmins()
                : LocalFleet.listAdmins(file, credentials.readCredentials());
    }

    /** Like {@link #listAdmins}, but {@code --dir} may also hold a single cluster. */
    List<ClusterAdmin> listAdminsOfFleetOrCluster(CredentialOptions credentials) {
        return directory != null && LocalCluster.isClusterDirectory(directory)
                ? List.of(
                        LocalCluster.open(directory, credentials.readOptions()).createClusterAdmin())
                : listAdmins(credentials);
    }

    /** With {@code --dir}, this also updates the cluster's files. */
    NodeStatus changeSettings(ClusterAdmin cluster, SettingsChange change) {
        return directory == null
                ? cluster.changeSettings(change)
                : LocalCluster.open(directory.resolve(cluster.getName()), cluster.credentials())
                        .changeSettings(change);
    }

    Optional<LocalFleet> findLocalFleet(Credentials overrides) {
        return file == null
                ? Optional.of(LocalFleet.open(Objects.requireNonNull(directory), overrides))
                : LocalFleet.findFleet(file, overrides);
    }

    /** {@code newHosts} and {@code command} are only for separate machines. */
    FleetDeployment openDeployment(
            CredentialOptions credentials,
            List<HostsFile.Host> newHosts,
            @Nullable NodeShellCommand command,
            ReportOutput output) {
        Optional<LocalFleet> fleet = findLocalFleet(credentials.readOptions());
        if (fleet.isPresent() && command != null) {
            throw new ClusterException("--command is only for a fleet on separate machines");
        }
        return fleet.<FleetDeployment>map(LocalDeployment::new)
                .orElseGet(() -> new RemoteDeployment(
                        new DeploymentDirectory(requireFile()),
                        credentials.readCredentials(),
                        newHosts,
                        command,
                        output::printProgress));
    }

    SlotMover openMover(SkipOption skip, CredentialOptions credentials, ReportOutput output) {
        FleetDeployment deployment = openDeployment(credentials, List.of(), null, output);
        return new SlotMover(deployment, skip.removeSkipped(deployment.listAdmins()), output::printProgress);
    }

    /** Returns the fleet file of a fleet that is not local. */
    Path requireFile() {
        return Objects.requireNonNull(file);
    }

    LocalFleet openLocalFleet() {
        return findLocalFleet(Credentials.NONE)
                .orElseThrow(
                        () -> new ClusterException(
                                file
                                        + " does not describe a fleet that `fleet up` started on this machine; run `systemctl stop relaymem` on each host"));
    }
}
