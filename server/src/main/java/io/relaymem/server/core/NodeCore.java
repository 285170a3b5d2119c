package io.relaymem.server.core;

import io.relaymem.consensus.Replica;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.ReplicaPorts;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.RecoveryDiagnosis;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.snapshot.SnapshotContent;

/**
 * A node's replica, storage and engine, wired together without threads or sockets. The server and the simulator both
 * run it. Storage calls the replica through the replica executor, after whose tasks the host polls the replica.
 */
public final class NodeCore implements AutoCloseable {
    private final NodeStorage storage;
    private final MemoryEngine engine;
    private final EngineStateMachine engineStateMachine;
    private final Replica replica;

    private NodeCore(NodeCoreConfig config, NodePorts ports, NodeStorage storage, RecoveringNode recovered) {
        this.storage = storage;
        this.engine = recovered.getEngine();
        ReplicaListener listener = (event, detail) -> {
            if (event == ReplicaListener.Event.DECLARED_CURRENT) {
                storage.retainQuarantine();
            } else if (event == ReplicaListener.Event.DIVERGED) {
                storage.markDiverged(detail);
            }
            ports.replicaListener().onEvent(event, detail);
        };
        this.engineStateMachine = new EngineStateMachine(engine, ports);
        StateMachine stateMachine = ports.hook().decorate(engineStateMachine);
        ReplicaPorts replicaPorts = new ReplicaPorts(
                ports.clock(),
                ports.random(),
                ports.transport(),
                storage.getWal(),
                storage.getWal().getStoredLog(),
                storage.getSnapshots(),
                storage.getCompaction(),
                stateMachine,
                listener);
        long incarnation = ports.random().nextLong(1, Long.MAX_VALUE);
        this.replica = new Replica(config.replica(), recovered.getRecordSink(), incarnation, replicaPorts);
        storage.getWal().startFlushing(replica::onDurable);
    }

    /**
     * Recovers the node from its disk, with blocking I/O on the calling thread. No executor has to run meanwhile.
     *
     * @throws io.relaymem.storage.StorageException if the node must not start
     */
    public static NodeCore open(NodeCoreConfig config, NodePorts ports) {
        StorageContext context =
                new StorageContext(config.storage(), ports.disk(), ports.executors(), ports.storageListener());
        RecoveringNode node = new RecoveringNode(config, ports.logAllocator());
        SnapshotContent content = new EngineSnapshotContent(node::getEngine, ports.hook());
        NodeStorage storage = null;
        try {
            storage = NodeStorage.open(context, node, content, ports.random().nextLong());
            return new NodeCore(config, ports, storage, node);
        } catch (RuntimeException | Error error) {
            if (storage != null) {
                storage.close();
            }
            node.getEngine().close();
            throw error;
        }
    }

    public Replica getReplica() {
        return replica;
    }

    public MemoryEngine getEngine() {
        return engine;
    }

    /**
     * Does one step of the apply threads' work, first in the partition of {@code slot}, and returns whether there was any. Any
     * thread may call this.
     */
    public boolean tryApplyEntries(int slot) {
        return engineStateMachine.tryApplyEntries(slot);
    }

    /** Returns what the node found on its disk. Any thread may call this. */
    public RecoveryDiagnosis getDiagnosis() {
        return storage.getDiagnosis();
    }

    /** Starts to write the witness again if its file was deleted. Any thread may call this. */
    public void restoreWitness() {
        storage.restoreWitness();
    }

    /** Closes the files and frees the engine. The executors and all readers of the engine must have stopped. */
    @Override
    public void close() {
        storage.close();
        engine.close();
    }
}
