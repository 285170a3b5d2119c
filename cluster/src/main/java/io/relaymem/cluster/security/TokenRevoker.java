package io.relaymem.cluster.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.ErrorCode;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.ConfigException;
import io.relaymem.config.PathChecks;
import io.relaymem.server.security.RevocationFile;
import io.relaymem.server.security.Revocations;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.storage.DataDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Revokes a token in its file and on every node. It is idempotent, and needs no quorum. */
public final class TokenRevoker {
    private static final int CONCURRENCY = 100;

    /** Long enough for a node to load an operator token that was added just before. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final TokenScope scope;
    private final List<String> tokenHashes;
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final Queue<JsonNode> confirmations = new ConcurrentLinkedQueue<>();

    private volatile boolean hasNodeWithoutRevocations;

    private TokenRevoker(TokenScope scope, List<String> tokenHashes) {
        this.scope = scope;
        this.tokenHashes = tokenHashes;
    }

    /** Returns only if every node has stored the revocation. {@code scope} is null if the nodes are unknown. */
    public static void revokeToken(Path tokensFile, String name, @Nullable TokenScope scope) {
        TokenFileEditor editor = new TokenFileEditor(tokensFile);
        List<String> tokenHashes = editor.findHashes(name);
        String ownToken = scope == null ? null : scope.credentials().token();
        if (ownToken != null && tokenHashes.contains(TokenEntry.hashToken(ownToken))) {
            throw new ClusterException(
                    "this command authenticates with token \"" + name
                            + "\"; add another with `relaymem token add --operator`, and write it to operator.token or pass it in --token-file");
        }
        if (scope == null) {
            editor.markRevoked(tokenHashes);
            throw new ClusterException(
                    "token \"%s\" is revoked in %s, but no node has confirmed that; repeat the command with --fleet or --endpoint"
                            .formatted(name, tokensFile));
        }
        TokenRevoker revoker = new TokenRevoker(scope, tokenHashes);
        List<String> failures = revoker.revokeOnAllNodes();
        if (revoker.hasNodeWithoutRevocations) {
            throw new ClusterException(
                    ("nodes of release 0.1.0 can neither store a revocation nor read a tokens file with one, so %s is unchanged;"
                                    + " run that release's `token revoke`, or upgrade them and repeat the command: %s")
                            .formatted(tokensFile, String.join("; ", failures)));
        }
        editor.markRevoked(tokenHashes);
        if (!failures.isEmpty()) {
            throw new ClusterException(
                    "these nodes may still accept token \"%s\"; repeat the command until it succeeds: %s"
                            .formatted(name, String.join("; ", failures)));
        }
    }

    /** The confirmations name the nodes behind an entry point, and replacements that a fleet file does not list yet. */
    private List<String> revokeOnAllNodes() {
        Set<String> contacted = new HashSet<>();
        List<TokenScope.Member> nodes = scope.nodes();
        while (!nodes.isEmpty()) {
            nodes.forEach(node -> contacted.add(formatKey(node)));
            ParallelTasks.runAll(nodes, CONCURRENCY, this::revokeOnNode);
            nodes = confirmations.stream()
                    .flatMap(TokenRevoker::listPeers)
                    .filter(node -> !contacted.contains(formatKey(node)))
                    .distinct()
                    .toList();
        }
        if (!scope.listsAllClusters()
                && confirmations.stream()
                        .anyMatch(reply -> reply.path("fleet_member").asBoolean())) {
            failures.add("the other clusters of the fleet (use --fleet instead of --endpoint)");
        }
        return failures.stream().sorted().toList();
    }

    private void revokeOnNode(TokenScope.Member node) {
        try {
            LocalCluster cluster = node.localCluster();
            if (cluster != null && !cluster.isRunning(node.id())) {
                revokeOnStoppedNode(cluster.getNode(node.id()).dataDir());
            } else {
                revokeOnRunningNode(node);
            }
        } catch (ClusterException | ConfigException e) {
            failures.add(node.formatName() + " (" + e.getMessage() + ")");
        }
    }

    private void revokeOnRunningNode(TokenScope.Member node) {
        AdminClient admin = new AdminClient(node.host(), node.httpPort(), scope.credentials());
        try {
            tokenHashes.forEach(tokenHash -> acceptConfirmation(node, requestRevocation(admin, tokenHash)));
        } catch (AdminException e) {
            if (e.getCode().equals(ErrorCode.NOT_FOUND.name())) {
                hasNodeWithoutRevocations = true;
            }
            throw e;
        }
    }

    private void acceptConfirmation(TokenScope.Member node, JsonNode confirmation) {
        confirmations.add(confirmation);
        String clusterName = confirmation.path("cluster").asText();
        int nodeId = confirmation.path("node").asInt();
        if (node.clusterName() != null && !(clusterName.equals(node.clusterName()) && nodeId == node.id())) {
            throw new ClusterException("has the address of node " + nodeId + " of " + clusterName);
        }
    }

    /** A node without a data directory serves nothing before its peers have sent it their revocations. */
    private void revokeOnStoppedNode(Path dataDirectory) {
        if (PathChecks.isPresent(dataDirectory)) {
            if (!PathChecks.isPresent(dataDirectory.resolve(DataDirectory.WAL_MANIFEST))) {
                throw new ClusterException(dataDirectory + " has no data files; mount its volume, or start the node");
            }
            new RevocationFile(dataDirectory).addRevocations(Revocations.ofHashes(tokenHashes));
        }
    }

    private static JsonNode requestRevocation(AdminClient admin, String tokenHash) {
        return Polling.retryCall(RETRY_TIMEOUT, RETRY_INTERVAL, _ -> true, () -> admin.revokeToken(tokenHash));
    }

    private static Stream<TokenScope.Member> listPeers(JsonNode confirmation) {
        return confirmation
                .path("nodes")
                .valueStream()
                .filter(node -> !node.path("id").equals(confirmation.path("node")))
                .map(node -> new TokenScope.Member(
                        confirmation.path("cluster").asText(),
                        node.path("id").asInt(),
                        node.path("host").asText(),
                        node.path("http_port").asInt(),
                        null));
    }

    /** Includes the name, because a confirmation from an address counts only for the node that sent it. */
    private static String formatKey(TokenScope.Member node) {
        return node.formatName() + " at " + HostAndPort.fromParts(node.host(), node.httpPort());
    }
}
