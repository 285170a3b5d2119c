package io.relaymem.admin.option;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.api.Credentials;
import io.relaymem.config.FleetMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read or write memories: where the cluster or fleet is, and its credentials. */
public final class ConnectionOptions {
    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A cluster or fleet on this machine.")
    private @Nullable Path directory;

    @Option(names = "--address", paramLabel = "HOST:PORT", split = ",", description = "The RESP address of any node.")
    private String @Nullable [] addresses;

    @Option(names = "--fleet", paramLabel = "FILE", description = "A fleet file, which lists the nodes' addresses.")
    private @Nullable Path fleetFile;

    @Mixin
    private final CredentialOptions credentials = new CredentialOptions();

    /** Returns RESP addresses from which a client can discover all nodes. */
    public String[] listAddresses() {
        if (Stream.<Object>of(directory, addresses, fleetFile)
                        .filter(Objects::nonNull)
                        .count()
                != 1) {
            throw new ClusterException("exactly one of --dir, --address and --fleet is required");
        }
        if (directory != null) {
            List<ClusterDirectory> clusters = listClusters(directory);
            requireOwnAddresses(clusters, credentials.readOptionsAndTokenVariables());
            return clusters.stream()
                    .flatMap(cluster -> cluster.readNodes().stream())
                    .map(ClusterNode::formatRespAddress)
                    .toArray(String[]::new);
        }
        if (fleetFile != null) {
            FleetDirectory.findDirectory(fleetFile)
                    .ifPresent(fleet -> requireOwnAddresses(fleet.listClusters(), credentials.readCredentials()));
            return FleetMap.readFile(fleetFile).clusters().stream()
                    .flatMap(cluster -> cluster.listMembers().stream())
                    .map(node -> node.host() + ":" + node.respPort())
                    .toArray(String[]::new);
        }
        return Objects.requireNonNull(addresses);
    }

    /** Returns false if the options name a directory on this machine, and no cluster there has {@code clusterId}. */
    public boolean acceptsClusterId(String clusterId) {
        try {
            Optional<List<ClusterDirectory>> localClusters = Optional.ofNullable(directory)
                    .map(ConnectionOptions::findOuterDirectory)
                    .map(ConnectionOptions::listClusters)
                    .or(() -> Optional.ofNullable(fleetFile)
                            .flatMap(FleetDirectory::findDirectory)
                            .map(FleetDirectory::listClusters));
            return localClusters.isEmpty()
                    || localClusters.get().stream().anyMatch(cluster -> cluster.hasClusterId(clusterId));
        } catch (ClusterException _) {
            // The directory has been removed, or a restore is replacing it.
            return false;
        }
    }

    public Credentials readCredentials() {
        return directory == null
                ? credentials.readCredentials()
                : listClusters(directory).getFirst().readCredentials(credentials.readOptionsAndTokenVariables());
    }

    /** Returns the directory of the local fleet that contains {@code path}, whose clusters a client also uses, or else {@code path}. */
    private static Path findOuterDirectory(Path path) {
        boolean isMember = !new FleetDirectory(path).hasFleet()
                && new ClusterDirectory(path).readOptions().fleet() != null;
        // Either the option or the fleet's entry can be a symbolic link.
        return Stream.of(path.toAbsolutePath().normalize(), resolveLinks(path))
                .map(member -> member.resolveSibling(""))
                .filter(parent -> isMember && new FleetDirectory(parent).hasFleet())
                .findFirst()
                .orElse(path);
    }

    private static Path resolveLinks(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException _) {
            return path.toAbsolutePath();
        }
    }

    private static void requireOwnAddresses(List<ClusterDirectory> clusters, Credentials overrides) {
        clusters.forEach(cluster -> cluster.requireOwnAddresses(cluster.readCredentials(overrides)));
    }

    private static List<ClusterDirectory> listClusters(Path path) {
        FleetDirectory fleet = new FleetDirectory(path);
        if (fleet.hasFleet()) {
            return fleet.listClusters();
        }
        ClusterDirectory cluster = new ClusterDirectory(path);
        var _ = cluster.readOptions(); // Throws unless the directory has a cluster.
        return List.of(cluster);
    }
}
