package io.relaymem.consensus.state;

import io.relaymem.consensus.port.StateMachine;
import java.util.ArrayDeque;
import java.util.Queue;

/** Runs actions that need an idle state machine, whose state is then exactly that of the {@link AppliedState}. */
public final class IdleActions {
    private final StateMachine stateMachine;
    private final AppliedState applied;
    private final Queue<Runnable> actions = new ArrayDeque<>();
    private long requestIndex;

    public IdleActions(StateMachine stateMachine, AppliedState applied) {
        this.stateMachine = stateMachine;
        this.applied = applied;
    }

    /** Runs {@code action} now, or in a later poll of the replica. */
    public void runWhenIdle(Runnable action) {
        actions.add(action);
        requestIndex = applied.getClientIndex();
        runActionsIfIdle();
    }

    /**
     * Returns whether no entry may be submitted. That begins only after the entries before the request are applied, so that
     * a long one among them does not stop the other slots.
     */
    public boolean isDraining() {
        return !actions.isEmpty() && stateMachine.getAppliedIndex() >= requestIndex;
    }

    public void runActionsIfIdle() {
        while (!actions.isEmpty() && stateMachine.getPendingBytes() == 0) {
            actions.remove().run();
        }
    }
}
