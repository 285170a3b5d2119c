package io.relaymem.simulator.cluster;

import io.relaymem.consensus.Replica;
import org.jspecify.annotations.Nullable;

/** One request to one node, with an outcome of type {@code O}. It is abandoned if the node's process ends first. */
public abstract sealed class Attempt<O> permits WriteAttempt, RecallAttempt, MigrationAttempt {
    private final int id;
    private final SimulatedNode node;
    private long deadlineNanos;
    private @Nullable O outcome;
    private boolean hasDeadline;
    private boolean finished;
    private Runnable finishListener = () -> {};

    Attempt(int id, SimulatedNode node) {
        this.id = id;
        this.node = node;
    }

    /** Returns a number that increases with each attempt in the cluster. */
    public int getId() {
        return id;
    }

    public SimulatedNode getNode() {
        return node;
    }

    /** Returns the deadline on the node's clock. It is set when the replica receives the attempt. */
    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Replaces the default timeout. It must be called before the replica receives the attempt. */
    public void setDeadline(long timeNanos) {
        deadlineNanos = timeNanos;
        hasDeadline = true;
    }

    /** Returns the answer, or null if the attempt is pending or was abandoned. */
    public @Nullable O getOutcome() {
        return outcome;
    }

    public boolean isFinished() {
        return finished;
    }

    /** Runs {@code listener} as an event of its own once the attempt is answered or abandoned. */
    public void runWhenFinished(Runnable listener) {
        finishListener = () -> node.getCluster().getEvents().scheduleEvent(0, listener);
        if (finished) {
            finishListener.run();
        }
    }

    @Override
    public String toString() {
        return "attempt " + id + " (" + describeRequest() + " at node " + node.getId() + ")";
    }

    abstract String describeRequest();

    abstract void passToReplica(Replica replica);

    long getTimeoutNanos(ClusterSettings settings) {
        return settings.requestTimeoutNanos();
    }

    void submitRequest(Replica replica) {
        if (!hasDeadline) {
            deadlineNanos = node.getClock().getMonotonicNanos()
                    + getTimeoutNanos(node.getCluster().getSettings());
        }
        node.getCluster().notifyObservers(observer -> observer.onSubmitted(this));
        passToReplica(replica);
    }

    void recordOutcome(O answer) {
        if (finished) {
            throw new IllegalStateException(this + " received " + answer + " after " + outcome);
        }
        outcome = answer;
        markFinished();
        node.getCluster().notifyObservers(observer -> observer.onAnswered(this));
    }

    void markFinished() {
        finished = true;
        node.getPendingAttempts().remove(this);
        finishListener.run();
    }
}
