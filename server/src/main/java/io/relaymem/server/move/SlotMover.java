package io.relaymem.server.move;

import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import org.jspecify.annotations.Nullable;

/**
 * Carries out what the slot table records while this node leads: the outgoing move, and the deletion of purging slots. It has no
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
        if (table.outgoing() == null && !hasPurgingSlots && attempt == null && purge == null) {
            return;
        }
        ClusterView view = context.getView();
        // A short loss of the quorum, or a handoff, is no reason to discard a copy.
        boolean isReplaced = view.leader() != ClusterView.NO_NODE && view.leader() != context.nodeId();
        pollAttempt(table.outgoing(), view.acceptsWrites(), isReplaced);
        if (purge != null && (isReplaced || purge.isEnded())) {
            purge.end();
            purge = null;
        }
        if (purge == null && hasPurgingSlots && view.acceptsWrites()) {
            purge = new SlotPurge(context);
            purge.start();
        }
    }

    public Progress getProgress() {
        return attempt == null ? new Progress(0, null) : attempt.getProgress();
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
