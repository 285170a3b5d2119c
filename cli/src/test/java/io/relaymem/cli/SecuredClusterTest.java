package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static io.relaymem.cli.Commands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.server.security.TokenEntry;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses three node processes with tokens and TLS through the commands, the Java client, curl and redis-cli. */
class SecuredClusterTest {
    private static final String MEMORY_TEXT = "confidential-diagnosis";

    private static Path directory;
    private static LocalCluster cluster;
    private static Path caFile;
    private static Path agentTokenFile;
    private static String agentToken;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory.resolve("cluster");
        // Before the start, so that no test waits for the nodes to reload the file.
        SecurityDirectory.resolveIn(directory).createTokens();
        agentToken = runCommand("token", "add", "--dir", directory, "--name", "agent", "--write", "team/")
                .requireOutput()
                .strip();
        agentTokenFile = Files.writeString(temporaryDirectory.resolve("agent.token"), "\uFEFF" + agentToken + "\r\n");
        runCommand(
                        "cluster",
                        "up",
                        "--dir",
                        directory,
                        "--nodes=3",
                        "--tokens",
                        "--tls",
                        "--base-port",
                        FreePorts.findBasePort())
                .requireOutput();
        cluster = LocalCluster.open(directory);
        caFile = cluster.getSecurityDirectory().getCaFile();
    }

    /** Checks what all tests together have left in the logs and metrics. */
    @AfterAll
    static void checkDiagnosticsAndDestroyCluster() throws IOException {
        try {
            for (int nodeId : cluster.getNodeIds()) {
                String log =
                        Files.readString(cluster.getLogFile(nodeId)) + Files.readString(cluster.getConsoleFile(nodeId));
                assertThat(log).doesNotContain(" ERROR ");
                assertThat(log + cluster.getAdmin(nodeId).get("/metrics").body())
                        .contains("listens on", "relaymem_requests_total")
                        .doesNotContain(
                                "rmem_",
                                "PRIVATE KEY",
                                Files.readString(directory.resolve("secret")).strip())
                        .doesNotContain(MEMORY_TEXT, HexFormat.of().formatHex(MEMORY_TEXT.getBytes(UTF_8)));
            }
        } finally {
            cluster.destroy();
        }
    }

    @Test
    void answersAHandshakeWhoseInputHasAlreadyEnded() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer clientHello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), clientHello);
        int handshakeRecordType = clientHello.get(0);

        for (int count = 0; count < 20; count++) {
            try (Socket socket =
                    new Socket(cluster.getNode(1).host(), cluster.getNode(1).respPort())) {
                socket.getOutputStream().write(clientHello.array(), 0, clientHello.position());
                socket.shutdownOutput();
                assertThat(socket.getInputStream().read()).isEqualTo(handshakeRecordType);
            }
        }
    }

    @Test
    void answersARequestThatPrecedesCloseNotify() throws IOException {
        ClusterNode node = cluster.getNode(1);
        SSLContext context = Objects.requireNonNull(cluster.getCredentials().tlsContext());
        try (HoldingSocket socket = new HoldingSocket(node.host(), node.respPort());
                SSLSocket tls = (SSLSocket)
                        context.getSocketFactory().createSocket(socket, node.host(), node.respPort(), false)) {
            tls.setSoTimeout((int) ClusterFixture.TIMEOUT.toMillis());
            tls.startHandshake();
            socket.holdOutput();
            tls.getOutputStream().write(("AUTH " + agentToken + "\r\nMEM.COUNT team/none\r\n").getBytes(UTF_8));
            tls.shutdownOutput();
            socket.sendHeldOutput();

            assertThat(new String(tls.getInputStream().readAllBytes(), UTF_8)).startsWith("+OK\r\n*2\r\n");
        }
    }

    @Test
    void javaClientWorksWithinItsPrefix() {
        try (RelaymemClient client =
                connectClient(Credentials.NONE.withCaFile(caFile).withTokenFile(agentTokenFile))) {
            client.write("team/java", Change.remember("m", MEMORY_TEXT));
            assertThat(client.recall("team/java", Query.get("m")).memories())
                    .extracting(Memory::text)
                    .containsExactly(MEMORY_TEXT);
            assertThatThrownBy(() -> client.write("other", Change.remember("m", MEMORY_TEXT)))
                    .hasMessageContaining("token 'agent' has no write access");
        }
    }

    @Test
    void javaClientNamesWrongCredentials(@TempDir Path otherDirectory) {
        SecurityDirectory otherAuthority = new SecurityDirectory(otherDirectory);
        runCommand("certificate", "--ca-dir", otherDirectory, "--hosts=127.0.0.1", "--output", otherDirectory)
                .requireOutput();
        Credentials agent = Credentials.NONE.withToken(agentToken);
        assertThatThrownBy(() -> connectClient(agent)).hasMessageContaining("requires TLS");
        assertThatThrownBy(() -> connectClient(agent.withCaFile(otherAuthority.getCaFile())))
                .hasMessageContaining("certification path");
        assertThatThrownBy(() -> connectClient(Credentials.NONE.withCaFile(caFile)))
                .hasMessageContaining("requires a token");
        assertThat(ClientOptions.DEFAULTS.withCredentials(agent).toString()).doesNotContain(agentToken);
    }

    @Test
    void stockClientsFollowRedirectsOverTls() {
        ClusterNode follower = cluster.getNode(cluster.waitForLeader(ClusterFixture.TIMEOUT) % 3 + 1);
        ProgramResult.runRedisCli(
                follower,
                "-c",
                "--tls",
                "--cacert",
                caFile.toString(),
                "-a",
                agentToken,
                "MEM.REMEMBER",
                "team/cli",
                "m",
                "REQID",
                "r",
                "TEXT",
                MEMORY_TEXT);
        assertThat(listWithCurl("https://localhost:" + follower.httpPort()).output())
                .contains(MEMORY_TEXT);
        assertThat(listWithCurl("http://127.0.0.1:" + follower.httpPort()).output())
                .contains("this port requires TLS");
    }

    @Test
    void peerPortRequiresAClientCertificate() throws IOException {
        ClusterNode node = cluster.getNode(1);
        try (Socket plaintext = new Socket(node.host(), node.peerPort())) {
            plaintext.getOutputStream().write(MEMORY_TEXT.getBytes(UTF_8));
            assertThat(plaintext.getInputStream().readAllBytes()).isEmpty();
        }
        SSLContext context = Objects.requireNonNull(cluster.getCredentials().tlsContext());
        try (Socket anonymous = context.getSocketFactory().createSocket(node.host(), node.peerPort())) {
            assertThatThrownBy(anonymous.getInputStream()::read).hasMessageContaining("certificate_required");
        }
    }

    @Test
    void migrationNeedsTheOperatorToken() {
        String endpoint = "--endpoint=https://127.0.0.1:" + cluster.getNode(1).httpPort();
        assertOneLineError(runCommand("migrate", "start", endpoint, "--token-file", agentTokenFile), "--ca-file");
        assertOneLineError(runCommand("migrate", "start", endpoint, "--ca-file", caFile), "UNAUTHENTICATED");
        assertOneLineError(
                runCommand("migrate", "start", endpoint, "--ca-file", caFile, "--token-file", agentTokenFile),
                "FORBIDDEN",
                "operator");

        Map<String, String> environment = Map.of(
                "RELAYMEM_CA_FILE",
                caFile.toString(),
                "RELAYMEM_TOKEN",
                Objects.requireNonNull(cluster.getCredentials().token()));
        assertThat(Commands.runWithEnvironment(environment, "migrate", "start", endpoint)
                        .requireOutput())
                .contains("phase shadow");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "migrate check",
                "leader transfer",
                "compact",
                "recover declare-current --node=1",
                "namespaces",
                "bench --workload=steady"
            })
    void tokenFileOverridesTheOperatorTokenOfTheDirectory(String command, @TempDir Path tokenDirectory)
            throws IOException {
        Path tokenFile = Files.writeString(tokenDirectory.resolve("token"), "unknown");

        ProgramResult result = runCommand(Stream.concat(
                        Arrays.stream(command.split(" ")), Stream.of("--dir", directory, "--token-file", tokenFile))
                .toArray());

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.output() + result.errorOutput()).contains("the token is unknown");
    }

    @Test
    void refusalsNameTheMissingOption() {
        String address = "--address=127.0.0.1:" + cluster.getNode(1).respPort();
        assertOneLineError(runCommand("namespaces", address), "--ca-file");
        assertOneLineError(runCommand("namespaces", address, "--ca-file", caFile), "--token-file");
        assertOneLineError(
                runCommand("namespaces", "--dir", directory, "--token-file", agentTokenFile), "give a prefix");
        assertOneLineError(
                runCommand(
                        "namespaces",
                        "--address=127.0.0.1:" + cluster.getNode(1).httpPort(),
                        "--ca-file",
                        caFile),
                "an HTTP port");
    }

    @ParameterizedTest
    @ValueSource(strings = {"resp", "http"})
    void benchUsesTheCredentialsOfItsDirectory(String protocol) {
        assertThat(runCommand(
                                "bench",
                                "--dir",
                                directory,
                                "--protocol",
                                protocol,
                                "--workload=steady",
                                "--rate=100",
                                "--duration=1",
                                "--threads=1",
                                "--set=warmup_seconds=0",
                                "--set=connections=6",
                                "--set=namespaces=[{\"count\":2,\"memories\":20,\"traffic_weight\":1}]")
                        .requireOutput())
                .contains("0 wrong");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"secret", "security/operator.token", "security/tokens.json", "security/ca.key", "node1/node.key"
            })
    void createsSecretFilesForTheOwnerOnly(String file) throws IOException {
        assertThat(Files.getPosixFilePermissions(directory.resolve(file)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void addsListsAndRevokesTokens(@TempDir Path tokensDirectory) throws IOException {
        Path file = tokensDirectory.resolve("new/tokens.json");
        String token = runCommand("token", "add", "--file", file, "--name=a", "--read", "", "--json")
                .requireJson()
                .get("token")
                .asText();
        runCommand("token", "add", "--file", file, "--name=b", "--operator").requireOutput();
        assertThat(Files.readString(file)).contains(TokenEntry.hashToken(token)).doesNotContain(token);
        assertOneLineError(runCommand("token", "add", "--file", file, "--name=a"), "exists already");
        assertOneLineError(
                runCommand("token", "revoke", "--file", file, "--name=b"), "no node has confirmed", "--endpoint");
        assertOneLineError(runCommand("token", "revoke", "--file", file, "--name=c"), "no token named");
        assertThat(runCommand("token", "list", "--file", file).requireOutput()).isEqualTo("a: read [\"\"], write []\n");
    }

    private static RelaymemClient connectClient(Credentials credentials) {
        return RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(credentials),
                "127.0.0.1:" + cluster.getNode(1).respPort());
    }

    private static ProgramResult listWithCurl(String baseUrl) {
        return ProgramResult.runProgram(new ProcessBuilder(
                "curl",
                "-sS4",
                "--noproxy",
                "*",
                "--cacert",
                caFile.toString(),
                "--oauth2-bearer",
                agentToken,
                "-d",
                "{\"namespace\":\"team/cli\"}",
                baseUrl + "/v1/list"));
    }
}
