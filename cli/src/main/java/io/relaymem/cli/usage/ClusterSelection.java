package io.relaymem.cli.usage;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.EndpointConverter;
import io.relaymem.cli.option.HttpEndpoint;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Exactly one of {@code --dir}, {@code --fleet} and {@code --endpoint}. */
final class ClusterSelection {
    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A cluster or fleet on this machine.")
    private @Nullable Path directory;

    @Option(names = "--fleet", paramLabel = "FILE", description = "A fleet file, which lists the nodes' addresses.")
    private @Nullable Path file;

    @Option(
            names = "--endpoint",
            paramLabel = "HOST:PORT",
            converter = EndpointConverter.class,
            description = "The HTTP address of any node. It selects only that node's cluster.")
    private @Nullable HttpEndpoint endpoint;

    List<ClusterAdmin> listAdmins(CredentialOptions credentials) {
        if (endpoint != null) {
            return List.of(ClusterAdmin.fromStatus(
                    endpoint.createAdmin(credentials).getStatus(), credentials.readCredentials()));
        }
        if (directory == null) {
            return LocalFleet.listAdmins(Objects.requireNonNull(file), credentials.readCredentials());
        }
        return LocalFleet.isFleetDirectory(directory)
                ? LocalFleet.open(directory, credentials.readOptions()).listAdmins()
                : List.of(
                        LocalCluster.open(directory, credentials.readOptions()).createClusterAdmin());
    }
}
