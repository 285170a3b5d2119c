package io.relaymem.server.core;

import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.engine.EngineOptions;
import io.relaymem.storage.StorageConfig;

/** The configuration of the three parts of a {@link NodeCore}. {@code generations} includes this machine's own. */
public record NodeCoreConfig(
        ReplicaConfig replica, Generations generations, StorageConfig storage, EngineOptions engine) {
    public NodeCoreConfig {
        if (replica.nodeId() != storage.nodeId()) {
            throw new IllegalArgumentException(
                    "replica.nodeId=%d differs from storage.nodeId=%d".formatted(replica.nodeId(), storage.nodeId()));
        }
    }
}
