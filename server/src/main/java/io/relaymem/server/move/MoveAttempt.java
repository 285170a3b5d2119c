package io.relaymem.server.move;

import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.InheritedIndexes;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.SlotEntries;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One process's work on the outgoing move. It first ends the recorded attempt, whose export lived in some other process, and
 * records one with a new id. Nobody else knows what was sent under that id, or sends anything but an abort for it.
 */
final class MoveAttempt {
    private static final int MAX_ROUND_COUNT = 12;

    /** The first rounds are slow for reasons that the last one does not share, such as cold code. */
    private static final int MIN_ROUND_COUNT = 3;

    private final MoveContext context;
    private final long maxBytesPerSecond;
    private StepRunner steps;
    private Move move;

    /** The id with which the end of {@link #move} records the next attempt, or 0. */
    private long nextMoveId;

    /** Null while {@link #move} is ending. */
    private @Nullable SlotCopy copy;

    /** Whether the target may have received a fence for {@link #move}. */
    private boolean maySendFence = true;

    private long sealDeadlineNanos;
    private boolean isForgotten;
    private boolean isSealRequested;

    MoveAttempt(MoveContext context, OutgoingMove recorded) {
        this.context = context;
        this.maxBytesPerSecond = recorded.maxBytesPerSecond();
        this.steps = new StepRunner(context);
        this.move = recorded.move();
    }

    void start() {
        endMove(null);
    }

    /** Returns false if the table no longer has this process's attempt. */
    boolean poll(@Nullable OutgoingMove recorded) {
        if (recorded != null && recorded.move().id() == nextMoveId) {
            beginCopy(recorded.move());
        }
        if (recorded == null || recorded.move().id() != move.id()) {
            return false;
        }
        boolean isOverdue = isSealRequested && context.ports().getNowNanos() - sealDeadlineNanos >= 0;
        if (copy != null && (recorded.isAbortRequested() || isOverdue)) {
            endMove(null);
        }
        return true;
    }

    void end() {
        steps.cancel();
        if (copy != null) {
            copy.close();
            copy = null;
        }
    }

    /** Returns the id of the sealed move if its target was restored or created again since, and otherwise 0. */
    long getForgottenMoveId() {
        return isForgotten ? move.id() : 0;
    }

    SlotMover.Progress getProgress() {
        return new SlotMover.Progress(copy == null ? 0 : copy.getCopiedBytes(), steps.getProblem());
    }

    private void restartSteps() {
        end();
        steps = new StepRunner(context);
        isSealRequested = false;
    }

    /** Ends {@link #move}. Without a {@code failure} or an operator's abort, another attempt follows unless it was fenced. */
    private void endMove(@Nullable String failure) {
        restartSteps();
        OutgoingMove recorded = context.getTable().findOutgoing(move.id());
        if (recorded == null) {
            return;
        }
        reportStep(failure == null ? "ending this attempt" : "failed, because " + failure);
        nextMoveId = failure == null ? context.ports().createMoveId() : 0;
        if (recorded.seal() != null && maySendFence) {
            steps.sendCommand(move.target(), new MoveCommand.Abort(move), status -> {
                if (status == MoveStatus.FENCED) {
                    releaseSlots();
                } else if (status == MoveStatus.FORGOTTEN) {
                    isForgotten = true;
                    reportStep("the target has lost its record of the move");
                } else {
                    resumeSlots(status == MoveStatus.ABORTED, failure);
                }
            });
            return;
        }
        if (failure != null || recorded.isAbortRequested()) {
            // If this is lost, the copy remains until the next move from this cluster, or an operator's abort at the
            // target.
            context.ports().sendCommand(move.target(), MoveCodec.encode(new MoveCommand.Abort(move)), _ -> {});
        }
        resumeSlots(!maySendFence, failure);
    }

    private void resumeSlots(boolean isFenceExcluded, @Nullable String failure) {
        steps.commitCommand(
                new MoveCommand.Resume(move.id(), isFenceExcluded, nextMoveId, Objects.toString(failure, "")),
                status -> {
                    // An earlier leader's seal may have committed meanwhile.
                    if (status != MoveStatus.OK && context.getTable().findOutgoing(move.id()) != null) {
                        steps.scheduleTask(context.limits().retryNanos(), () -> endMove(failure));
                    }
                });
    }

    private void releaseSlots() {
        restartSteps();
        steps.commitCommand(new MoveCommand.Release(move.id()), _ -> {});
        reportStep("fenced");
    }

    private void reportStep(String description) {
        context.ports().reportStep(move, description);
    }

