package io.relaymem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.RequestException;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.NamespaceUsage;
import io.relaymem.client.Quota;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Usage and quotas through each interface, on a fleet of two clusters with tokens. Each test has its own prefix. */
class UsageCommandTest {
    @TempDir
    private static Path directory;

    private static LocalFleet fleet;
    private static LocalCluster firstCluster;
    private static RelaymemClient client;

    @BeforeAll
    static void startFleet() {
        runCommand(
                        "fleet",
                        "up",
                        "--clusters=2",
                        "--nodes=3",
                        "--phase=raft",
                        "--tokens",
                        "--base-port=" + FreePorts.findBasePort(2))
                .requireOutput();
        fleet = LocalFleet.open(directory);
        firstCluster = fleet.getClusters().getFirst();
        client = connectClient(fleet.getCredentials());
    }

    @AfterAll
    static void destroyFleet() {
        client.close();
        fleet.destroy();
    }

    /** The hash tag "b" belongs to the first cluster, and "a" to the second. */
    @Test
    void ranksTheNamespacesOfAllClustersByBytes() {
        rememberText("size/{b}small", "m", 100);
        rememberText("size/{a}\u001b[2Jlarge", "m", 3_000);
        rememberText("size/{b}medium", "m1", 500);
        rememberText("size/{b}medium", "m2", 500);

        List<NamespaceUsage> largest = client.getUsageClient().fetchLargestNamespaces("size/", 2);
        JsonNode report =
                runCommand("usage", "--prefix=size/", "--limit=2", "--json").requireJson();

        assertThat(largest).extracting(NamespaceUsage::memories).containsExactly(1L, 2L);
        assertThat(largest.getFirst().bytes()).isBetween(3_000L, 3_100L);
        assertThat(report.findValuesAsText("namespace")).containsExactly("size/{a}\u001b[2Jlarge", "size/{b}medium");
        assertThat(runCommand("usage", "--prefix=size/").requireOutput())
                .hasLineCount(4)
                .doesNotContain("\u001b");
        for (int nodeId : firstCluster.getNodeIds()) {
            assertThat(postUntilSuccess(
                            firstCluster.getAdmin(nodeId), "/v1/usage", "{\"prefix\":\"size/\",\"limit\":1}"))
                    .hasToString("{\"namespaces\":[{\"namespace\":\"size/{b}medium\",\"bytes\":1082,\"memories\":2}]}");
        }
    }

    @Test
    void sumsTheRequestsOfAllNodes() {
        // Only the sum over the nodes puts "spread" first.
        for (int nodeId : firstCluster.getNodeIds()) {
            sendRecalls(nodeId, "load/{b}spread", 20);
        }
        sendRecalls(1, "load/{b}local", 30);

        // A report omits a node that does not serve at that moment.
        Polling.waitUntil("the sums of the command", ClusterFixture.TIMEOUT, () -> {
            JsonNode report = runCommand("usage", "--prefix=load/", "--by=requests", "--json")
                    .requireJson();
            return report.findValuesAsText("namespace").equals(List.of("load/{b}spread", "load/{b}local"));
        });
        Polling.waitUntil(
                "the sums of the client",
                ClusterFixture.TIMEOUT,
                () -> client.getUsageClient().fetchBusiestNamespaces("load/", 1).stream()
                        .anyMatch(usage -> usage.namespace().equals("load/{b}spread") && usage.requests() >= 60));
        JsonNode slots = postUntilSuccess(firstCluster.getAdmin(1), "/v1/usage/slots", "");
        assertThat(slots.get("requests")
                        .get(HashSlots.computeSlot("b".getBytes(UTF_8)))
                        .asLong())
                .isGreaterThanOrEqualTo(50);
    }

