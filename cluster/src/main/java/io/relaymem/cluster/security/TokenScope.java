package io.relaymem.cluster.security;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.api.Credentials;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that accept the tokens of one file, and an operator's credentials for them.
 *
 * @param listsAllClusters false if {@code nodes} is only an entry point to one cluster
 */
public record TokenScope(List<Member> nodes, Credentials credentials, boolean listsAllClusters) {
    /**
     * One node.
     *
     * @param clusterName null for an entry point, which may be any node
     * @param localCluster null unless a directory on this machine holds the node
     */
    public record Member(
            @Nullable String clusterName,
            int id,
            String host,
            int httpPort,
            @Nullable LocalCluster localCluster) {
        String formatName() {
            return clusterName == null ? "the node at --endpoint" : clusterName + " node " + id;
        }
    }

    public static TokenScope ofEndpoint(String host, int httpPort, Path tokensFile, CredentialOptions options) {
        return new TokenScope(
                List.of(new Member(null, 0, host, httpPort, null)), readCredentials(tokensFile, options), false);
    }

    public static TokenScope ofFleetFile(Path fleetFile, Path tokensFile, CredentialOptions options) {
        List<Member> nodes = FleetMap.readFile(fleetFile).clusters().stream()
                .flatMap(TokenScope::listRemoteMembers)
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
            LocalCluster cluster = LocalCluster.open(root, options.readOptions());
            return Optional.of(new TokenScope(listLocalMembers(cluster).toList(), cluster.getCredentials(), true));
        }
        return findFleetFile(root)
                .map(fleetFile -> LocalFleet.findFleet(fleetFile, options.readOptions())
                        .map(TokenScope::ofLocalFleet)
                        .orElseGet(() -> ofFleetFile(fleetFile, file, options)));
    }

    private static Optional<Path> findFleetFile(Path directory) {
        return Optional.of(directory.resolve("fleet.json")).filter(Files::exists);
    }

    /** The nodes of a cluster whose directory is absent may still run, so they must confirm like remote ones. */
    private static TokenScope ofLocalFleet(LocalFleet fleet) {
        List<Member> nodes = fleet.readMap().clusters().stream()
                .flatMap(entry -> fleet.getClusters().stream()
                        .filter(cluster -> cluster.getDirectory().endsWith(entry.name()))
                        .findFirst()
                        .map(TokenScope::listLocalMembers)
                        .orElseGet(() -> listRemoteMembers(entry)))
                .toList();
        return new TokenScope(nodes, fleet.getCredentials(), true);
    }

    private static Stream<Member> listRemoteMembers(FleetCluster cluster) {
        return cluster.listMembers().stream()
                .map(node -> new Member(cluster.name(), node.id(), node.host(), node.httpPort(), null));
    }

    private static Stream<Member> listLocalMembers(LocalCluster cluster) {
        return cluster.getNodes().stream()
                .map(node -> new Member(
                        cluster.getOptions().getClusterName(), node.id(), node.host(), node.httpPort(), cluster));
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
