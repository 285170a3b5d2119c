package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.JavaClientLoad;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.upgrade.PreviousRelease;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.server.status.BuildInfo;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a fleet of the previous release, with tokens and TLS, by the fleet's commands. */
class FleetUpgradeTest {
    @TempDir
    private Path directory;

    @AfterEach
    void destroyFleet() {
        if (LocalFleet.isFleetDirectory(directory)) {
            LocalFleet.open(directory).destroy();
        }
    }

    @Test
    void killedRestartResumesAndFinalizationNeedsEveryCluster() throws IOException, InterruptedException {
        String basePortOption = "--base-port=" + FreePorts.findBasePort(2);
        PreviousRelease.buildRelease()
                .runCommand(
                        "fleet",
                        "up",
                        "--dir",
                        directory,
                        "--clusters=2",
                        "--nodes=3",
                        "--tokens",
                        "--tls",
                        basePortOption)
                .requireOutput();
        LocalCluster canary = LocalFleet.open(directory).getCluster("c1");
        try (JavaClientLoad load = new JavaClientLoad(canary)) {
            killRestartWhileANodeIsStopped(canary);
            runFleet("restart", "--skip=c2").requireOutput();
            load.waitForWrites();

            assertThat(listClusterValues("builds"))
                    .containsExactly("[\"" + BuildInfo.getBuild() + "\"]", "[\"unknown\"]");
            Commands.assertOneLineError(runFleet("finalize-upgrade"), "cluster c2", "run an earlier release");
            assertThat(listClusterValues("cluster_version")).containsExactly("1", "1");
            List<ClusterNode> upgradedNodes = canary.getNodes();

            assertThat(runFleet("restart", "--only-outdated").requireOutput()).contains("2 of 2 clusters are done");

            assertThat(canary.getNodes()).isEqualTo(upgradedNodes);
            Commands.runCommand("cluster", "finalize-upgrade", "--dir", canary.getDirectory())
                    .requireOutput();
            assertThat(listClusterValues("cluster_version")).containsExactly("2", "1");
            runFleet("finalize-upgrade").requireOutput();
            assertThat(listClusterValues("cluster_version")).containsExactly("2", "2");
            load.waitForWrites();
        }
    }

    private void killRestartWhileANodeIsStopped(LocalCluster canary) throws IOException, InterruptedException {
        Process restart = new ProcessBuilder(Commands.buildJavaCommand("fleet", "restart", "--dir", directory))
                .redirectErrorStream(true)
                .start();
        String line;
        try (BufferedReader output = restart.inputReader()) {
            line = output.lines()
                    .filter(text -> text.contains("c1: Restarting node"))
                    .findFirst()
                    .orElseThrow();
            Polling.waitUntil(
                    "the record of the node",
                    ClusterFixture.TIMEOUT,
                    () -> Files.exists(canary.getDirectory().resolve("restarting.json")));
        } finally {
            restart.destroyForcibly().waitFor();
        }
        // The kill may have come just before the SIGTERM, or after the start.
        canary.stopNode(Integer.parseInt(line.replaceFirst(".*node (\\d).*", "$1")));
    }

    private List<String> listClusterValues(String field) {
        return runFleet("status", "--json").requireJson().findValues(field).stream()
                .map(JsonNode::toString)
                .toList();
    }

    private ProgramResult runFleet(String... arguments) {
        return Commands.runCommand(Stream.of(List.of("fleet"), List.of(arguments), List.of("--dir", directory))
                .flatMap(List::stream)
                .toArray());
    }
}
