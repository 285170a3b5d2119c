package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.PrivateFiles;
import io.relaymem.server.Node;
import io.relaymem.verification.FileSearch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Configures a fleet whose hosts are loopback addresses, and runs its nodes in this process. */
@ShortWarmup
class FleetConfigureCommandTest {
    private static final List<String> HOSTS =
            IntStream.rangeClosed(1, 6).mapToObj(number -> "127.0.0." + number).toList();

    private final List<Node> nodes = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path witnessDirectory;

    @AfterEach
    void stopNodes() {
        nodes.forEach(Node::close);
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void theGeneratedFilesRunAFleetWithTokensAndTls() throws IOException {
        int basePort = startFleet();
        Path fleetFile = directory.resolve("out/fleet.json");
        Path tokenFile = directory.resolve("out/security/operator.token");
        Path caFile = directory.resolve("out/security/ca.pem");

        assertThat(runAsOperator("migrate", "--observe=0").requireOutput()).contains("Clusters: 2 raft");
        assertThat(Commands.runCommand("fleet", "status", "--fleet", fleetFile, "--ca-file", caFile)
                        .output())
                .contains("UNAUTHENTICATED");
        ClientOptions options = ClientOptions.DEFAULTS.withCredentials(
                Credentials.NONE.withTokenFile(tokenFile).withCaFile(caFile));
        try (RelaymemClient client = RelaymemClient.connect(options, HOSTS.getFirst() + ":" + (basePort + 1))) {
            // "foo" has slot 12,182, which belongs to the second cluster.
            assertThat(client.write("foo", Change.remember("m1", "likes tea")).count())
                    .isEqualTo(1);
        }
        assertThat(runAsOperator("compact", "--json").requireJson().findValues("index"))
                .hasSameSizeAs(HOSTS);
        runAsOperator("backup", "--output=" + directory.resolve("monday")).requireOutput();
        assertThat(FileSearch.findFilesContaining(directory.resolve("monday"), "likes tea"))
                .containsExactly(directory.resolve("monday/c2.backup"));
        Commands.assertOneLineError(Commands.runCommand("fleet", "status", "--fleet", fleetFile), "--ca-file");
        Commands.assertOneLineError(
                Commands.runCommand("fleet", "status", "--dir", directory.resolve("out")), "use --fleet");

        nodes.removeFirst().close();
        Commands.assertOneLineError(
                Commands.runCommand("fleet", "init-node", "--config", getConfigFile(HOSTS.getFirst())),
                "node 2 of cluster c1 is running");
        Commands.assertOneLineError(Commands.runCommand("fleet", "down", "--fleet", fleetFile), "systemctl stop");
    }

    @Test
    void revocationReachesEveryClusterWithoutACopyOfTheFile() throws IOException {
        int httpPort = startFleet() + 11;
        Path output = directory.resolve("out");
        Path tokensFile = output.resolve("security/tokens.json");
        String token = Commands.runCommand("token", "add", "--dir", output, "--name=agent")
                .requireOutput()
                .strip();
        Credentials credentials = Credentials.NONE.withToken(token).withCaFile(output.resolve("security/ca.pem"));
        List<AdminClient> agents = HOSTS.stream()
                .map(host -> new AdminClient(host, httpPort, credentials))
                .toList();
        for (String host : HOSTS) {
            PrivateFiles.writeText(getConfigFile(host).resolveSibling("tokens.json"), Files.readString(tokensFile));
        }
        Polling.waitUntil(
                "the new token",
                ClusterFixture.TIMEOUT,
                () -> agents.stream().allMatch(agent -> agent.get("/v1/status").statusCode() == 200));
        Files.writeString(getConfigFile(HOSTS.get(4)).resolveSibling("tokens.json"), "");

        Commands.assertOneLineError(
                Commands.runCommand(
                        "token",
                        "revoke",
                        "--dir",
                        output,
                        "--name=agent",
                        "--endpoint",
                        HOSTS.getFirst() + ":" + httpPort),
                "use --fleet");
        Commands.runCommand("token", "revoke", "--file", tokensFile, "--name=agent")
                .requireOutput();

        assertThat(agents).allMatch(agent -> agent.get("/v1/status").statusCode() == 401);
        Polling.waitUntil(
                "the problem in fleet status",
                ClusterFixture.TIMEOUT,
                () -> new AdminResponse(200, runAsOperator("status", "--json").output())
                        .parseJson()
                        .at("/clusters/1/problems")
                        .toString()
                        .contains("node 2 cannot read or parse its tokens_file"));
        nodes.removeLast().close();
        Commands.assertOneLineError(
                Commands.runCommand("token", "revoke", "--dir", output, "--name=agent"), "c2 node 3");
    }

    @Test
    void readsAByteOrderMarkCrlfBlankLinesAndCommentsLikeACleanFile() throws IOException {
        runConfigure(String.join("\n", HOSTS), "clean", 7400).requireOutput();
        runConfigure("\uFEFF" + String.join(" # rack 1\r\n\r\n  ", HOSTS) + "\r\n", "out", 7400)
                .requireOutput();

        assertThat(directory.resolve("out/fleet.json")).hasSameTextualContentAs(directory.resolve("clean/fleet.json"));
    }

    @Test
    void spreadsHostsThatAreSortedByZone() throws IOException {
        runConfigure("h1 x\nh2 x\nh3 y\nh4 y\nh5 z\nh6 z", "out", 7400).requireOutput();

        assertThat(NodeConfigFile.readConfig(getConfigFile("h4")).nodes())
                .map(node -> node.host())
                .containsExactly("h2", "h4", "h6");
        assertThat(getConfigFile("h4").resolveSibling("zones.json"))
                .hasContent("{\"zones\":{\"1\":\"x\",\"2\":\"y\",\"3\":\"z\"}}");
    }

    @Test
    void unitWaitsForTheMountOfTheDataDirectory() throws IOException {
        Path hostsFile = Files.write(directory.resolve("hosts.txt"), HOSTS);
        Commands.configureFleet(hostsFile, directory.resolve("out"), "--nodes=3", "--data-dir=/mnt/100% data/node")
                .requireOutput();

        assertThat(Files.readAllLines(getConfigFile(HOSTS.getFirst()).resolveSibling("relaymem.service")))
                .contains("RequiresMountsFor=\"/mnt/100%% data/node\"");
    }

    @Test
    void aHostGetsOnlyTheSecretsOfItsClusterAndNothingIsOverwritten() throws IOException {
        runConfigure(String.join("\n", HOSTS), "out", 7400).requireOutput();
        String secret = readSecret(HOSTS.getFirst());

        assertThat(secret).isEqualTo(readSecret(HOSTS.get(2))).isNotEqualTo(readSecret(HOSTS.get(3)));
        assertThat(directory.resolve("out/hosts/127.0.0.1").toFile().list())
                .containsExactlyInAnyOrder(
                        "node.json",
                        "fleet.json",
                        "secret",
                        "tokens.json",
                        "node.pem",
                        "node.key",
                        "ca.pem",
                        "relaymem.service");
        Commands.assertOneLineError(runConfigure(String.join("\n", HOSTS), "out", 7400), "is not empty");
        assertThat(readSecret(HOSTS.getFirst())).isEqualTo(secret);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,,b:7401,c    | line 3: expected one host name or IP address without a port, got 'b:7401'
            a,b c,d        | line 2: expected one host
            a x,b,c y      | line 2: expected one host and its zone
            a x,b X,c y    | line 2: the zones 'x' and 'X' differ only in case
            a 10.0.0.1,b,c | line 1: expected one host and at most a zone
            a x/1,b,c      | line 1: a zone's name must have
            a,../b,c       | line 2: expected one host
            0.0.0.0,b,c    | line 1: expected one host
            a,b,A          | line 3: a is already on line 1
            a,b,c,d        | a positive multiple of --nodes, which is 3, got 4
            """)
    void namesTheBadLineAndWritesNothing(String commaSeparatedLines, String expectedMessage) throws IOException {
        Commands.assertOneLineError(runConfigure(commaSeparatedLines.replace(',', '\n'), "out", 7400), expectedMessage);
        assertThat(directory.resolve("out")).doesNotExist();
    }

    /** Returns the base port. */
    private int startFleet() throws IOException {
        int basePort = FreePorts.findBasePort();
        runConfigure(String.join("\n", HOSTS), "out", basePort).requireOutput();
        for (String host : HOSTS) {
            redirectStorage(host);
            Commands.runCommand("fleet", "init-node", "--config", getConfigFile(host))
                    .requireOutput();
        }
        HOSTS.forEach(this::startNode);
        return basePort;
    }

    private ProgramResult runAsOperator(String subcommand, String option) {
        return Commands.runCommand(
                "fleet",
                subcommand,
                option,
                "--fleet=" + directory.resolve("out/fleet.json"),
                "--token-file=" + directory.resolve("out/security/operator.token"),
                "--ca-file=" + directory.resolve("out/security/ca.pem"));
    }

    private ProgramResult runConfigure(String hostsText, String outputName, int basePort) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts.txt"), hostsText);
        return Commands.configureFleet(
                hostsFile, directory.resolve(outputName), "--nodes=3", "--base-port=" + basePort);
    }

    /** The hosts share one file system here, so each needs its own data and witness directories. */
    private void redirectStorage(String host) throws IOException {
        Path configFile = getConfigFile(host);
        Files.writeString(
                configFile,
                Files.readString(configFile)
                        .replace("/var/lib/relaymem/", "")
                        .replace("/dev/shm/", witnessDirectory + "/"));
    }

    private void startNode(String host) {
        NodeConfig config = NodeConfigFile.readConfig(getConfigFile(host));
        nodes.add(new Node(config, fatalErrors::add));
        nodes.getLast().start();
    }

    private String readSecret(String host) throws IOException {
        return Files.readString(getConfigFile(host).resolveSibling("secret"));
    }

    private Path getConfigFile(String host) {
        return directory.resolve("out/hosts", host, "node.json");
    }
}
