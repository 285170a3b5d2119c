package io.relaymem.peers.cluster;

import io.netty.channel.EventLoop;
import io.relaymem.bench.workload.Workload;
import io.relaymem.peers.driver.BatchConnection;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** How to run and reach the nodes of one system. Node indexes start at 0. */
public interface Peer {
    /** Returns the product and its version. */
    String getName();

    /** Returns the guarantees of relaymem that the system lacks in this configuration. */
    String describeMissingGuarantees();

    /** Returns true if it serves recalls by tag and by vector. */
    boolean supportsSearch();

    /** Returns true if it elects a leader by itself, and followers serve linearizable reads. */
    boolean hasConsensus();

    /** Without consensus, this requires every node for each write. */
    default boolean servesRecallsOnFollowers() {
        return hasConsensus();
    }

    /** Returns the command line of a node, after installing its program if necessary. */
    List<String> prepareCommand(NodeLayout layout, int nodeIndex);

    /** Returns true if the node can commit writes now. */
    boolean isLeader(NodeLayout layout, int nodeIndex) throws IOException;

    BatchConnection openConnection(EventLoop loop, InetSocketAddress address, Workload workload);
}
