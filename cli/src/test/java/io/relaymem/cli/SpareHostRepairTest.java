package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.Concurrency;
import io.relaymem.cli.support.ConfigFiles;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Memory;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.config.FleetMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code fleet repair} for separate machines, which are loopback addresses. */
@ShortWarmup
class SpareHostRepairTest {
    private static final List<String> HOSTS =
            IntStream.rangeClosed(1, 5).mapToObj(number -> "127.0.0." + number).toList();
    private static final String SPARE_HOST = "127.0.0.9";

    private final List<Process> nodes = new ArrayList<>();
    private final int basePort = FreePorts.findBasePort();

    @TempDir
    private Path directory;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path witnessDirectory;

    @AfterEach
    void stopNodes() {
        nodes.forEach(process -> process.destroyForcibly().onExit().join());
        nodes.clear();
    }

    @Test
    void replacesAMachineThatNeverReturnsOnlyIfThatLosesNoData() throws IOException {
        startFleet();
        try (RelaymemClient client = connectClient(HOSTS.getFirst())) {
            client.write("u1", Change.remember("m1", "likes tea"));
        }
        stopNodes();
        FileUtils.cleanDirectory(witnessDirectory.toFile());
        String spareOption = "--spare-hosts="
                + Files.writeString(directory.resolve("spare.txt"), "127.0.0.8 z1\n" + SPARE_HOST + " z5");

        HOSTS.subList(0, 3).forEach(this::startNode);
        List.of(1, 2, 3).forEach(nodeId -> waitForStatus("node " + nodeId + " is recovering"));
        assertThat(runFleet("repair", spareOption).output()).contains("may hold the only copy");
        startNode(HOSTS.get(3));
        waitForStatus("node 4 is recovering");
        assertThat(runFleet("repair", "--dry-run").requireOutput()).contains("start node 5", "--spare-hosts");
        assertThat(runFleet("repair", spareOption, "--dry-run").requireOutput())
                .contains("replace the machine of node 5");
        ConfigFiles.runWithAnotherClusterId(getConfigFile(HOSTS.get(4)), () -> {
            ProgramResult result = runFleet("repair", spareOption);
            assertThat(result.exitCode()).isOne();
            assertThat(result.output() + result.errorOutput()).contains("as after a restore");
        });
        assertThat(getConfigFile(SPARE_HOST).getParent()).doesNotExist();

        assertThat(runFleet("repair", spareOption).output()).contains("still waits: install and start");
        String announcedConfig = Files.readString(getConfigFile(SPARE_HOST));
        Path callFile = directory.resolve("call");
        CompletableFuture<ProgramResult> rerun = Concurrency.callAsynchronously(() ->
                runFleet("repair", spareOption, "--command=echo $RELAYMEM_HOST $RELAYMEM_FILES >'" + callFile + "'"));
        Polling.waitUntil("the command", ClusterFixture.TIMEOUT, () -> Files.exists(callFile) || rerun.isDone());
        startNode(SPARE_HOST);

        assertThat(rerun.join().requireOutput()).contains("c1 accepts writes");
        assertThat(callFile)
                .hasContent(SPARE_HOST + " " + getConfigFile(SPARE_HOST).getParent());
        assertThat(getConfigFile(SPARE_HOST)).hasContent(announcedConfig);
        assertThat(FleetMap.readFile(directory.resolve("out/fleet.json"))
                        .clusters()
                        .getFirst()
                        .getNode(5)
                        .host())
                .isEqualTo(SPARE_HOST);
        assertThat(getConfigFile(SPARE_HOST).resolveSibling("zones.json"))
                .content()
                .contains("z5");
        waitForStatus("0 with problems");
        try (RelaymemClient client = connectClient(SPARE_HOST)) {
            assertThat(client.get("u1", "m1").map(Memory::text)).contains("likes tea");
        }
    }

    private void startFleet() throws IOException {
        Path hostsFile = Files.write(
                directory.resolve("hosts.txt"),
                HOSTS.stream()
                        .map(host -> host + " z" + host.substring(host.length() - 1))
                        .toList());
        Commands.configureFleet(hostsFile, directory.resolve("out"), "--base-port=" + basePort)
                .requireOutput();
        for (String host : HOSTS) {
            // The hosts share one file system here, so each needs its own data directory.
            Path configFile = getConfigFile(host);
            Files.writeString(
                    configFile,
                    Files.readString(configFile)
                            .replace("/var/lib/relaymem/", "")
                            .replace("/dev/shm/", witnessDirectory + "/"));
            Commands.runCommand("fleet", "init-node", "--config", configFile).requireOutput();
        }
        HOSTS.forEach(this::startNode);
        waitForStatus("0 with problems");
    }

    private void waitForStatus(String text) {
        Polling.waitUntil(
                "'" + text + "' in fleet status",
                ClusterFixture.TIMEOUT,
                () -> runFleet("status").output().contains(text));
    }

    private RelaymemClient connectClient(String host) {
        Credentials credentials = Credentials.NONE
                .withTokenFile(directory.resolve("out/security/operator.token"))
                .withCaFile(directory.resolve("out/security/ca.pem"));
        return RelaymemClient.connect(ClientOptions.DEFAULTS.withCredentials(credentials), host + ":" + (basePort + 1));
    }

    private ProgramResult runFleet(String... subcommandAndOptions) {
        List<String> arguments = new ArrayList<>(List.of("fleet"));
        arguments.addAll(List.of(subcommandAndOptions));
        arguments.add("--fleet=" + directory.resolve("out/fleet.json"));
        arguments.add("--token-file=" + directory.resolve("out/security/operator.token"));
        arguments.add("--ca-file=" + directory.resolve("out/security/ca.pem"));
        return Commands.runCommand(arguments.toArray());
    }

    private void startNode(String host) {
        Path configFile = getConfigFile(host);
        nodes.add(Uncheck.get(new ProcessBuilder(Commands.buildJavaCommand("node", "--config", configFile))
                .redirectErrorStream(true)
                .redirectOutput(configFile.resolveSibling("log").toFile())::start));
    }

    private Path getConfigFile(String host) {
        return directory.resolve("out/hosts", host, "node.json");
    }
}
