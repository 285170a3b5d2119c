package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The whole migration through the commands, under load. */
class MigrateCommandTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void startAbortStartHandoffFinalizeEndsWithEqualDigests() {
        LocalCluster cluster = fixture.startUnderLoad(ClusterOptions.builder());
        assertStepIsBlocked("handoff");
        runStepTwice("start", "shadow");
        assertThat(Commands.runCommand("migrate", "status", "--dir", fixture.getDirectory())
                        .requireOutput())
                .startsWith("phase ")
                .contains("owner legacy");
        assertStepIsBlocked("finalize");
        runStepTwice("abort", "legacy");
        runStepTwice("start", "shadow");
        runStepTwice("handoff", "raft");
        assertStepIsBlocked("abort");
        runStepTwice("finalize", "finalized");
        fixture.checkHistory(Promise.P6_MINORITY);

        for (ClusterNode node : cluster.getNodes()) {
            JsonNode report = Commands.runCommand("migrate", "check", "--endpoint", node.formatHttpAddress(), "--json")
                    .requireJson();
            assertThat(new DigestReport(report).countEqual()).as("%s", report).isEqualTo(5);
        }
    }

    private void runStepTwice(String step, String expectedPhase) {
        assertThat(Commands.runCommand("migrate", step, "--dir", fixture.getDirectory())
                        .requireOutput())
                .startsWith("phase " + expectedPhase);
        assertThat(Commands.runCommand("migrate", step, "--dir", fixture.getDirectory(), "--json")
                        .requireJson()
                        .required("phase")
                        .asText())
                .isEqualTo(expectedPhase);
        fixture.waitForWrites();
    }

    private void assertStepIsBlocked(String step) {
        Commands.assertOneLineError(
                Commands.runCommand("migrate", step, "--dir", fixture.getDirectory()), "MIGRATION_BLOCKED");
    }
}
