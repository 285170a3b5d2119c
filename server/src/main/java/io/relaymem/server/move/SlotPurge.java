package io.relaymem.server.move;

import io.relaymem.engine.SlotReader;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Deletes the namespaces of the slots that are purging at its creation. The entries name them, because each node's tables have
 * another order, and a bounded entry must delete the same ones everywhere.
 */
final class SlotPurge {
    /** Deleting as many takes about 0.3 ms. */
    private static final int NAMES_PER_STEP = 256;

    private final StepRunner steps;
    private final SlotReader reader;
    private final long startIndex;

    SlotPurge(MoveContext context) {
        this.steps = new StepRunner(context);
        this.startIndex = context.engine().getSubmittedIndex();
        this.reader =
                context.engine().openSlotReader(context.getTable().entries().selectSlots(SlotState.PURGING));
    }

    void start() {
        purgePartition(0);
    }

    boolean isEnded() {
        return steps.isCancelled();
    }

    void end() {
        steps.cancel();
        reader.close();
    }

    private void purgePartition(int partition) {
        if (partition == EngineState.PARTITION_COUNT) {
            steps.commitCommand(new MoveCommand.FinishPurge(startIndex), _ -> end());
        } else if (reader.isScanComplete(partition)) {
            purgePartition(partition + 1);
        } else {
            steps.readSlots(
                    () -> reader.scanNames(partition, startIndex, NAMES_PER_STEP),
                    names -> deleteNamespaces(partition, names),
                    this::end);
        }
    }

    private void deleteNamespaces(int partition, List<byte[]> names) {
        if (names.isEmpty()) {
            purgePartition(partition);
        } else {
            steps.commitCommand(
                    new MoveCommand.Purge(
                            partition, names.stream().map(ByteBuffer::wrap).toList()),
                    _ -> purgePartition(partition));
        }
    }
}
