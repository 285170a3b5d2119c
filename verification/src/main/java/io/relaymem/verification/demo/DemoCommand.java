package io.relaymem.verification.demo;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.verification.OutputOptions;
import io.relaymem.verification.ProgressPrinter;
import io.relaymem.verification.RunResult;
import io.relaymem.verification.ScenarioRunner;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code demo} command. */
@Command(
        name = "demo",
        description =
                "Migrates five nodes from the legacy lease to Raft under load and faults, and checks every answer.")
public final class DemoCommand implements Callable<Integer> {
    private static final int REQUESTS_PER_SECOND = 2_000;

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ProgressPrinter progress = output.createProgressPrinter();
        ScenarioRunner runner = new ScenarioRunner(Files.createTempDirectory("relaymem-demo-"), progress::printStep);
        ClusterOptions options = ClusterOptions.builder()
                .basePort(FreePorts.findBasePort())
                .leaseMs(DemoScenario.LEASE_MS)
                .ioThreadCount(1)
                .proxyPeers(true)
                .build();
        RunResult result = runner.runScenario(
                options,
                WorkloadOptions.atRate(REQUESTS_PER_SECOND),
                (cluster, run) -> new DemoScenario(cluster, run, progress).runSteps(),
                _ -> {});
        if (!result.passed()) {
            return output.printResult(
                    result, Map.of("history", runner.getHistoryFile().toString()));
        }
        runner.deleteEvidence();
        return output.printResult(result, Map.of());
    }
}
