package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.cli.option.ByteSizeConverter;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.move.FleetLoad;
import io.relaymem.cluster.move.PlannedMove;
import io.relaymem.cluster.move.SlotMover;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that move slots. */
final class MoveOptions {
    @Option(names = "--dry-run", description = "Prints the moves, and changes nothing.")
    private boolean dryRun;

    @Option(
            names = "--max-rate",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description =
                    "The bytes that each move copies in a second (default: 64m, at least 256k). 0 removes the limit.")
    private @Nullable Long maxBytesPerSecond;

    @Option(
            names = "--force",
            description = "Moves although clients of release 1da26b19 are connected. They must then be restarted.")
    private boolean force;

    boolean isDryRun() {
        return dryRun;
    }

    SlotMover.Options createOptions() {
        return new SlotMover.Options(maxBytesPerSecond, force);
    }

    /** Plans from the load that remains after any running moves, and runs the plan. */
    void runPlan(SlotMover mover, Function<FleetLoad, List<PlannedMove>> planner, ReportOutput output) {
        if (!dryRun) {
            mover.settleMoves();
        }
        List<PlannedMove> moves = planner.apply(mover.measureLoad());
        if (!dryRun) {
            mover.runMoves(moves, createOptions());
        }
        printMoves(moves, output);
    }

    void printMoves(List<PlannedMove> moves, ReportOutput output) {
        String plan = moves.stream()
                .map(move -> "Would move " + move.formatText() + "\n")
                .collect(Collectors.joining());
        String text = dryRun
                ? plan + "Dry run: nothing was changed."
                : "Moves completed: " + moves.size()
                        + ". Earlier backups no longer fit single clusters; run `relaymem fleet backup`.";
        output.printReport(
                JsonNodeFactory.instance.objectNode().put("dry_run", dryRun).putPOJO("moves", moves),
                moves.isEmpty() ? "No slot needs to move." : text);
    }
}
