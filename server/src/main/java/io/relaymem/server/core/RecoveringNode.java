package io.relaymem.server.core;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.BufferAllocator;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.recovery.RecoveredState;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.compat.WalDimensionCheck;
import io.relaymem.storage.RecoveryTarget;
import org.jspecify.annotations.Nullable;

/** The consensus state and the engine while storage rebuilds them. Both start over if it finds damage. */
final class RecoveringNode implements RecoveryTarget {
    private final NodeCoreConfig config;
    private final BufferAllocator logAllocator;
    private RecoveredState state;
    private MemoryEngine engine;

    RecoveringNode(NodeCoreConfig config, BufferAllocator logAllocator) {
        this.config = config;
        this.logAllocator = logAllocator;
        this.state = new RecoveredState(config.replica().limits(), logAllocator);
        this.engine = new MemoryEngine(config.engine());
    }

    MemoryEngine getEngine() {
        return engine;
    }

    @Override
    public RecoveredState getRecordSink() {
        return state;
    }

    @Override
    public boolean attachSnapshot(@Nullable SnapshotDescriptor latest) {
        return state.attachSnapshot(latest);
    }

    @Override
    public void requireMatchingDimension() {
        WalDimensionCheck.requireDimension(state, config.engine().dimension());
    }

    @Override
    public boolean hasLegacyEntries() {
        return state.getLog(Layer.LEGACY).getLastIndex() > 0;
    }

    @Override
    public void discardState() {
        state = new RecoveredState(config.replica().limits(), logAllocator);
        engine.close();
        engine = new MemoryEngine(config.engine());
    }

    @Override
    public HardState lowerStatus(DiskStatus detected) {
        state.adoptGenerations(config.replica().nodeId(), config.generations());
        return state.lowerStatus(detected);
    }
}