    @Test
    void userAtALimitRecallsAndForgetsAndOthersWrite() {
        runCommand("quota", "set", "--prefix=each/", "--max-bytes=2k").requireOutput();
        for (String namespace : List.of("each/{a}", "each/{b}")) {
            rememberText(namespace, "m1", 1_500);

            assertQuotaExceeded(namespace, "max_bytes of the quota for prefix 'each/'");
            assertThat(client.get(namespace, "m1")).isPresent();
            rememberText(namespace + "other", "m1", 1_500);
        }
        String remember = MemoryRequests.createRemember("m2", "x".repeat(1_500))
                .put("namespace", "each/{b}")
                .toString();
        for (int nodeId : firstCluster.getNodeIds()) {
            Polling.waitUntil(
                    "the status 507",
                    ClusterFixture.TIMEOUT,
                    () -> firstCluster
                                    .getAdmin(nodeId)
                                    .post("/v1/remember", remember)
                                    .statusCode()
                            == 507);
        }

        client.write("each/{a}", Change.forget("m1"));
        rememberText("each/{a}", "m2", 1_500);
        assertThat(runCommand("quota", "remove", "--prefix=each").errorOutput())
                .contains("no quota has the prefix \"each\"");
        ProgramResult removal = runCommand("quota", "remove", "--prefix=each/");
        removal.requireOutput();
        assertThat(removal.errorOutput()).doesNotContain("no quota");
        rememberText("each/{b}", "m2", 1_500);
    }

    @Test
    void totalOfAPrefixSurvivesACompactionAndARestartAndIsInBackups(@TempDir Path scratchDirectory) {
        rememberText("all/{b}1", "m1", 1_500);
        client.getUsageClient().setQuota("all/", null, 4_000L);
        rememberText("all/{b}2", "m1", 1_500);
        Path backupFile = scratchDirectory.resolve("c1.backup");
        Commands.runCommand("backup", "create", "--dir", firstCluster.getDirectory(), "--file", backupFile)
                .requireOutput();
        Commands.runCommand("compact", "--dir", firstCluster.getDirectory()).requireOutput();
        firstCluster.stopNode(3);
        firstCluster.startNode(3);
        firstCluster.waitUntilServing(ClusterFixture.TIMEOUT);

        assertQuotaExceeded("all/{b}3", "max_total_bytes of the quota for prefix 'all/'");
        assertThat(client.getUsageClient().fetchQuotas()).contains(new Quota("all/", null, 4_000L, 3_084L, 2));
        assertThat(Polling.retryAdminCall(
                                ClusterFixture.TIMEOUT,
                                () -> firstCluster.getAdmin(3).get("/v1/quotas").requireSuccess())
                        .findValuesAsText("total_bytes"))
                .contains("3084");
        assertThat(firstCluster.checkDigests().hasDifference()).isFalse();
        Path restored = scratchDirectory.resolve("restored");
        try {
            Commands.runCommand(
                            "cluster",
                            "up",
                            "--dir",
                            restored,
                            "--restore",
                            backupFile,
                            "--nodes=3",
                            "--base-port=" + FreePorts.findBasePort())
                    .requireOutput();
            assertThat(Commands.runCommand("quota", "list", "--dir", restored).requireOutput())
                    .containsPattern("\"all/\" +- +4000 +3084 +1");
        } finally {
            LocalCluster.findCluster(restored).ifPresent(LocalCluster::destroy);
        }
    }

