package io.relaymem.admin;

import java.io.IOException;

/** A failed cluster operation. The message is complete enough to show to an operator. */
public class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterException(String message) {
        super(message);
    }

    public ClusterException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Describes a failed I/O call; {@code action} completes the sentence "cannot ...". */
    public static ClusterException fromIoFailure(String action, IOException cause) {
        return new ClusterException("cannot " + action + ": " + cause, cause);
    }

    /** Restores the thread's interrupt flag and describes the interruption. */
    public static ClusterException fromInterrupt(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new ClusterException("the thread was interrupted", cause);
    }
}
