package io.relaymem.cli.fleet;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.move.BalancePlanner;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem fleet rebalance}. */
@Command(
        name = "rebalance",
        description = "Moves slots until each cluster has its share of the bytes and of the last minute's requests.",
        footer = "A share is in proportion to the cluster's max-memory. The command is safe to interrupt and repeat.",
        sortOptions = false)
final class FleetRebalanceCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Mixin
    private MoveOptions moves = new MoveOptions();

    @Mixin
    private SkipOption skip = new SkipOption();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        moves.runPlan(location.openMover(skip, credentials, output), BalancePlanner::planBalance, output);
    }
}
