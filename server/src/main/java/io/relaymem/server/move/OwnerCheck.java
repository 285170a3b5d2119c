package io.relaymem.server.move;

import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.numbering.RestoreJumps;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.OwnerCheckResult;
import io.relaymem.engine.move.SlotEntry;
import io.relaymem.engine.move.SlotTable;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other clusters who owns some slots, and commits the result: all slots of a restored cluster, or the sealed ones whose
 * target is lost. The answers are from different times, and could all miss a slot that is moving between two clusters. So
 * they count only if two consecutive rounds are equal.
 */
final class OwnerCheck {
    /** Moves can put a target's index ahead of the clock by which restores choose indexes, by about 10 s each. */
    private static final long INDEX_LEAD_MS = 60_000;

    private static final int RETRY_FACTOR = 32;

    private final MoveContext context;
    private final StepRunner steps;
    private final Set<String> skippedNames;

    /** Null after a restore. */
    private final @Nullable OutgoingMove lostMove;

    private @Nullable List<SlotClaims> previousRound;
    private @Nullable String problem;

    OwnerCheck(MoveContext context, Set<String> skippedNames, @Nullable OutgoingMove lostMove) {
        this.context = context;
        this.steps = new StepRunner(context);
        this.skippedNames = skippedNames;
        this.lostMove = lostMove;
    }

    /** Repeats the check until {@link #end}. */
    void runRound() {
        Set<String> names = new TreeSet<>(context.ports().listOtherClusters());
        names.removeAll(skippedNames);
        Map<String, @Nullable SlotClaims> answers = new TreeMap<>();
        for (String name : names) {
            context.ports().fetchClaims(name, claims -> {
                answers.put(name, claims);
                if (answers.size() == names.size()) {
                    steps.scheduleTask(0, () -> finishRound(answers));
                }
            });
        }
        if (names.isEmpty()) {
            steps.scheduleTask(0, () -> finishRound(answers));
        }
    }

    void end() {
        steps.cancel();
    }

    /** Returns why the check is being repeated, or null. */
    @Nullable
    String getProblem() {
        return problem;
    }

    private void finishRound(Map<String, @Nullable SlotClaims> answers) {
        List<String> silentNames = answers.keySet().stream()
                .filter(name -> answers.get(name) == null)
                .toList();
        if (!silentNames.isEmpty()) {
            repeatLater("no answer from " + String.join(", ", silentNames));
            return;
        }
        SlotTable table = context.getInitializedTable();
        BitSet slots = lostMove == null
                ? table.entries().selectSlots(SlotEntry::holdsData)
                : lostMove.move().slots();
        List<SlotClaims> round = answers.values().stream()
                .map(claims -> claims.retainSlots(slots))
                .toList();
        if (!round.equals(previousRound)) {
            previousRound = round;
            runRound();
            return;
        }
        Set<String> knownNames = new HashSet<>(answers.keySet());
        knownNames.add(table.clusterName());
        if (lostMove != null) {
            knownNames.add(lostMove.move().target());
        }
        ClaimComparison comparison = new ClaimComparison(
                SlotClaims.fromTable(table, /* isUnconfirmed= */ true).retainSlots(slots), round, knownNames);
        if (comparison.getProblem() != null) {
            repeatLater(comparison.getProblem());
        } else {
            context.submitCommand(
                    createCommand(comparison.createFindings(table.entries().getHighestVersion())),
                    _ -> repeatLater(null));
        }
    }

    private MoveCommand createCommand(OwnerCheckResult findings) {
        if (lostMove == null) {
            return new MoveCommand.ConfirmRestore(context.initialization(), context.getBackupIndex(), findings);
        }
        long wallClockMs = context.replica().getTimestampMs() + context.engine().getWallOffsetMs();
        IndexJump jump = RestoreJumps.chooseJump(
                context.engine().getSubmittedIndex(),
                context.getView().epoch(),
                wallClockMs,
                wallClockMs + INDEX_LEAD_MS,
                new SplittableRandom(context.ports().createMoveId()));
        context.replica().proposeIndexJump(jump);
        return new MoveCommand.Reclaim(lostMove.move().id(), jump.minIndex(), findings);
    }

    private void repeatLater(@Nullable String reason) {
        problem = reason;
        steps.scheduleTask(RETRY_FACTOR * context.limits().retryNanos(), this::runRound);
    }
}
