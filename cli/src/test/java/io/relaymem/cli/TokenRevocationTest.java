package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static io.relaymem.cli.Commands.runCommand;
import static io.relaymem.cli.support.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.PrivateFiles;
import io.relaymem.server.security.TokenEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Each node has its own copy of the tokens file, as on separate machines, and no test updates those copies. */
@ShortWarmup
class TokenRevocationTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Map<String, String> tokensByName = new HashMap<>();
    private LocalCluster cluster;

    @Test
    void revocationHoldsOnEveryNodeOrNamesTheOthers(@TempDir Path backupDirectory) throws IOException {
        startCluster("first", "second", "third");

        revokeDespiteUnreadableFiles("first");
        revokeWhileANodeIsPaused("second");
        revokeWhileANodeIsStopped("third");

        cluster.getDisk(1).wipe();
        assertOneLineError(revokeToken("third"), "c1 node 1", "has no data files");
        cluster.getDisk(2).corrupt(1);
        cluster.killNodes(3);
        for (int nodeId : List.of(1, 2)) {
            cluster.startNode(nodeId);
            Polling.waitUntil("the refusal of all tokens", TIMEOUT, () -> requestStatusCode(nodeId, "third") == 503);
            if (nodeId == 1) {
                assertStaleNodeConfirmsNoRevocation(nodeId);
            }
            cluster.killNodes(nodeId);
        }
        cluster.startNodes(1, 2, 3);
        for (int nodeId : List.of(1, 2)) {
            Polling.waitUntil(
                    "the revocations of node 3",
                    TIMEOUT,
                    () -> tokensByName.keySet().stream().allMatch(name -> requestStatusCode(nodeId, name) == 401));
        }
        assertOneLineError(revokeToken("operator"), "authenticates with token \"operator\"");
        assertThat(cluster.getStatuses()).hasSize(3);

        restoreWithOutdatedTokensFile(backupDirectory.resolve("backup"));
        assertThat(cluster.getNodeIds()).noneMatch(nodeId -> acceptsToken(nodeId, "third"));
    }

    private void restoreWithOutdatedTokensFile(Path backupFile) throws IOException {
        // Two of the three disks are lost.
        cluster.getAdmin(1).declareCurrent();
        cluster.waitUntilServing(TIMEOUT);
        runCommand("backup", "create", "--dir", fixture.getDirectory(), "--file", backupFile)
                .requireOutput();
        SecurityDirectory security = cluster.getSecurityDirectory();
        Map<Path, String> outdatedFiles = Map.of(
                security.getTokensFile(), Files.readString(getTokensFile(3)),
                security.getOperatorTokenFile(), Files.readString(security.getOperatorTokenFile()));
        cluster.destroy();
        outdatedFiles.forEach(PrivateFiles::writeText);
        runCommand(
                        "cluster",
                        "up",
                        "--dir",
                        fixture.getDirectory(),
                        "--restore",
                        backupFile,
                        "--nodes=3",
                        "--tokens",
                        "--base-port=" + FreePorts.findBasePort())
                .requireOutput();
        cluster = LocalCluster.open(fixture.getDirectory());
        assertThat(runCommand("cluster", "status", "--dir", fixture.getDirectory())
                        .requireOutput())
                .contains("has an outdated tokens_file");
    }

    private void revokeDespiteUnreadableFiles(String name) throws IOException {
        Files.writeString(getTokensFile(1), "{\"version\": 1, \"tok");
        Files.delete(getTokensFile(2));
        try (Jedis connection =
                new Jedis(cluster.getNode(1).host(), cluster.getNode(1).respPort(), (int) TIMEOUT.toMillis())) {
            connection.auth(tokensByName.get(name));
            revokeToken(name).requireOutput();
            assertThatThrownBy(connection::ping).hasMessageContaining("revoked");
        }
        assertThat(cluster.getNodeIds())
                .noneMatch(nodeId -> acceptsToken(nodeId, name))
                .allMatch(nodeId -> acceptsToken(nodeId, "second"));
        for (int nodeId : List.of(1, 2)) {
            Polling.waitUntil(
                    "the metric",
                    TIMEOUT,
                    () -> cluster.getAdmin(nodeId).get("/metrics").body().contains("\nrelaymem_tokens_file_invalid 1"));
        }
        assertThat(runCommand("cluster", "status", "--dir", fixture.getDirectory())
                        .requireOutput())
                .contains(
                        "node 1 cannot read or parse its tokens_file",
                        "node 2 cannot read",
                        "node 3 has an outdated tokens_file");
        for (int nodeId : List.of(1, 2)) {
            PrivateFiles.writeText(getTokensFile(nodeId), Files.readString(getTokensFile(3)));
        }
    }

    private void revokeWhileANodeIsPaused(String name) {
        cluster.pauseNode(2);
        ProgramResult result = revokeToken(name);
        assertOneLineError(result, "may still accept", "c1 node 2");
        assertThat(result.errorOutput()).doesNotContain("node 1", "node 3");
        cluster.killNodes(2);
        cluster.startNode(2);
        cluster.waitUntilServing(TIMEOUT);
        assertThat(acceptsToken(2, name)).isFalse();
        revokeToken(name).requireOutput();
    }

    /** Leaves only node 3 running. */
    private void revokeWhileANodeIsStopped(String name) {
        cluster.killNodes(3);
        revokeToken(name).requireOutput();
        cluster.killNodes(1, 2);
        cluster.startNode(3);
        assertThat(tokensByName.keySet()).noneMatch(revokedName -> acceptsToken(3, revokedName));
    }

    /** A token that is added while the node runs needs no peer. */
    private void assertStaleNodeConfirmsNoRevocation(int nodeId) {
        String token = runCommand("token", "add", "--file", getTokensFile(nodeId), "--name", "added", "--operator")
                .requireOutput()
                .strip();
        ClusterNode node = cluster.getNode(nodeId);
        AdminClient admin = new AdminClient(node.host(), node.httpPort(), Credentials.NONE.withToken(token));
        Polling.waitUntil(
                "the added token", TIMEOUT, () -> admin.get("/v1/status").statusCode() == 200);

        assertThatThrownBy(() -> admin.revokeToken(TokenEntry.hashToken("unused")))
                .hasMessageContaining("volume may not be mounted");
    }

    private void startCluster(String... tokenNames) throws IOException {
        cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(3).tokens(true));
        cluster.killNodes(1, 2, 3);
        for (String name : tokenNames) {
            tokensByName.put(
                    name,
                    runCommand("token", "add", "--dir", fixture.getDirectory(), "--name", name)
                            .requireOutput()
                            .strip());
        }
        for (int nodeId : cluster.getNodeIds()) {
            Path configFile = cluster.getConfigFile(nodeId);
            Files.copy(cluster.getSecurityDirectory().getTokensFile(), getTokensFile(nodeId));
            Files.writeString(
                    configFile, Files.readString(configFile).replace("../security/tokens.json", "tokens.json"));
        }
        cluster.startNodes(1, 2, 3);
    }

    private ProgramResult revokeToken(String name) {
        return runCommand("token", "revoke", "--dir", fixture.getDirectory(), "--name", name);
    }

    private boolean acceptsToken(int nodeId, String name) {
        int statusCode = requestStatusCode(nodeId, name);
        assertThat(statusCode).isIn(200, 401);
        return statusCode == 200;
    }

    private int requestStatusCode(int nodeId, String name) {
        ClusterNode node = cluster.getNode(nodeId);
        return new AdminClient(node.host(), node.httpPort(), Credentials.NONE.withToken(tokensByName.get(name)))
                .get("/v1/status")
                .statusCode();
    }

    private Path getTokensFile(int nodeId) {
        return cluster.getConfigFile(nodeId).resolveSibling("tokens.json");
    }
}
