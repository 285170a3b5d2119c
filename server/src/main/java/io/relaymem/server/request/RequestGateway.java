package io.relaymem.server.request;

import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.loop.IoLoop;

/** The part of the replica that writes and recalls use. */
public interface RequestGateway {
    /** Returns the loop that runs the replica. */
    IoLoop getLoop();

    /** Returns the configuration with the latest address of each node. Any thread may call it. */
    NodeConfig getConfig();

    /** Returns whether the node has loaded its data. The following methods require that. */
    boolean isLoaded();

    /** Any thread may call it. */
    MemoryEngine getEngine();

    /** Like {@link #submitRead}, it must be called on {@link #getLoop}. */
    void submitWrite(WriteSubmission write);

    void submitRead(ReadSubmission read);
}
