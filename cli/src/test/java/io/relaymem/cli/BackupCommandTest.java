package io.relaymem.cli;

import static io.relaymem.verification.FileSearch.findFilesContaining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.backup.ClusterRestorer;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.storage.snapshot.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backups of real nodes, restored as new clusters. */
@ShortWarmup
class BackupCommandTest {
    @RegisterExtension
    final ClusterFixture sourceFixture = new ClusterFixture();

    @RegisterExtension
    final ClusterFixture restoredFixture = new ClusterFixture();

    @TempDir
    Path backupDirectory;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path witnessDirectory;

    @ParameterizedTest
    @EnumSource(names = {"SHADOW", "RAFT"})
    void backupDuringWritesRestoresExactlyTheStateAtItsIndex(Phase phase) throws IOException {
        Path file = backupDirectory.resolve("daily backup");
        LocalCluster source = sourceFixture.startCluster(
                ClusterOptions.builder().nodeCount(3).phase(phase).dimension(8));
        MemoryRequests requests = new MemoryRequests(source);
        JsonNode firstWrite = MemoryRequests.createRemember("forgotten", "a secret");
        JsonNode firstResult = requests.sendUntilSuccess(1, "remember", firstWrite);
        requests.sendUntilSuccess(1, "forget", MemoryRequests.createForget("forgotten"));
        TreeMap<Long, String> idsByIndex = new TreeMap<>();
        while (idsByIndex.size() < 40) {
            writeMemory(requests, "x".repeat(60_000), idsByIndex);
        }
        long acknowledgedIndex = idsByIndex.lastKey();

        CompletableFuture<ProgramResult> command = CompletableFuture.supplyAsync(() ->
                Commands.runCommand("backup", "create", "--dir", source.getDirectory(), "--file", file, "--json"));
        while (!command.isDone() && idsByIndex.size() < 900) {
            writeMemory(requests, "concurrent", idsByIndex);
        }
        JsonNode report = new ObjectMapper().readTree(command.join().requireOutput());
        long backupIndex = report.required("index").asLong();
        assertThat(backupIndex).isGreaterThan(acknowledgedIndex);
        assertThat(findFilesContaining(backupDirectory, "a secret")).isEmpty();
        assertLocalBackupNeedsNoQuorum(source);
        assertDamageIsRefused(file);
        assertSingleNodeRestoreNeedsANewClusterId(source, file);
        if (phase == Phase.SHADOW) {
            interruptRestores(file);
        }

        restoreCluster(file).requireOutput();

        MemoryRequests restored = new MemoryRequests(LocalCluster.open(restoredFixture.getDirectory()));
        JsonNode list = MemoryRequests.createGet("").put("limit", 1_000).without("id");
        assertThat(restored.sendUntilSuccess(2, "list", list)
                        .required("memories")
                        .findValuesAsText("id"))
                .containsExactlyInAnyOrderElementsOf(
                        idsByIndex.headMap(backupIndex, true).values());
        assertThat(restored.sendUntilSuccess(3, "remember", firstWrite)).isEqualTo(firstResult);
        assertThat(restored.rememberText("new", "text").required("index").asLong())
                .isGreaterThan(backupIndex);
        assertThat(findFilesContaining(
                        restoredFixture.getDirectory(),
                        report.required("cluster_id").asText()))
                .extracting(
                        path -> restoredFixture.getDirectory().relativize(path).toString())
                .containsExactlyInAnyOrder(
                        "node1/data/restored-from.txt", "node2/data/restored-from.txt", "node3/data/restored-from.txt");
        Commands.assertOneLineError(restoreCluster(file), "--restore needs a new cluster");
    }

    @Test
    void repeatOfAnInterruptedRestoreFailsAfterAWrite() {
        Path file = backupDirectory.resolve("backup");
        LocalCluster source =
                sourceFixture.startCluster(ClusterOptions.builder().nodeCount(3).dimension(8));
        new MemoryRequests(source).rememberText("m", "backed up");
        Commands.runCommand("backup", "create", "--dir", source.getDirectory(), "--file", file)
                .requireOutput();
        Path directory = restoredFixture.getDirectory();
        BackupFile backup = new BackupFile(file);
        ClusterOptions options = ClusterRestorer.createDefaultOptions(directory, backup.readHeader())
                .nodeCount(3)
                .basePort(FreePorts.findBasePort())
                .build();
        ClusterRestorer.restoreCluster(directory, options, backup);
        LocalCluster restored = LocalCluster.open(directory);
        restored.startNodes(1, 2, 3);
        new MemoryRequests(restored).sendUntilSuccess(1, "forget", MemoryRequests.createForget("m"));

        Commands.assertOneLineError(
                Commands.runCommand("cluster", "up", "--dir", directory, "--restore", file), "has served since");
    }

