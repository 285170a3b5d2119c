package io.relaymem.cli;

import static io.relaymem.verification.FileSearch.findFilesContaining;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Forgotten text leaves the files of real nodes. */
@ShortWarmup
class CompactCommandTest {
    private static final String FIRST_SECRET = "the first secret";
    private static final String SECOND_SECRET = "the second secret";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void forgottenTextLeavesAllFilesOnCommandAndOnAnIdleClustersSchedule() throws IOException {
        Path directory = fixture.getDirectory();
        LocalCluster cluster = fixture.startCluster(
                ClusterOptions.builder().nodeCount(3).phase(Phase.SHADOW).snapshotTriggerBytes(1));
        MemoryRequests requests = new MemoryRequests(cluster);
        requests.rememberText("kept", "x".repeat(1_000));
        requests.rememberText("first", FIRST_SECRET);
        requests.rememberText("second", SECOND_SECRET);
        Polling.waitUntil(
                "a WAL segment and a snapshot part on each node",
                ClusterFixture.TIMEOUT,
                () -> findFilesContaining(directory, FIRST_SECRET).size() >= 6);
        requests.sendUntilSuccess(1, "forget", MemoryRequests.createForget("first"));

        assertThat(Commands.runCommand("compact", "--dir", directory).requireOutput())
                .hasLineCount(3);

        assertThat(findFilesContaining(directory, FIRST_SECRET)).isEmpty();
        assertThat(findFilesContaining(directory, SECOND_SECRET)).hasSize(3);

        cluster.killNodes(3);
        Commands.assertOneLineError(Commands.runCommand("compact", "--dir", directory), "may remain on node 3");
        requests.sendUntilSuccess(1, "forget", MemoryRequests.createForget("second"));
        restartWithShortCompactionInterval(cluster);

        Polling.waitUntil(
                "the periodic compaction",
                ClusterFixture.TIMEOUT,
                () -> findFilesContaining(directory, SECOND_SECRET).isEmpty());
        requests.assertRecallOnEveryNode("kept", "x".repeat(1_000));
    }

    private static void restartWithShortCompactionInterval(LocalCluster cluster) throws IOException {
        cluster.killNodes(1, 2, 3);
        for (Path configFile : findFilesContaining(cluster.getDirectory(), "compaction_interval_ms")) {
            Files.writeString(
                    configFile,
                    Files.readString(configFile).replaceFirst("(compaction_interval_ms\"\\s*:)\\s*\\d+", "$1 1000"));
        }
        cluster.startNodes(1, 2, 3);
    }
}
