package io.relaymem.verification.powerloss;

import io.relaymem.verification.OutputOptions;
import io.relaymem.verification.history.HistoryFormat;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code power-loss verify} command. */
@Command(
        name = "verify",
        description = "Restarts the cluster, checks every round of the history, and stops the cluster.")
final class PowerLossVerifyCommand implements Callable<Integer> {
    @Mixin
    private final RoundOptions options = new RoundOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        HistoryFormat.requireHeader(options.historyFile);
        try (PowerLossRound round = new PowerLossRound(options, WorkloadOptions.unthrottled())) {
            return output.printResult(round.verifyEarlierRounds(), Map.of());
        }
    }
}
