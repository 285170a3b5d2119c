package io.relaymem.server.request;

import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.probe.NodeReports;

/** A {@link ReplicaPort} that runs on an event loop. */
public interface RequestGateway extends ReplicaPort {
    /** Returns the loop that runs the replica. */
    IoLoop getLoop();

    /** Returns the configuration with the latest address of each node. Any thread may call it. */
    NodeConfig getConfig();

    /** Any thread may call it, also during loading. */
    NodeReports getProbeReports();

    @Override
    default NodeAddress getNodeAddress(int nodeId) {
        return getConfig().getNode(nodeId);
    }
}
