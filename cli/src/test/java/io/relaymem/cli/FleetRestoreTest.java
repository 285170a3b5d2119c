package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.WriteResult;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores one cluster of a fleet of real nodes. */
@ShortWarmup
class FleetRestoreTest {
    /** Slot 5,061, of the first cluster. */
    private static final String FIRST_NAMESPACE = "bar";

    /** Slot 12,182, of the second cluster. */
    private static final String SECOND_NAMESPACE = "foo";

    @TempDir
    Path directory;

    @TempDir
    Path backupDirectory;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path witnessDirectory;

    @AfterEach
    void destroyClusters() {
        List.of("c1", "c2")
                .forEach(name ->
                        LocalCluster.findCluster(directory.resolve(name)).ifPresent(LocalCluster::destroy));
    }

    @Test
    void oneClusterIsRestoredOnlyFromItsOwnBackup() throws IOException {
        int basePort = FreePorts.findBasePort(2);
        Commands.runCommand("fleet", "up", "--dir", directory, "--clusters=2", "--nodes=3", "--base-port", basePort)
                .requireOutput();
        try (RelaymemClient client = RelaymemClient.connect("127.0.0.1:" + (basePort + 1))) {
            client.write(FIRST_NAMESPACE, Change.remember("m", "saved"));
            client.write(SECOND_NAMESPACE, Change.remember("m", "saved"));
            Commands.runCommand("fleet", "backup", "--dir", directory, "--output", backupDirectory)
                    .requireOutput();
            client.write(FIRST_NAMESPACE, Change.remember("m", "later"));
            WriteResult lost = client.write(SECOND_NAMESPACE, Change.remember("m", "later"));
            LocalCluster second = LocalCluster.open(directory.resolve("c2"));
            ObjectNode config = (ObjectNode)
                    new ObjectMapper().readTree(second.getConfigFile(1).toFile());
            second.destroy();

            assertInitNodeRefusesAnotherNameOrOtherSlots(config);
            Commands.assertOneLineError(
                    restoreSecondCluster("c1.backup"),
                    "c1.backup is a backup of cluster c1 with the slots 0-8191, but this is cluster c2 with the slots 8192-16383");
            restoreSecondCluster("c2.backup").requireOutput();

            assertThat(client.get(FIRST_NAMESPACE, "m").map(Memory::text)).contains("later");
            assertThat(client.get(SECOND_NAMESPACE, "m").map(Memory::text)).contains("saved");
            assertThat(client.write(SECOND_NAMESPACE, Change.remember("m", "new"))
                            .index())
                    .isGreaterThan(lost.index());
        }
    }

    private void assertInitNodeRefusesAnotherNameOrOtherSlots(ObjectNode config) throws IOException {
        config.put("cluster_id", UUID.randomUUID().toString()).put("witness_dir", witnessDirectory.toString());
        Commands.assertOneLineError(initializeNode(config, "c1.backup"), "of cluster c1", "this is cluster c2");
        config.put("cluster_name", "c1");
        Commands.assertOneLineError(initializeNode(config, "c1.backup"), "slots 0-8191", "slots 8192-16383");
        Commands.assertOneLineError(initializeNode(config, "c2.backup"), "of cluster c2", "this is cluster c1");
        assertThat(backupDirectory.resolve("data")).doesNotExist();
    }

    private ProgramResult initializeNode(ObjectNode config, String backupName) throws IOException {
        Path configFile = Files.writeString(backupDirectory.resolve("node.json"), config.toString());
        return Commands.runCommand(
                "fleet", "init-node", "--config", configFile, "--restore", backupDirectory.resolve(backupName));
    }

    private ProgramResult restoreSecondCluster(String backupName) {
        return Commands.runCommand(
                "cluster", "up", "--dir", directory.resolve("c2"), "--restore", backupDirectory.resolve(backupName));
    }
}
