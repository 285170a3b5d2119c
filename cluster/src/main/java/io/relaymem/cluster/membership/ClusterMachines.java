package io.relaymem.cluster.membership;

import io.relaymem.admin.NodeStatus;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.config.NodeAddress;
import io.relaymem.server.zone.ZoneChange;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The files and the processes of one cluster's nodes, on this machine or on separate ones. Each step is safe to repeat. */
public interface ClusterMachines {
    /** Returns a client of the nodes that the files list now. */
    ClusterAdmin openAdmin();

    /** Returns the file that records an unfinished addition. */
    Path getAdditionFile();

    /** Precedes any change. Throws if the files cannot record one. */
    void prepareChange();

    /** Returns the address of a new node. Without a {@code host}, it chooses one or throws. */
    NodeAddress createAddress(int nodeId, @Nullable String host);

    /** Writes the files of a learner that {@code status} knows, lists it, and starts it with an empty disk. */
    void startNode(NodeAddress address, NodeStatus status, ZoneChange zones);

    /** Stops a node that is no member, and deletes its files. */
    void destroyNode(int nodeId);
}