    private void assertLocalBackupNeedsNoQuorum(LocalCluster source) {
        Path file = backupDirectory.resolve("local");
        source.killNodes(1, 2);
        Commands.runCommand("backup", "create", "--dir", source.getDirectory(), "--file", file, "--local")
                .requireOutput();
        assertThat(Commands.runCommand("backup", "verify", "--file", file).requireOutput())
                .startsWith("verified");
        Commands.assertOneLineError(
                Commands.runCommand("backup", "create", "--dir", source.getDirectory(), "--file", file), "exists");
        source.killNodes(3);
    }

    private void assertSingleNodeRestoreNeedsANewClusterId(LocalCluster source, Path file) throws IOException {
        Path sourceConfig = source.getDirectory().resolve("node1/config.json");
        Commands.assertOneLineError(
                Commands.runCommand("fleet", "init-node", "--config", sourceConfig, "--restore", file),
                "its own cluster id");

        ObjectNode config = (ObjectNode) new ObjectMapper().readTree(sourceConfig.toFile());
        config.put("cluster_id", UUID.randomUUID().toString()).put("witness_dir", witnessDirectory.toString());
        Path newConfig = Files.writeString(backupDirectory.resolve("config.json"), config.toString());
        Commands.runCommand("fleet", "init-node", "--config", newConfig, "--restore", file)
                .requireOutput();
        assertThat(findFilesContaining(backupDirectory.resolve("data"), "x".repeat(100)))
                .hasSize(1);
    }

    private void assertDamageIsRefused(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Path damaged = Files.write(backupDirectory.resolve("damaged"), content);
        Commands.assertOneLineError(Commands.runCommand("backup", "verify", "--file", damaged), "wrong checksum");
        Commands.assertOneLineError(restoreCluster(damaged), "wrong checksum");
    }

    /** Leaves the files of a restore that ended before its nodes served. The first attempt ends before its last file. */
    private void interruptRestores(Path file) throws IOException {
        Path directory = restoredFixture.getDirectory();
        BackupFile backup = new BackupFile(file);
        ClusterOptions options = ClusterRestorer.createDefaultOptions(directory, backup.readHeader())
                .nodeCount(3)
                .phase(Phase.RAFT)
                .basePort(FreePorts.findBasePort())
                .build();
        ClusterRestorer.restoreCluster(directory, options, backup);
        PathUtils.deleteDirectory(
                NodeConfigFile.readConfig(LocalCluster.open(directory).getConfigFile(1))
                        .witnessDir());
        Files.delete(directory.resolve("options.json"));
        Files.writeString(directory.resolve("formatting.json"), "3");
        Commands.assertOneLineError(
                Commands.runCommand(
                        "cluster", "up", "--dir", directory, "--nodes=3", "--base-port", options.basePort()),
                "interrupted restore");

        ClusterRestorer.restoreCluster(directory, options, backup);
        Commands.assertOneLineError(
                Commands.runCommand("cluster", "up", "--dir", directory, "--restore", file, "--tokens"),
                "cannot be added to an existing cluster");
    }

    private ProgramResult restoreCluster(Path file) {
        return Commands.runCommand(
                "cluster",
                "up",
                "--dir",
                restoredFixture.getDirectory(),
                "--restore",
                file,
                "--nodes=3",
                "--phase=raft",
                "--base-port=" + FreePorts.findBasePort());
    }

    private static void writeMemory(MemoryRequests requests, String text, Map<Long, String> idsByIndex) {
        String id = "m" + idsByIndex.size();
        JsonNode result = requests.sendUntilSuccess(1, "remember", MemoryRequests.createRemember(id, text));
        idsByIndex.put(result.required("index").asLong(), id);
    }
}
