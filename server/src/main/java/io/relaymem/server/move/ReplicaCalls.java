package io.relaymem.server.move;

import io.relaymem.api.Futures;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.request.ClusterBarrier;
import io.relaymem.server.request.PreallocatedErrors;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Blocking calls of the replica, for the threads of operators' requests. They throw {@link io.relaymem.api.RequestException}. */
record ReplicaCalls(SlotService service) {
    /** Returns the table after a read barrier. An uninitialized one is shown as the node's configuration would initialize it. */
    SlotTable readTable() {
        return readAfterBarrier(MoveContext::getInitializedTable);
    }

    <T> T readAfterBarrier(Function<MoveContext, T> reader) {
        MoveContext context = service.getParts().context();
        long deadlineNanos = service.getNowNanos() + context.limits().commitTimeoutNanos();
        return callReplica(result -> service.getReplica()
                .submitRead(new ClusterBarrier<>(deadlineNanos, () -> reader.apply(context), result)));
    }

    /** Commits {@code command}, after the entry that initializes the table if that is needed. */
    MoveStatus commitCommand(MoveCommand command) {
        service.getReplica().requireClusterVersion(2, "a slot move");
        if (!service.getParts().context().getTable().isInitialized()) {
            var _ = submitCommand(service.getParts().context().initialization());
        }
        return submitCommand(command);
    }

    SlotMover.Progress readProgress() {
        SlotMover mover = service.getParts().mover();
        return callReplica(result -> result.complete(mover.getProgress()));
    }

    void skipClusters(Set<String> names, boolean areLost) {
        SlotMover mover = service.getParts().mover();
        service.scheduleTask(0, () -> mover.skipClusters(names, areLost));
    }

    private MoveStatus submitCommand(MoveCommand command) {
        MoveContext context = service.getParts().context();
        return callReplica(result -> context.submitCommand(command, status -> {
            if (status == null) {
                result.completeExceptionally(PreallocatedErrors.createError(
                        Refusal.NO_LEADER, "no leader committed the step in time; the request is safe to repeat"));
            } else {
                result.complete(status);
            }
        }));
    }

    private <T> T callReplica(Consumer<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        service.scheduleTask(0, () -> call.accept(result));
        return Futures.waitForResult(result);
    }
}
