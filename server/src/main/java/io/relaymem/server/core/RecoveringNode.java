package io.relaymem.server.core;

import io.relaymem.api.Limits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.BufferAllocator;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.recovery.RecoveredState;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.format.Command;
import io.relaymem.storage.RecoveryTarget;
import io.relaymem.storage.StorageException;
import org.agrona.concurrent.UnsafeBuffer;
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
        for (Layer layer : Layer.values()) {
            EntryLog log = state.getLog(layer);
            for (long index = log.getBase().index() + 1; index <= log.getLastIndex(); index++) {
                Entry entry = log.getEntry(index);
                if (entry.getType() == EntryType.WRITE) {
                    checkDimension(
                            new UnsafeBuffer(entry.buffer(), entry.getPayloadOffset(), entry.getPayloadLength()));
                }
            }
        }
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

    /** A command that is malformed under every dimension passes, because every node skips it. */
    private void checkDimension(UnsafeBuffer command) {
        if (Command.decode(command, config.engine().dimension()) != null) {
            return;
        }
        for (int dimension = 1; dimension <= Limits.MAX_DIMENSION; dimension++) {
            if (Command.decode(command, dimension) != null) {
                throw new StorageException(
                        "the WAL is intact but cannot be loaded: its vectors have dimension %d, not %d"
                                .formatted(dimension, config.engine().dimension()));
            }
        }
    }
}
