package io.relaymem.engine.store;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.offheap.Prefetcher;
import org.jspecify.annotations.Nullable;

/**
 * A decoded command, with the hashes that its prefetch and its application share. The change is that of its first operation.
 * For a forget-all, it has an empty id.
 */
public final class PreparedCommand extends MemoryChange {
    private static final byte[] NO_ID = {};

    private final Command command;
    private final IndexedLog results;

    private PreparedCommand(EngineState state, Command command, @Nullable Mutation mutation, long timestampMs) {
        super(
                state.getStores().get(EngineState.getPartition(command.slot())),
                command.namespace(),
                mutation == null ? NO_ID : MemoryBody.decodeId(mutation.body()),
                mutation == null || mutation.kind() == Mutation.Kind.FORGET ? null : mutation.body(),
                mutation != null && mutation.hasTtl() ? timestampMs + mutation.ttlMs() : MemoryRecord.NO_EXPIRY);
        this.command = command;
        this.results = state.getRequestIds().getSlotPartition(command).getResults();
    }

    public static PreparedCommand of(EngineState state, Command command, long timestampMs) {
        boolean hasId = !command.mutations().isEmpty() && !command.isForgetAll();
        return new PreparedCommand(state, command, hasId ? command.mutations().getFirst() : null, timestampMs);
    }

    public Command getCommand() {
        return command;
    }

    @Override
    void queueNamespaceSlot(Prefetcher prefetcher) {
        super.queueNamespaceSlot(prefetcher);
        results.prefetchDirectory(command.getSlottedKeyPrefix(), prefetcher);
    }

    @Override
    void queueNamespace(Prefetcher prefetcher) {
        super.queueNamespace(prefetcher);
        results.prefetchAddition(command.getSlottedKeyPrefix(), prefetcher);
    }
}
