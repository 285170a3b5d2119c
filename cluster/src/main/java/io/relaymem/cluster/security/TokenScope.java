package io.relaymem.cluster.security;

import io.relaymem.api.Credentials;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.server.config.FleetMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that accept the tokens of one file, and an operator's credentials for them.
 *
 * @param listsAllClusters false if {@code nodes} is only an entry point to one cluster
 */
public record TokenScope(List<Member> nodes, Credentials credentials, boolean listsAllClusters) {
    /** One node. {@code localCluster} is null unless a directory on this machine holds the node. */
    public record Member(
            String name,
            int id,
            String host,
            int httpPort,
            @Nullable LocalCluster localCluster) {
        static Member of(String clusterName, int id, String host, int httpPort, @Nullable LocalCluster localCluster) {
            return new Member(clusterName + " node " + id, id, host, httpPort, localCluster);
        }
    }

    public static TokenScope ofEndpoint(String host, int httpPort, Path tokensFile, CredentialOptions options) {
        return new TokenScope(
                List.of(new Member("the node at --endpoint", 0, host, httpPort, null)),
                readCredentials(tokensFile, options),
                false);
    }

    public static TokenScope ofFleetFile(Path fleetFile, Path tokensFile, CredentialOptions options) {
        List<Member> nodes = FleetMap.readFile(fleetFile).clusters().stream()
                .flatMap(cluster -> cluster.nodes().stream()
                        .map(node -> Member.of(cluster.name(), node.id(), node.host(), node.httpPort(), null)))
                .toList();
        return new TokenScope(nodes, readCredentials(tokensFile, options), true);
    }

    /** Recognizes the files that {@code cluster up}, {@code fleet up} and {@code fleet configure} write. */
    public static Optional<TokenScope> findScope(Path tokensFile, CredentialOptions options) {
        Path file = tokensFile.toAbsolutePath().normalize();
        Path root = file.resolveSibling("..").normalize();
        if (!SecurityDirectory.resolveIn(root).getTokensFile().equals(file)) {
            return findFleetFile(file.resolveSibling("")).map(fleetFile -> ofFleetFile(fleetFile, file, options));
        }
        if (LocalCluster.isClusterDirectory(root)) {
            return Optional.of(ofLocalClusters(List.of(LocalCluster.open(root, options.readOptions()))));
        }
        return findFleetFile(root)
                .map(fleetFile ->
                        LocalFleet.findFleet(FleetMap.readFile(fleetFile)).isPresent()
                                ? ofLocalClusters(LocalFleet.open(root, options.readOptions())
                                        .getClusters())
                                : ofFleetFile(fleetFile, file, options));
    }

    private static Optional<Path> findFleetFile(Path directory) {
        return Optional.of(directory.resolve("fleet.json")).filter(Files::exists);
    }

    private static TokenScope ofLocalClusters(List<LocalCluster> clusters) {
        List<Member> nodes = clusters.stream()
                .flatMap(cluster -> cluster.getNodes().stream()
                        .map(node -> Member.of(
                                cluster.getOptions().getClusterName(),
                                node.id(),
                                node.host(),
                                node.httpPort(),
                                cluster)))
                .toList();
        return new TokenScope(nodes, clusters.getFirst().getCredentials(), true);
    }

    /** Completes {@code options} with the operator's token and the authority beside {@code tokensFile}. */
    private static Credentials readCredentials(Path tokensFile, CredentialOptions options) {
        SecurityDirectory files =
                new SecurityDirectory(tokensFile.toAbsolutePath().resolveSibling(""));
        Credentials credentials = options.readCredentials();
        if (credentials.tlsContext() == null && Files.exists(files.getCaFile())) {
            credentials = credentials.withCaFile(files.getCaFile());
        }
        return credentials.token() == null && Files.exists(files.getOperatorTokenFile())
                ? credentials.withTokenFile(files.getOperatorTokenFile())
                : credentials;
    }
}
