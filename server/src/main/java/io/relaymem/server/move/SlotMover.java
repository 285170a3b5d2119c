package io.relaymem.server.move;

import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries out what the slot table records while this node leads: the outgoing move, the deletion of purging slots, and the check of the owners after a restore. It has no
 * I/O and no durable state, so the simulator runs it too, and a new leader continues from the table alone.
 */
public final class SlotMover {
    /**
     * The state of the attempt that this node runs.
     *
     * @param problem why its last step is being repeated, or null
     */
    public record Progress(long copiedBytes, @Nullable String problem) {}

    private final MoveContext context;
    private @Nullable MoveAttempt attempt;
    private @Nullable SlotPurge purge;
    private @Nullable OwnerCheck check;
    private Set<String> skippedNames = Set.of();

    /** The move whose target an operator has declared lost, or 0. */
    private long lostMoveId;

    private SlotTable checkedTable = SlotTable.UNINITIALIZED;
    private boolean hasPurgingSlots;

    public SlotMover(MoveContext context) {
        this.context = context;
    }

    /** Must follow each poll of the replica, on its thread. */
    @SuppressWarnings("ReferenceEquality") // An unchanged table is the same instance.
    public void poll() {
        SlotTable table = context.getTable();
        if (table != checkedTable) {
            hasPurgingSlots = table.entries() == checkedTable.entries()
                    ? hasPurgingSlots
                    : !table.entries().selectSlots(SlotState.PURGING).isEmpty();
            checkedTable = table;
        }
        boolean isUnconfirmed = context.isUnconfirmed();
        if (table.outgoing() == null
                && !hasPurgingSlots
                && !isUnconfirmed
                && attempt == null
                && purge == null
                && check == null) {
            return;
        }
        ClusterView view = context.getView();
        // A short loss of the quorum, or a handoff, is no reason to discard a copy.
        boolean isReplaced = view.leader() != ClusterView.NO_NODE && view.leader() != context.nodeId();
        pollAttempt(isUnconfirmed ? null : table.outgoing(), view.acceptsWrites(), isReplaced);
        pollCheck(isUnconfirmed, view.acceptsWrites(), isReplaced);
        if (purge != null && (isReplaced || purge.isEnded())) {
            purge.end();
            purge = null;
        }
        if (purge == null && hasPurgingSlots && view.acceptsWrites()) {
            purge = new SlotPurge(context);
            purge.start();
        }
    }

    /**
     * Lets the check of the owners do without the clusters {@code names}. If {@code areLost} and one of them is the target of the
     * sealed slots, this cluster takes those back. Only this process knows that, so the operator's command repeats it.
     */
    public void skipClusters(Set<String> names, boolean areLost) {
        OutgoingMove outgoing = context.getTable().outgoing();
        if (!names.equals(skippedNames)) {
            endCheck();
        }
        skippedNames = names;
        Move sealedMove = outgoing != null && outgoing.seal() != null ? outgoing.move() : null;
        lostMoveId = areLost && sealedMove != null && names.contains(sealedMove.target()) ? sealedMove.id() : 0;
    }

    public Progress getProgress() {
        if (check != null) {
            return new Progress(0, check.getProblem());
        }
        return attempt == null ? new Progress(0, null) : attempt.getProgress();
    }

    private void pollCheck(boolean isUnconfirmed, boolean acceptsWrites, boolean isReplaced) {
        long moveId = lostMoveId == 0 && attempt != null ? attempt.getForgottenMoveId() : lostMoveId;
        OutgoingMove lostMove = isUnconfirmed ? null : context.getTable().findOutgoing(moveId);
        if (isReplaced || (!isUnconfirmed && lostMove == null)) {
            lostMoveId = 0;
            endCheck();
        } else if (check == null && acceptsWrites) {
            check = new OwnerCheck(context, skippedNames, lostMove);
            check.runRound();
        }
    }

    private void endCheck() {
        if (check != null) {
            check.end();
            check = null;
        }
    }

    private void pollAttempt(@Nullable OutgoingMove outgoing, boolean acceptsWrites, boolean isReplaced) {
        if (attempt != null && (isReplaced || !attempt.poll(outgoing))) {
            attempt.end();
            attempt = null;
        }
        if (attempt == null && outgoing != null && acceptsWrites) {
            attempt = new MoveAttempt(context, outgoing);
            attempt.start();
        }
    }
}
