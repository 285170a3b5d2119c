package io.relaymem.verification.powerloss;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.CommandRunner;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.WriteCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The power-loss procedure. SIGKILL stands in for the power cut, and old disks on all nodes for dropped writes. */
class PowerLossCommandTest {
    @TempDir
    Path directory;

    @AfterEach
    void destroyCluster() {
        if (Files.exists(directory.resolve("cluster"))) {
            try (LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"))) {
                cluster.destroy();
            }
        }
    }

    @Test
    void passesAfterACrashDuringTheHandoffAndFailsWhenAllDisksDropWrites() {
        runRound(0, "load", "--rate=1000", "--timeout=0");
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"))) {
            cluster.getNodeIds().forEach(nodeId -> cluster.getDisk(nodeId).saveCopy());
            assertThat(runRound(
                            0, "load", "--rate=1000", "--timeout=0", "--handoff-at=0", "--seed=1", "--keep-witnesses"))
                    .contains("PASSED:", "All nodes are paused");
            assertThat(runRound(0, "verify", "--keep-witnesses")).contains("PASSED:");

            cluster.getNodeIds().forEach(nodeId -> cluster.getDisk(nodeId).restoreCopy());
            assertThat(runRound(1, "verify")).containsPattern("VIOLATED +P1").containsPattern("VIOLATED +P3");
        }
    }

    @Test
    void failedRestartLeavesNoNodeRunning() throws IOException {
        runRound(0, "load", "--rate=1000", "--timeout=0");
        Path dataDirectory = directory.resolve("cluster/node5/data");
        Files.move(dataDirectory, directory.resolve("moved-data"));
        Files.createFile(dataDirectory);

        runRound(1, "verify");

        try (LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"))) {
            assertThat(cluster.getNodeIds()).noneMatch(cluster::isRunning);
        }
    }

    @Test
    void writeInFlightAndTornLastLineSurviveAKilledRecorder() throws IOException {
        Path file = directory.resolve("history.jsonl");
        WriteCall write = new WriteCall("user", "request", List.of(Mutation.createForgetAll()));
        try (HistoryWriter killed = HistoryWriter.openKillTolerant(file)) {
            killed.beginAttempt(1, Protocol.HTTP, write);
            Files.writeString(file, "{\"type\":\"attem", StandardOpenOption.APPEND);
            try (HistoryWriter restarted = HistoryWriter.openKillTolerant(file)) {
                InterruptedHistory.readFile(file).recordPowerLoss(restarted);
            }
        }
        assertThat(InterruptedHistory.readFile(file).getUnknownWrites()).containsExactly(write);
    }

    private String runRound(int expectedStatus, String... arguments) {
        Stream<String> files =
                Stream.of("--dir=" + directory.resolve("cluster"), "--history=" + directory.resolve("history.jsonl"));
        return CommandRunner.runCommand(
                new PowerLossCommand(),
                expectedStatus,
                Stream.concat(Stream.of(arguments), files).toArray());
    }
}
