package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.upgrade.ReleaseFixture;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.storage.snapshot.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the files that a release wrote, and expects its answers. {@code src/test/fixtures} has their generator. */
@ShortWarmup
class ReleaseFixtureTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final List<String> RELEASES = List.of("f513f7e", "c1a6d1b", "1da26b19");

    @RegisterExtension
    final ClusterFixture archive = new ClusterFixture();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    static Stream<Arguments> listFixtures() {
        return RELEASES.stream()
                .flatMap(release -> Stream.of(Arguments.of(release, "shadow"), Arguments.of(release, "raft")));
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void dataDirectoriesOpenWithEveryMemoryAndRequestId(String release, String phase) throws IOException {
        JsonNode expected = extractArchive(release, phase);
        ReleaseFixture.installCluster(archive.getDirectory(), fixture.getDirectory());

        assertThat(runOnCluster("cluster", "up")).startsWith("phase " + phase);
        assertReleasedState(release, expected);
        assertReleasedTokens(expected);

        // The state must also survive its conversion to the current formats.
        new MemoryRequests(LocalCluster.open(fixture.getDirectory())).rememberText("new", "after the upgrade");
        runOnCluster("migrate", "handoff");
        assertThat(runOnCluster("cluster", "finalize-upgrade")).contains("Raising the cluster version");
        // This start replays the released entries and then the change of the version.
        runOnCluster("cluster", "down");
        runOnCluster("cluster", "up");
        assertReleasedState(release, expected);
        Commands.runCommand("compact", "--dir", fixture.getDirectory()).requireOutput();
        runOnCluster("cluster", "down");
        installTokensFileBeforeRevocation(expected);
        runOnCluster("cluster", "up");
        assertReleasedState(release, expected);
        assertReleasedTokens(expected);
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void backupRestoresEveryMemoryAndRequestId(String release, String phase) throws IOException {
        JsonNode expected = extractArchive(release, phase);

        Commands.runCommand(
                        "cluster",
                        "up",
                        "--dir=" + fixture.getDirectory(),
                        "--restore=" + archive.getDirectory().resolve("backup"),
                        "--nodes=3",
                        "--tokens",
                        "--phase=" + phase,
                        "--base-port=" + FreePorts.findBasePort())
                .requireOutput();

        assertReleasedState(release, expected);
        if (expected.has("tokens")) {
            Files.copy(
                    archive.getDirectory().resolve("cluster/security/operator.token"),
                    fixture.getDirectory().resolve("security/operator.token"),
                    StandardCopyOption.REPLACE_EXISTING);
            runOnCluster("cluster", "down");
            installTokensFileBeforeRevocation(expected);
            runOnCluster("cluster", "up");
            assertReleasedTokens(expected);
        }
    }

    @ParameterizedTest
    @FieldSource("RELEASES")
    void backupOfAnEarlierReleasesNodeHasThatReleasesFormat(String release) throws IOException {
        extractArchive(release, "raft");
        BackupFile original = new BackupFile(archive.getDirectory().resolve("backup"));
        BackupFile rewritten = new BackupFile(archive.getDirectory().resolve("rewritten"));
        byte[] content = Files.readAllBytes(original.path());
        int headerBytes =
                content.length - (int) original.readHeader().snapshot().byteCount();

        rewritten.writeBackup(original.readHeader(), _ -> Arrays.copyOfRange(content, headerBytes, content.length));

        assertThat(rewritten.path()).hasSameBinaryContentAs(original.path());
    }

    private JsonNode extractArchive(String release, String phase) throws IOException {
        return ReleaseFixture.extractArchive(release, phase, archive.getDirectory());
    }

    /** Only the nodes' own lists of revocations then refuse the revoked token. */
    private void installTokensFileBeforeRevocation(JsonNode expected) throws IOException {
        if (expected.has("tokens")) {
            Files.copy(
                    archive.getDirectory().resolve("tokens-before-revocation.json"),
                    fixture.getDirectory().resolve("security/tokens.json"),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    /** The fixtures of the releases before 1da26b19 have only the operator's token. */
    private void assertReleasedTokens(JsonNode expected) {
        if (!expected.has("tokens")) {
            return;
        }
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(listWithToken(nodeId, expected.at("/tokens/valid"), "u1"))
                    .isEqualTo(200);
            assertThat(listWithToken(nodeId, expected.at("/tokens/valid"), "u2"))
                    .isEqualTo(403);
            assertThat(listWithToken(nodeId, expected.at("/tokens/revoked"), "u1"))
                    .isEqualTo(401);
        }
    }

    /** Returns the first HTTP status code that is not a retryable 503. */
    private int listWithToken(int nodeId, JsonNode token, String namespace) {
        ClusterNode node = LocalCluster.open(fixture.getDirectory()).getNode(nodeId);
        AdminClient client = new AdminClient(node.host(), node.httpPort(), Credentials.NONE.withToken(token.asText()));
        return Polling.waitForValue(
                "a final reply from node " + nodeId,
                ClusterFixture.TIMEOUT,
                () -> Optional.of(client.post("/v1/list", "{\"namespace\":\"" + namespace + "\"}")
                                .statusCode())
                        .filter(statusCode -> statusCode != 503));
    }

    private String runOnCluster(String command, String subcommand) {
        return Commands.runCommand(command, subcommand, "--dir", fixture.getDirectory())
                .requireOutput();
    }

    private void assertReleasedState(String release, JsonNode expected) {
        LocalCluster cluster = LocalCluster.open(fixture.getDirectory());
        MemoryRequests requests = new MemoryRequests(cluster);
        Polling.waitForValue(
                "the removal of the memory that expired during the downtime",
                ClusterFixture.TIMEOUT,
                () -> Optional.of(listMemories(requests, 1, "expired")).filter(JsonNode::isEmpty));
        for (JsonNode write : expected.required("writes")) {
            JsonNode firstResult = extractResult(write.required("reply"));
            // The forgets of "absent" exceed their partition's capacity since c1a6d1b, so each later entry evicts some.
            boolean isEvictable = !release.equals("f513f7e")
                    && write.at("/request/id").asText().equals("absent");
            JsonNode lateResult = isEvictable ? MAPPER.valueToTree("REQUEST_ID_EXPIRED") : firstResult;
            assertThat((Object) extractResult(repeatWrite(requests, write)))
                    .as("repeat of %s", write)
                    .isIn(List.of(firstResult, lateResult));
        }
        for (int nodeId : cluster.getNodeIds()) {
            for (Map.Entry<String, JsonNode> namespace :
                    expected.required("memories").properties()) {
                assertThat(listMemories(requests, nodeId, namespace.getKey()))
                        .as("namespace %s on node %d", namespace.getKey(), nodeId)
                        .isEqualTo(namespace.getValue());
            }
        }
        assertThat(requests.sendUntilSuccess(1, "migration/check", MAPPER.createObjectNode())
                        .findValuesAsText("result"))
                .containsExactly("equal", "equal", "equal");
    }

    private static JsonNode listMemories(MemoryRequests requests, int nodeId, String namespace) {
        JsonNode request = MAPPER.createObjectNode()
                .put("namespace", namespace)
                .put("limit", 1_000)
                .put("with_vector", true);
        return requests.sendUntilSuccess(nodeId, "list", request).required("memories");
    }

    private static JsonNode repeatWrite(MemoryRequests requests, JsonNode write) {
        return Polling.waitForValue(
                "a final reply to " + write,
                ClusterFixture.TIMEOUT,
                () -> Optional.of(
                                requests.sendOnce(1, write.required("operation").asText(), write.required("request"))
                                        .parseJson())
                        .filter(reply -> !reply.at("/error/retryable").asBoolean()));
    }

    /** Omits an error's message, which may change between releases. */
    private static JsonNode extractResult(JsonNode reply) {
        return reply.has("error") ? reply.at("/error/code") : reply;
    }
}
