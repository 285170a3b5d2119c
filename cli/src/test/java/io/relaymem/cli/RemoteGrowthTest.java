package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ConfigFiles;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Memory;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.support.NodeShellCommand;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the only cluster of a fleet with TLS by another, and moves a node of that. Each host is a loopback address with its own copy of its files. */
@ShortWarmup
class RemoteGrowthTest {
    private static final List<String> OLD_HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    private static final List<String> NEW_HOSTS = List.of("127.0.0.4", "127.0.0.5", "127.0.0.6");

    /** Its arguments are the command that runs {@code relaymem}. The hosts share one file system, so their paths are edited. */
    private static final String HOST_SCRIPT = """
            set -e
            host=$(dirname "$0")/machines/$RELAYMEM_HOST
            case $RELAYMEM_ACTION in
              install | join)
                [ ! -e "$host.broken" ]
                cp -r "$RELAYMEM_FILES" "$host"
                sed -i "s#/var/lib/relaymem/##; s#/dev/shm/#$WITNESSES/#" "$host/node.json"
                [ "$RELAYMEM_ACTION" = join ] || "$@" fleet init-node --config "$host/node.json" ;;
            esac
            case $RELAYMEM_ACTION in
              start | join) "$@" node --config "$host/node.json" > "$host/log" 2>&1 & echo $! > "$host/pid" ;;
              update) cp "$RELAYMEM_FILES/fleet.json" "$host/new.json" && mv "$host/new.json" "$host/fleet.json" ;;
              stop) kill -9 "$(cat "$host/pid")" || true; rm -r "$host" ;;
            esac
            """;

    private final int basePort = FreePorts.findBasePort();

    @TempDir
    private Path directory;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    private Path witnessDirectory;

    @AfterEach
    void stopNodes() throws IOException {
        for (String host : Iterables.concat(OLD_HOSTS, NEW_HOSTS)) {
            Path pidFile = directory.resolve("machines", host, "pid");
            if (Files.exists(pidFile)) {
                ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                        .ifPresent(ProcessHandle::destroyForcibly);
            }
        }
    }

    @Test
    void newMachinesTakeOverAllSlots() throws IOException {
        String command = startFleet();
        String newHosts = "--hosts=" + Files.write(directory.resolve("new.txt"), NEW_HOSTS);
        try (RelaymemClient client = connectClient(OLD_HOSTS.getFirst())) {
            client.write("u1", Change.remember("m1", "likes tea"));
        }

        Commands.assertOneLineError(
                runFleet("add-cluster", "--hosts=" + directory.resolve("old.txt")), "both use 127.0.0.1");
        runFleet("set", "--vector-type=int8").requireOutput();
        Path fault = Files.createFile(directory.resolve("machines/127.0.0.5.broken"));
        Commands.assertOneLineError(runFleet("add-cluster", newHosts, command), "127.0.0.5 exited with status 1");
        Files.delete(fault);
        assertThat(runFleet("add-cluster", newHosts, command).requireOutput())
                .contains("'install' for 1 hosts", "Cluster c2 serves");
        Path outdatedFiles = directory.resolve("outdated");
        PathUtils.copyDirectory(directory.resolve("out/hosts/127.0.0.1"), outdatedFiles);
        runFleet("backup", "--output=" + outdatedFiles).requireOutput();
        runFleet("remove-cluster", "c1", command).requireOutput();
        Commands.assertOneLineError(
                Commands.runCommand(
                        "fleet",
                        "init-node",
                        "--config",
                        outdatedFiles.resolve("node.json"),
                        "--restore",
                        outdatedFiles.resolve("c1.backup")),
                "cluster c2 owns the slots 0-16383");
        assertThat(runFleet("set", "--max-memory=200m").requireOutput()).contains("vector-type int8");

        assertThat(directory.resolve("machines/127.0.0.1/pid")).doesNotExist();
        assertThat(directory.resolve("out/hosts/127.0.0.1")).doesNotExist();
        assertThat(FleetMap.readFile(directory.resolve("machines/127.0.0.4/fleet.json"))
                        .clusters())
                .extracting(FleetCluster::name)
                .containsExactly("c2");

        ConfigFiles.runWithAnotherClusterId(
                directory.resolve("out/hosts/127.0.0.4/node.json"),
                () -> Commands.assertOneLineError(
                        runCommand("cluster", "add-node", "--host=127.0.0.1", "--node-timeout=1", command),
                        "127.0.0.4/node.json has cluster_id",
                        "as after a restore"));
        assertThat(directory.resolve("out/adding-node-c2.json")).doesNotExist();
        runCommand("cluster", "move-node", "--node=1", "--host=127.0.0.1", command)
                .requireOutput();

        assertThat(directory.resolve("machines/127.0.0.4")).doesNotExist();
        for (String host : List.of("127.0.0.1", "127.0.0.5")) {
            Commands.assertOneLineError(
                    Commands.runCommand(
                            "fleet", "init-node", "--config", directory.resolve("machines", host, "node.json")),
                    "the members of cluster c2 have changed");
        }
        assertThat(FleetMap.readFile(directory.resolve("machines/127.0.0.5/fleet.json"))
                        .clusters()
                        .getFirst()
                        .listMembers())
                .extracting(FleetNode::host)
                .containsExactly("127.0.0.5", "127.0.0.6", "127.0.0.1");
        Polling.waitUntil(
                "three healthy nodes",
                ClusterFixture.TIMEOUT,
                () -> runFleet("status").output().matches("(?s).* 3/3 .* 0 with problems.*"));
        try (RelaymemClient client = connectClient("127.0.0.1")) {
            assertThat(client.get("u1", "m1").map(Memory::text)).contains("likes tea");
        }
    }

