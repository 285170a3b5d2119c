package io.relaymem.verification.workload;

import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Reply;
import java.util.List;

/** Chooses the nodes that get a {@link Workload}'s calls. Thread-safe. */
interface Routing extends AutoCloseable {
    /** Returns the node that is presumed to accept the writes of {@code namespace}. */
    int findLeaderId(String namespace);

    /** Returns a random node, usually one that can answer for {@code namespace}. */
    int drawNodeId(String namespace);

    List<Integer> listNodeIds();

    /** Returns whether all namespaces share one order of indexes, and one node can list them. */
    boolean isOneCluster();

    String describeLeader();

    void recordReply(Call call, Reply reply);

    @Override
    void close();
}
