package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.output.TextReports;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Replaces the credentials of three running processes and of their client. Any failed request fails the test. */
class CredentialRotationTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private RelaymemClient client;

    @Test
    void credentialsRotateWithoutAnError() throws IOException {
        cluster = fixture.startCluster(ClusterOptions.builder()
                .nodeCount(3)
                .phase(Phase.RAFT)
                .tokens(true)
                .tls(true));
        client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withTimeout(ClusterFixture.TIMEOUT).withCredentials(cluster.getCredentials()),
                "127.0.0.1:" + cluster.getNode(1).respPort());
        try (RelaymemClient _ = client) {
            sendWrite();
            rotateToken();
            rotateSecret();
            rotateCertificate();
        }
    }

    private void rotateToken() {
        String token = Commands.runCommand(
                        "token", "add", "--dir", cluster.getDirectory(), "--name", "next", "--operator")
                .requireOutput();
        PrivateFiles.writeText(cluster.getSecurityDirectory().getOperatorTokenFile(), token);
        cluster = LocalCluster.open(cluster.getDirectory());
        waitUntil(
                "the nodes load the token",
                () -> cluster.getNodeIds().stream()
                        .allMatch(nodeId ->
                                cluster.getAdmin(nodeId).get("/v1/status").statusCode() == 200));

        Commands.runCommand("token", "revoke", "--dir", cluster.getDirectory(), "--name", "operator")
                .requireOutput();

        sendWrite();
    }

    /** Node 1 restarts with only the new secret, while its peers, which started with only the old one, have both. */
    private void rotateSecret() throws IOException {
        PrivateFiles.writeText(
                cluster.getDirectory().resolve("secret.next"), SecurityDirectory.generateClusterSecret());
        Path configFile = cluster.getConfigFile(1);
        Files.writeString(configFile, Files.readString(configFile).replace("/secret\"", "/secret.next\""));
        assertThat(configFile).content().contains("secret.next");

        cluster.stopNode(1);
        cluster.startNode(1);

        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        sendWrite();
    }

    private void rotateCertificate() {
        Path nodeDirectory = cluster.getConfigFile(2).getParent();
        PrivateFiles.writeText(nodeDirectory.resolve("node.pem"), "incomplete");
        waitUntil(
                "a warning of the invalid file",
                () -> getStatusText().contains("node 2 cannot load its changed TLS files"));

        Instant expiry = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 10);
        cluster.getSecurityDirectory().issueCertificate(List.of("127.0.0.1"), nodeDirectory, expiry);
        waitUntil(
                "a warning of the expiry",
                () -> cluster.getAdmin(2).getStatus().json().toString().contains("valid only until " + expiry));
        assertThat(cluster.getAdmin(2).get("/metrics").body())
                .contains("certificate_expiry_timestamp_seconds " + (double) expiry.getEpochSecond());
        waitUntil("the expiry", () -> getStatusText().contains("its certificate has expired"));

        cluster.getSecurityDirectory().issueCertificate(List.of("127.0.0.1"), nodeDirectory);

        waitUntil("the renewal", () -> !getStatusText().contains("Warning"));
        sendWrite();
    }

    private void sendWrite() {
        assertThat(client.write("user", Change.forget("memory")).index()).isPositive();
    }

    /** Each call makes new connections. */
    private String getStatusText() {
        return TextReports.formatCluster(
                LocalCluster.open(cluster.getDirectory()).getClusterStatus());
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        Polling.waitUntil(description, ClusterFixture.TIMEOUT, () -> {
            Polling.sleepMillis(200);
            return condition.getAsBoolean();
        });
    }
}