    @Test
    void tenantSeesOnlyItsOwnUsageAndChangesNoQuota() {
        rememberText("tenant/{b}", "m", 10);
        rememberText("neighbor/{b}", "m", 10);
        String token = Commands.runCommand(
                        "token", "add", "--dir", directory, "--name=tenant", "--write=tenant/", "--json")
                .requireJson()
                .get("token")
                .asText();
        Credentials credentials = Credentials.NONE.withToken(token);
        for (LocalCluster cluster : fleet.getClusters()) {
            for (ClusterNode node : cluster.getNodes()) {
                AdminClient admin = new AdminClient(node.host(), node.httpPort(), credentials);
                Polling.waitUntil(
                        "the token",
                        ClusterFixture.TIMEOUT,
                        () -> admin.get("/v1/status").statusCode() == 200);
                assertThat(admin.post("/v1/quota", "{\"prefix\":\"\",\"remove\":true}")
                                .statusCode())
                        .isEqualTo(403);
                assertThat(admin.post("/v1/usage/slots", "").statusCode()).isEqualTo(403);
                assertThat(admin.get("/v1/quotas").statusCode()).isEqualTo(403);
            }
        }

        try (RelaymemClient tenant = connectClient(credentials)) {
            assertThat(tenant.getUsageClient().fetchLargestNamespaces("", 100))
                    .extracting(NamespaceUsage::namespace)
                    .containsExactly("tenant/{b}");
            assertThat(tenant.getUsageClient().fetchBusiestNamespaces("neighbor/", 100))
                    .isEmpty();
            assertThatThrownBy(() -> tenant.getUsageClient().removeQuota("tenant/"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            usage | {"limit":0}                       | limit must be from 1 to 1000
            usage | {"by":"size"}                     | by must be 'bytes' or 'requests'
            quota | {"max_bytes":1}                   | prefix is required
            quota | {"prefix":"a"}                    | max_bytes, max_total_bytes or remove is required
            quota | {"prefix":"a","max_bytes":-1}     | max_bytes must be at least 0
            quota | {"prefix":"a","max_bytes":"10m"}  | max_bytes must be a 64-bit integer
            """)
    void refusesAnInvalidRequest(String endpoint, String body, String expectedMessage) {
        AdminResponse response = firstCluster.getAdmin(1).post("/v1/" + endpoint, body);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.parseJson().at("/error/message").asText()).contains(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MEM.QUOTA                         | prefix is required
            MEM.QUOTA a MAXBYTES              | MAXBYTES needs a value
            MEM.QUOTA a MAXBYTES 1 maxbytes 2 | MAXBYTES is given twice
            MEM.USAGE TOP 1                   | unknown option 'TOP'
            """)
    void refusesAnInvalidCommand(String command, String expectedMessage) {
        String[] arguments = ("--no-auth-warning -a " + fleet.getCredentials().token() + " " + command).split(" ");

        assertThat(String.join("", ProgramResult.runRedisCli(firstCluster.getNode(1), arguments)))
                .contains(expectedMessage);
    }

    private static void assertQuotaExceeded(String namespace, String expectedMessage) {
        // The client reports a refusal after an unanswered attempt as OUTCOME_UNKNOWN.
        RequestException refusal = Polling.waitForValue(
                "a definite refusal",
                ClusterFixture.TIMEOUT,
                () -> Optional.of(assertThrows(RequestException.class, () -> rememberText(namespace, "m2", 1_500)))
                        .filter(error -> error.getCode() != ErrorCode.OUTCOME_UNKNOWN));
        assertThat(refusal)
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUOTA_EXCEEDED)
                .hasMessageContaining(expectedMessage);
    }

    private static void sendRecalls(int nodeId, String namespace, int count) {
        String get = MemoryRequests.createGet("m").put("namespace", namespace).toString();
        IntStream.range(0, count).forEach(_ -> postUntilSuccess(firstCluster.getAdmin(nodeId), "/v1/get", get));
    }

    private static JsonNode postUntilSuccess(AdminClient admin, String path, String body) {
        return Polling.retryAdminCall(
                ClusterFixture.TIMEOUT, () -> admin.post(path, body).requireSuccess());
    }

    private static void rememberText(String namespace, String id, int textLength) {
        client.write(namespace, Change.remember(id, "x".repeat(textLength)));
    }

    private static RelaymemClient connectClient(Credentials credentials) {
        return RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(credentials).withTimeout(ClusterFixture.TIMEOUT),
                firstCluster.getNode(1).formatRespAddress());
    }

    private static ProgramResult runCommand(String... arguments) {
        return Commands.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory))
                .toArray());
    }
}
