package io.relaymem.server.core;

import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.recovery.RecoveredState;
import io.relaymem.consensus.view.DiskStatus;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.storage.RecoveryTarget;
import org.jspecify.annotations.Nullable;

/** The consensus state and the engine while storage rebuilds them. Both start over if it finds damage. */
final class RecoveringNode implements RecoveryTarget {
    private final NodeCoreConfig config;
    private RecoveredState state;
    private MemoryEngine engine;

    RecoveringNode(NodeCoreConfig config) {
        this.config = config;
        this.state = new RecoveredState(config.replica().limits());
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
    public void discardState() {
        state = new RecoveredState(config.replica().limits());
        engine.close();
        engine = new MemoryEngine(config.engine());
    }

    @Override
    public HardState lowerStatus(DiskStatus detected) {
        state.adoptGenerations(config.replica().nodeId(), config.generations());
        return state.lowerStatus(detected);
    }
}
