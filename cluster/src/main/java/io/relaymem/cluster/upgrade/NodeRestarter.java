package io.relaymem.cluster.upgrade;

import java.nio.file.Path;

/** Controls the processes of one cluster for a {@link RollingRestart}. */
interface NodeRestarter {
    /** Returns the directory for the lock of a restart, and for the record of the node that it has stopped. */
    Path getStateDirectory();

    /** Stops the node gracefully, if it runs, and starts it. The former process may still answer after the call. */
    void restartNode(int nodeId);

    /** Throws if a node is known to have no running process, so that no timeout is awaited. */
    default void requireAllRunning() {}
}
