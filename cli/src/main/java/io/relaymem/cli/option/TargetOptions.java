package io.relaymem.cli.option;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.MigrationTarget;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.config.SettingsChange;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Exactly one of {@code --dir} and {@code --endpoint}. */
public final class TargetOptions {
    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A cluster on this machine.")
    private @Nullable Path directory;

    @Option(
            names = "--endpoint",
            paramLabel = "HOST:PORT",
            converter = EndpointConverter.class,
            description = "The HTTP address of any node.")
    private @Nullable HttpEndpoint endpoint;

    public AdminClient openAnyNode(CredentialOptions credentials) {
        return endpoint != null
                ? endpoint.createAdmin(credentials)
                : LocalCluster.open(Objects.requireNonNull(directory), credentials.readOptions())
                        .selectAdmin();
    }

    public MigrationTarget openTarget(CredentialOptions credentials) {
        return endpoint != null
                ? endpoint.createAdmin(credentials)
                : LocalCluster.open(Objects.requireNonNull(directory), credentials.readOptions());
    }

    /** With {@code --endpoint}, the other nodes' addresses are those that this node reports. */
    public ClusterAdmin openClusterAdmin(CredentialOptions credentials) {
        return openTarget(credentials) instanceof LocalCluster cluster
                ? cluster.createClusterAdmin()
                : ClusterAdmin.fromStatus(openAnyNode(credentials).getStatus(), credentials.readCredentials());
    }

    /** With {@code --dir}, this also updates the cluster's files. */
    public NodeStatus changeSettings(SettingsChange change, CredentialOptions credentials) {
        return directory == null
                ? openAnyNode(credentials).changeSettings(change)
                : LocalCluster.open(directory, credentials.readOptions()).changeSettings(change);
    }
}