    private void beginCopy(Move ownMove) {
        restartSteps();
        move = ownMove;
        nextMoveId = 0;
        maySendFence = false;
        reportStep("copying");
        SlotCopy started = new SlotCopy(context, steps, move, maxBytesPerSecond, this::onCopyFailure);
        copy = started;
        steps.sendCommand(move.target(), this::encodeBegin, status -> {
            if (status == MoveStatus.OK) {
                runRound(started, 1);
            } else if (status == MoveStatus.RETIRED) {
                endMove("cluster " + move.target() + " is being removed");
            } else {
                endMove("cluster %s has the slots at version %d or higher".formatted(move.target(), move.version()));
            }
        });
    }

    private byte[] encodeBegin() {
        EntryPosition present = new EntryPosition(
                context.getView().epoch(),
                context.engine().getSubmittedIndex(),
                context.replica().getTimestampMs());
        return MoveCodec.encode(new MoveCommand.Begin(
                move,
                present,
                context.engine().getWallOffsetMs(),
                context.limits().clockToleranceMs()));
    }

    private void onCopyFailure(@Nullable MoveStatus status) {
        endMove(
                switch (status) {
                    case null -> null;
                    case MEMORY_FULL -> "cluster " + move.target() + " reached its max-memory during the copy";
                    case DIGEST_MISMATCH -> "the copy in cluster " + move.target() + " did not match the slots' digest";
                    case OUTDATED -> "cluster " + move.target() + " discarded the copy";
                    default -> "cluster " + move.target() + " answered a chunk with " + status;
                });
    }

    /** Each round sends what changed during the previous one, so the one after a small round keeps the slots sealed briefly. */
    private void runRound(SlotCopy running, int roundNumber) {
        long previousBytes = running.getCopiedBytes();
        running.runRound(0, () -> {
            boolean isSmall =
                    running.getCopiedBytes() - previousBytes <= context.limits().chunkBytes();
            if (roundNumber >= (isSmall ? MIN_ROUND_COUNT : MAX_ROUND_COUNT)) {
                sealSlots(running);
            } else {
                runRound(running, roundNumber + 1);
            }
        });
    }

    private void sealSlots(SlotCopy running) {
        // Links this code before clients wait for it.
        var _ = createFence(running, new EntryPosition(0, 0, 0));
        reportStep("sealing");
        isSealRequested = true;
        sealDeadlineNanos = context.ports().getNowNanos() + context.limits().sealTimeoutNanos();
        steps.commitCommand(new MoveCommand.Seal(move.id()), _ -> {
            OutgoingMove recorded = context.getTable().findOutgoing(move.id());
            EntryPosition seal = recorded == null ? null : recorded.seal();
            if (seal != null) {
                reportStep("sealed");
                running.runRound(seal.index(), () -> sendFence(running, seal));
            }
        });
    }

    private void sendFence(SlotCopy finished, EntryPosition seal) {
        maySendFence = true;
        reportStep("fencing");
        steps.sendCommand(move.target(), createFence(finished, seal), status -> {
            if (status == MoveStatus.FENCED) {
                releaseSlots();
            } else {
                endMove("cluster " + move.target() + " discarded the copy");
            }
        });
    }

    private MoveCommand.Fence createFence(SlotCopy finished, EntryPosition seal) {
        // Sealed slots keep expiring, and the last chunks may have shown that.
        long timestampMs = context.replica().getState().getApplied().getTimestampMs();
        return new MoveCommand.Fence(
                move,
                finished.getChunkCounts(),
                new EntryPosition(seal.epoch(), seal.index(), timestampMs),
                finished.hasExpiringMemories(),
                finished.getLatestRequestTimeMs(),
                listInheritances(seal.index()));
    }

    private List<MoveCommand.Inheritance> listInheritances(long sealIndex) {
        List<InheritedIndexes.Range> lostRanges =
                context.replica().getState().getApplied().getNumbering().lostRanges().stream()
                        .map(range -> new InheritedIndexes.Range(range.first(), range.last()))
                        .toList();
        SlotEntries entries = context.getTable().entries();
        List<MoveCommand.Inheritance> inheritances = new ArrayList<>();
        entries.getRuns().stream()
                .filter(run -> !move.slots().get(run.first(), run.last() + 1).isEmpty())
                .map(run -> run.entry().inherited())
                .distinct()
                .forEach(inherited -> {
                    BitSet slots =
                            entries.selectSlots(entry -> entry.inherited().equals(inherited));
                    slots.and(move.slots());
                    inheritances.add(new MoveCommand.Inheritance(slots, inherited.extendTo(sealIndex, lostRanges)));
                });
        return inheritances;
    }
}
