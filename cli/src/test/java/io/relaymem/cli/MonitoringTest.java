package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard in Chromium, and the metrics and alert rules under {@code promtool}, on node processes with tokens. */
class MonitoringTest {
    private static final Path ALERT_RULES = Path.of("../monitoring/alerts.yml");
    private static final Path ALERT_TESTS = Path.of("../monitoring/alerts.test.yml");
    private static final Pattern SELECTOR = Pattern.compile("(relaymem_\\w+)(?:\\{([^}]*)})?");

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                ClusterOptions.builder()
                        .nodeCount(3)
                        .tokens(true)
                        .basePort(FreePorts.findBasePort())
                        .build());
    }

    @AfterAll
    static void destroyCluster() {
        cluster.destroy();
    }

    @Test
    void dashboardWorksInChromium() {
        ProcessBuilder browserTests = new ProcessBuilder("node", "src/test/browser/dashboard.test.mjs");
        browserTests
                .environment()
                .putAll(Map.of(
                        "NODE_URL", "http://127.0.0.1:" + cluster.getNode(1).httpPort(),
                        "OPERATOR_TOKEN",
                                Objects.requireNonNull(cluster.getCredentials().token()),
                        "THIRD_NODE_PID", Long.toString(cluster.getNode(3).pid())));

        assertThat(ProgramResult.runProgram(browserTests).requireOutput()).containsPattern("pass [1-9]");
    }

    @Test
    void everyAlertRulePassesItsUnitTest() throws IOException {
        ProgramResult.runProgram(new ProcessBuilder("promtool", "check", "rules", ALERT_RULES.toString()))
                .requireOutput();
        ProgramResult.runProgram(new ProcessBuilder("promtool", "test", "rules", ALERT_TESTS.toString()))
                .requireOutput();

        assertThat(findValues(ALERT_TESTS, "alertname"))
                .isNotEmpty()
                .hasSameElementsAs(findValues(ALERT_RULES, "alert"));
    }

    @Test
    void promtoolAcceptsTheMetrics(@TempDir Path directory) throws IOException {
        Path metricsFile = Files.writeString(directory.resolve("metrics"), fetchMetrics());

        ProgramResult.runProgram(
                        new ProcessBuilder("sh", "-c", "promtool check metrics <\"$0\"", metricsFile.toString()))
                .requireOutput();
    }

    @Test
    void nodeExportsEverySeriesThatTheRulesSelect() throws IOException {
        String metrics = fetchMetrics();

        assertThat(SELECTOR.matcher(Files.readString(ALERT_RULES)).results())
                .isNotEmpty()
                .allSatisfy(selector -> assertThat(metrics)
                        .containsPattern("(?m)^" + selector.group(1) + "[ {]"
                                + Objects.requireNonNullElse(selector.group(2), "")));
    }

    @Test
    void pauseOfTheProcessIsCounted() throws InterruptedException {
        cluster.pauseNode(1);
        Thread.sleep(Duration.ofSeconds(1));
        cluster.resumeNode(1);

        Pattern positiveCount = Pattern.compile("(?m)^relaymem_pauses_total [1-9]");
        Polling.waitUntil(
                "a positive relaymem_pauses_total",
                ClusterFixture.TIMEOUT,
                () -> positiveCount.matcher(fetchMetrics()).find());
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
    }

    private static String fetchMetrics() {
        return cluster.getAdmin(1).get("/metrics").body();
    }

    private static List<String> findValues(Path file, String key) throws IOException {
        return Pattern.compile("- " + key + ": (\\w+)")
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
