package io.relaymem.cli.fleet;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.config.SlotRange;
import java.util.BitSet;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet move-slots}. */
@Command(
        name = "move-slots",
        description = "Moves hash slots to a cluster while both serve, and updates the fleet file.",
        footer = "It is safe to interrupt and repeat. A move that has started continues without it.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class FleetMoveSlotsCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Option(names = "--slots", paramLabel = "RANGES", required = true, description = "Such as 0-999 or 5,100-199.")
    private String slots;

    @Option(names = "--to", paramLabel = "NAME", required = true, description = "The cluster that gets them.")
    private String targetName;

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
        BitSet movedSlots = SlotRange.toBitSet(SlotRange.parseSlots(slots));
        if (movedSlots.isEmpty()) {
            throw new ClusterException("--slots must not be empty");
        }
        SlotMover mover = location.openMover(skip, credentials, output);
        var _ = mover.requireCluster(targetName);
        moves.runPlan(mover, load -> load.planMove(movedSlots, targetName), output);
    }
}