    /** Returns the {@code --command} option. */
    private String startFleet() throws IOException {
        Path hostsFile = Files.write(directory.resolve("old.txt"), OLD_HOSTS);
        Commands.configureFleet(
                        hostsFile, directory.resolve("out"), "--nodes=3", "--io-threads=1", "--base-port=" + basePort)
                .requireOutput();
        Files.createDirectory(directory.resolve("machines"));
        String command = Stream.concat(
                        Stream.of(
                                "env",
                                "WITNESSES=" + witnessDirectory,
                                "sh",
                                Files.writeString(directory.resolve("host.sh"), HOST_SCRIPT)
                                        .toString()),
                        Commands.buildJavaCommand().stream())
                .collect(Collectors.joining("' '", "'", "'"));
        for (String action : List.of("install", "start")) {
            ParallelTasks.runAll(
                    OLD_HOSTS,
                    OLD_HOSTS.size(),
                    host -> new NodeShellCommand(command, ClusterFixture.TIMEOUT)
                            .runForNode(
                                    "c1",
                                    0,
                                    host,
                                    Map.of(
                                            "RELAYMEM_ACTION",
                                            action,
                                            "RELAYMEM_FILES",
                                            directory.resolve("out/hosts", host).toString())));
        }
        Polling.waitUntil(
                "the first cluster",
                ClusterFixture.TIMEOUT,
                () -> runFleet("status").output().contains(" 0 with problems"));
        return "--command=" + command;
    }

    private RelaymemClient connectClient(String host) {
        Credentials credentials = Credentials.NONE
                .withTokenFile(directory.resolve("out/security/operator.token"))
                .withCaFile(directory.resolve("out/security/ca.pem"));
        return RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(credentials).withTimeout(ClusterFixture.TIMEOUT),
                host + ":" + (basePort + 1));
    }

    private ProgramResult runFleet(String command, String... options) {
        return runCommand("fleet", command, options);
    }

    private ProgramResult runCommand(String group, String command, String... options) {
        Stream<String> commonArguments = Stream.of(
                group,
                command,
                "--fleet=" + directory.resolve("out/fleet.json"),
                "--token-file=" + directory.resolve("out/security/operator.token"),
                "--ca-file=" + directory.resolve("out/security/ca.pem"));
        return Commands.runCommand(
                Stream.concat(commonArguments, Stream.of(options)).toArray());
    }
}
