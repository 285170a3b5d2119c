package io.relaymem.verification.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.verification.CommandRunner;
import io.relaymem.verification.RunResult;
import io.relaymem.verification.check.CheckHistoryCommand;
import io.relaymem.verification.check.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short chaos run on five real processes, and the properties of every plan. */
class ChaosCommandTest {
    @Test
    void shortRunPassesEveryPromiseAndItsHistoryCanBeCheckedAgain(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        JsonNode result = mapper.readTree(CommandRunner.runCommand(
                new ChaosCommand(),
                0,
                "--seed",
                1,
                "--duration",
                20,
                "--rate",
                1000,
                "--background-rate=200",
                "--dir",
                directory,
                "--json"));

        assertThat(result.findValuesAsText("promise"))
                .map(Promise::valueOf)
                .containsExactlyElementsOf(EnumSet.complementOf(EnumSet.of(Promise.FLEET_CHANGES)));
        assertThat(result.findValuesAsText("verdict")).containsOnly("PASSED");
        assertThat(directory.resolve("report.html")).content().contains("migration finalize done");
        JsonNode secondResult = mapper.readTree(CommandRunner.runCommand(
                new CheckHistoryCommand(), 0, result.get("history").asText(), "--json"));
        assertThat(secondResult.get("promises")).isEqualTo(result.get("promises"));
    }

    @Test
    void refusesADirectoryThatHoldsFiles(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("history.jsonl"), "earlier run");
        CommandRunner.runCommand(new ChaosCommand(), 1, "--dir", directory);
        assertThat(file).hasContent("earlier run");
    }

    @Test
    void everyPlanIsReproducibleAndCompletesAMigration() {
        for (int seed = 1; seed <= 200; seed++) {
            ChaosPlan plan = ChaosPlan.create(seed, seed);
            assertThat(plan).isEqualTo(ChaosPlan.create(seed, seed));
            assertThat(plan.episodes())
                    .flatExtracting(Episode::migrationSteps)
                    .endsWith(MigrationStep.START, MigrationStep.HANDOFF, MigrationStep.FINALIZE);
            assertThat(plan.episodes()).extracting(Episode::fault).contains(FaultKind.ISOLATE_MINORITY);
        }
    }

    @Test
    void seedKeepsItsFaultsAndSettingsAcrossVersions() {
        ChaosPlan plan = ChaosPlan.create(1014, 160);

        assertThat(List.of(plan.leaseMs(), plan.snapshotTriggerBytes(), plan.ioThreadCount(), plan.episodes())
                        .toString()
                        .hashCode())
                .isEqualTo(1985216037);
    }

    @Test
    void reportKeepsMarkupInAFailureAsText(@TempDir Path directory) throws IOException {
        Path report = directory.resolve("report.html");
        HtmlReport.writeReport(report, "chaos", new RunResult(false, "</script><b>", 0, List.of()), new Timeline(1));
        assertThat(report).content().contains("\\u003c/script>\\u003cb>").doesNotContain("<b>");
    }
}
