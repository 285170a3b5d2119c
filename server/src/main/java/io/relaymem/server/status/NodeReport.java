package io.relaymem.server.status;

import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.engine.EngineStatistics;
import io.relaymem.server.config.NodeConfig;

/**
 * One reading of a node's state, from which status or metrics are rendered. All cluster state is in {@code view}.
 *
 * @param diagnosis what the node found on its disk at start, or what it is loading
 */
public record NodeReport(
        NodeConfig config,
        ClusterView view,
        ReplicaProgress progress,
        EngineStatistics engine,
        boolean loading,
        String diagnosis) {
    /** Returns this report with its view expired if that is past its deadline at {@code nowNanos}. */
    public NodeReport resolveAt(long nowNanos) {
        return new NodeReport(config, view.resolveAt(nowNanos), progress, engine, loading, diagnosis);
    }
}
