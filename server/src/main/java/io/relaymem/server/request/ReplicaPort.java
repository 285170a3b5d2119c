package io.relaymem.server.request;

import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.config.NodeAddress;

/** The part of the replica that a {@link RequestScheduler} uses. */
public interface ReplicaPort {
    /** Returns the latest address of a node. Any thread may call it. */
    NodeAddress getNodeAddress(int nodeId);

    /** Returns whether the node has loaded its data. The following methods require that. */
    boolean isLoaded();

    /** Any thread may call it. */
    MemoryEngine getEngine();

    /** Returns whether a majority has contradicted the engine's state. Any thread may call it. */
    boolean isQuarantined();

    /** Like {@link #submitRead}, it must be called on the replica's thread. */
    void submitWrite(WriteSubmission write);

    void submitRead(ReadSubmission read);
}
