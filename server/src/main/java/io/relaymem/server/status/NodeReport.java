package io.relaymem.server.status;

import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.engine.EngineStatistics;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.move.RestoreState;
import io.relaymem.server.security.CredentialStatus;
import io.relaymem.server.security.TokenStatus;

/**
 * One reading of a node's state, from which status or metrics are rendered. All cluster state is in {@code view}.
 *
 * @param settings the cluster's settings as of the applied index
 * @param fileMaxMemoryBytes the present {@code max_memory_bytes} of the node's file
 * @param diagnosis what the node found on its disk at start, or what it is loading
 */
public record NodeReport(
        NodeConfig config,
        ClusterView view,
        ReplicaProgress progress,
        EngineStatistics engine,
        Settings settings,
        SlotTable slotTable,
        RestoreState restoreState,
        long fileMaxMemoryBytes,
        TokenStatus tokens,
        CredentialStatus credentials,
        boolean loading,
        String diagnosis) {
    /** Returns this report with its view expired if that is past its deadline at {@code nowNanos}. */
    public NodeReport resolveAt(long nowNanos) {
        return new NodeReport(
                config,
                view.resolveAt(nowNanos),
                progress,
                engine,
                settings,
                slotTable,
                restoreState,
                fileMaxMemoryBytes,
                tokens,
                credentials,
                loading,
                diagnosis);
    }

    /** Returns whether the node's file names another {@code max_memory_bytes} than the cluster's setting. */
    boolean hasDifferentConfiguredMaxMemory() {
        return fileMaxMemoryBytes != settings.maxMemoryBytes();
    }
}
