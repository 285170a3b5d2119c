package io.relaymem.cluster.option;

import io.relaymem.api.Credentials;
import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.ClusterNode;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.security.CredentialOptions;
import io.relaymem.server.config.FleetMap;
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
            List<LocalCluster> clusters = openClusters(directory);
            clusters.forEach(LocalCluster::requireOwnAddresses);
            return clusters.stream()
                    .flatMap(cluster -> cluster.getNodes().stream())
                    .map(ClusterNode::formatRespAddress)
                    .toArray(String[]::new);
        }
        if (fleetFile != null) {
            LocalFleet.findFleet(fleetFile, credentials.readCredentials())
                    .ifPresent(fleet -> fleet.getClusters().forEach(LocalCluster::requireOwnAddresses));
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
            Optional<List<LocalCluster>> localClusters = Optional.ofNullable(directory)
                    .map(this::findOuterDirectory)
                    .map(this::openClusters)
                    .or(() -> Optional.ofNullable(fleetFile)
                            .flatMap(file -> LocalFleet.findFleet(file, credentials.readCredentials()))
                            .map(LocalFleet::getClusters));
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
                : openClusters(directory).getFirst().getCredentials();
    }

    /** Returns the directory of the local fleet that contains {@code path}, whose clusters a client also uses, or else {@code path}. */
    private Path findOuterDirectory(Path path) {
        boolean isMember = !LocalFleet.isFleetDirectory(path)
                && openClusters(path).getFirst().getOptions().fleet() != null;
        // Either the option or the fleet's entry can be a symbolic link.
        return Stream.of(path.toAbsolutePath().normalize(), resolveLinks(path))
                .map(member -> member.resolveSibling(""))
                .filter(parent -> isMember && LocalFleet.isFleetDirectory(parent))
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

    private List<LocalCluster> openClusters(Path path) {
        Credentials overrides = credentials.readOptionsAndTokenVariables();
        return LocalFleet.isFleetDirectory(path)
                ? LocalFleet.open(path, overrides).getClusters()
                : List.of(LocalCluster.open(path, overrides));
    }
}
