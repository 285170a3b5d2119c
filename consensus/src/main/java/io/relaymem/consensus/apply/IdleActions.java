package io.relaymem.consensus.apply;

import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.state.AppliedState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs actions that need an idle state machine, whose state is then exactly that of the {@link AppliedState}. */
public final class IdleActions implements Executor {
    private final StateMachine stateMachine;
    private final AppliedState applied;
    private final Queue<Runnable> actions = new ArrayDeque<>();
    private long requestIndex;

    public IdleActions(StateMachine stateMachine, AppliedState applied) {
        this.stateMachine = stateMachine;
        this.applied = applied;
    }

    /** Runs {@code action} now, or in a later poll of the replica. */
    @Override
    public void execute(Runnable action) {
        actions.add(action);
        requestIndex = applied.getClientIndex();
        runActionsIfIdle();
    }

    /**
     * Returns whether no entry may be submitted. That begins only after the entries before the request are applied, so that
     * a long one among them does not stop the other slots.
     */
    boolean isDraining() {
        return !actions.isEmpty() && stateMachine.getAppliedIndex() >= requestIndex;
    }

    void runActionsIfIdle() {
        while (!actions.isEmpty() && stateMachine.getPendingBytes() == 0) {
            actions.remove().run();
        }
    }
}
