package io.relaymem.engine;

import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work of a move command in one partition. */
final class MoveTask extends ApplyTask {
    /** No frame adds more than this many times its size to what counts towards max-memory. */
    private static final int MAX_GROWTH_FACTOR = 12;

    private final long epoch;
    private final int commandLength;
    private final Function<MemoryStore, MoveStatus> action;
    private final @Nullable Consumer<ApplyResult> callback;
    private MoveStatus status = MoveStatus.OK;

    MoveTask(
            int partition,
            EntryPosition position,
            int commandLength,
            Function<MemoryStore, MoveStatus> action,
            @Nullable Consumer<ApplyResult> callback) {
        super(partition, position.index(), position.timestampMs());
        this.epoch = position.epoch();
        this.commandLength = commandLength;
        this.action = action;
        this.callback = callback;
    }

    long getMaxGrowthBytes() {
        return (long) MAX_GROWTH_FACTOR * commandLength;
    }

    @Override
    int getCommandLength() {
        return commandLength;
    }

    @Override
    boolean canOvertake(int slot) {
        return false;
    }

    @Override
    boolean runStep(EngineState state, MemoryStore memories, int budgetBytes) {
        status = action.apply(memories);
        return true;
    }

    /** The result's count is the {@link MoveStatus}. Its status is one that no request id stores. */
    void deliverResult() {
        if (callback != null) {
            callback.accept(new ApplyResult(WriteStatus.WRONG_CLUSTER.getCode(), epoch, index, status.getCode()));
        }
    }
}
