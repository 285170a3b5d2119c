package io.relaymem.consensus.request;

import io.relaymem.consensus.log.Checksums;
import java.util.function.Supplier;

/**
 * A validated write. Writes that are not forwardable commit in the order of their submission to one replica, if they
 * commit. Only a namespace with a backlog of updates, or with a write that awaits a confirmed time, is overtaken by the others.
 */
public interface WriteSubmission {
    static int computeChecksum(byte[] command) {
        return Checksums.computeChecksum(command);
    }

    /** Returns a hash of the namespace that is equal on every node. */
    long getNamespaceHash();

    /** Returns the state machine's command. */
    byte[] getCommand();

    /** Returns the command's {@link #computeChecksum checksum}. The earlier it was computed, the more damage in memory it reveals. */
    default int getCommandChecksum() {
        return computeChecksum(getCommand());
    }

    /** Returns whether a follower forwards the write to the leader instead of redirecting the client. */
    boolean isForwardable();

    /** Returns the monotonic time at which the replica stops waiting and refuses the write. */
    long getDeadlineNanos();

    /** Called once, on the replica's thread, possibly during submission. It must not call the replica. */
    void complete(WriteOutcome outcome);

    /** Precedes {@link #complete} with an unknown outcome. Calling {@code tracker} here makes the replica find the decision. */
    default void onUnknownOutcome(Supplier<WriteDecision> tracker) {}
}
