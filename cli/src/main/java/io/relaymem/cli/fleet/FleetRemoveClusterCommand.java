package io.relaymem.cli.fleet;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.HostCommandOption;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.move.BalancePlanner;
import io.relaymem.cluster.move.FleetDeployment;
import io.relaymem.cluster.move.FleetResizer;
import io.relaymem.cluster.move.SlotMover;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code relaymem fleet remove-cluster}. */
@Command(
        name = "remove-cluster",
        description = "Moves a cluster's slots to the others while they serve, then stops it and deletes its files.",
        footer = "It is safe to interrupt and repeat.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class FleetRemoveClusterCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The cluster, such as c2.")
    private String name;

    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Mixin
    private MoveOptions moves = new MoveOptions();

    @Mixin
    private HostCommandOption command = new HostCommandOption();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        FleetDeployment deployment = location.openDeployment(credentials, List.of(), command.createCommand(), output);
        if (moves.isDryRun()) {
            SlotMover mover = new SlotMover(deployment, deployment.listAdmins(), output::printProgress);
            moves.runPlan(
                    mover,
                    load -> BalancePlanner.planRemoval(
                            load, mover.requireCluster(name).getName()),
                    output);
        } else {
            moves.printMoves(
                    new FleetResizer(deployment, output::printProgress).removeCluster(name, moves.createOptions()),
                    output);
        }
    }
}
