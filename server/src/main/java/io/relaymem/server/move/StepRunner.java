package io.relaymem.server.move;

import io.relaymem.engine.copy.ExportInterruptedException;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs asynchronous steps, and repeats each until it has an answer. After {@link #cancel}, it starts none and calls no callback. */
final class StepRunner {
    /** A busy partition is free again after one step of its writer. */
    private static final int READ_RETRY_DIVISOR = 32;

    private final MoveContext context;
    private boolean isCancelled;
    private @Nullable String problem;

    StepRunner(MoveContext context) {
        this.context = context;
    }

    void cancel() {
        isCancelled = true;
    }

    boolean isCancelled() {
        return isCancelled;
    }

    /** Returns why the latest step is being repeated, or null. */
    @Nullable
    String getProblem() {
        return problem;
    }

    void scheduleTask(long delayNanos, Runnable task) {
        context.ports().scheduleTask(delayNanos, () -> runUnlessCancelled(task));
    }

    void commitCommand(MoveCommand command, Consumer<MoveStatus> callback) {
        repeatStep("this cluster", answer -> context.submitCommand(command, answer), callback, 0);
    }

    /** Each attempt sends the same encoding. */
    void sendCommand(String cluster, MoveCommand command, Consumer<MoveStatus> callback) {
        byte[] encoded = MoveCodec.encode(command);
        sendCommand(cluster, () -> encoded, callback);
    }

    void sendCommand(String cluster, Supplier<byte[]> command, Consumer<MoveStatus> callback) {
        repeatStep(
                "cluster " + cluster,
                answer -> context.ports().sendCommand(cluster, command.get(), answer),
                callback,
                0);
    }

    /** Runs a step of a {@link io.relaymem.engine.SlotReader} in the background, until it returns a result. */
    <T> void readSlots(Supplier<@Nullable T> step, Consumer<T> callback, Runnable onInterruption) {
        context.ports().runInBackground(() -> {
            try {
                T result = step.get();
                if (result == null) {
                    scheduleTask(
                            context.limits().retryNanos() / READ_RETRY_DIVISOR,
                            () -> readSlots(step, callback, onInterruption));
                } else {
                    scheduleTask(0, () -> callback.accept(result));
                }
            } catch (ExportInterruptedException _) {
                scheduleTask(0, onInterruption);
            }
        });
    }

    private void repeatStep(
            String receiver,
            Consumer<Consumer<@Nullable MoveStatus>> step,
            Consumer<MoveStatus> callback,
            int failureCount) {
        step.accept(status -> runUnlessCancelled(() -> {
            problem = describeDelay(receiver, status);
            if (status != null && problem == null) {
                callback.accept(status);
            } else {
                scheduleTask(
                        context.limits().computeRetryDelayNanos(failureCount),
                        () -> repeatStep(receiver, step, callback, failureCount + 1));
            }
        }));
    }

    /** Returns null if {@code status} is final. */
    private @Nullable String describeDelay(String receiver, @Nullable MoveStatus status) {
        return switch (status) {
            case null -> receiver + " has no reachable leader that accepts the move";
            case BUSY -> receiver + " is deleting an earlier copy of the slots, or has too many incoming moves";
            case CLOCK_DIFFERENCE ->
                "the clock of %s differs from this cluster's by over %d ms"
                        .formatted(receiver, context.limits().clockToleranceMs());
            case TOO_EARLY -> "the index or the clock of " + receiver + " is behind this cluster's";
            default -> null;
        };
    }

    private void runUnlessCancelled(Runnable task) {
        if (!isCancelled) {
            task.run();
        }
    }
}
