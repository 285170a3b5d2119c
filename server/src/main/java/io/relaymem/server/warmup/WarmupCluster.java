package io.relaymem.server.warmup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.relaymem.config.SlotRange;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.MessageCodec;
import io.relaymem.consensus.port.BufferAllocator;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.clock.SystemClock;
import io.relaymem.server.core.ApplyThreads;
import io.relaymem.server.core.NodeCore;
import io.relaymem.server.core.NodeCoreConfig;
import io.relaymem.server.core.NodePorts;
import io.relaymem.server.core.StateMachineHook;
import io.relaymem.storage.ClusterParameters;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageExecutors;
import io.relaymem.storage.StorageLimits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.agrona.BufferUtil;

/** Three temporary {@link NodeCore}s on one thread, without sockets or files. The clock is the real one. */
final class WarmupCluster implements WarmupBackend {
    private static final int NODE_COUNT = 3;
    private static final long LEASE_MS = 1_000;
    private static final long MAX_MEMORY_BYTES = 1 << 30;

    private final List<NodeCore> cores = new ArrayList<>();
    private final List<Replica> runningReplicas = new ArrayList<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<ByteBuffer> logBuffers = new ArrayList<>();
    private final DiscardingDisk disk = new DiscardingDisk();
    private final ArrayDeque<PendingMessage> messages = new ArrayDeque<>();
    private NodeCore leader;

    /** {@code frame} is a view of {@code buffer}. */
    private record PendingMessage(NodeCore receiver, ByteBuf buffer, ByteBuffer frame) {}

    WarmupCluster(int dimension) {
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            NodeCore core = openCore(nodeId, dimension);
            core.getReplica().setAcceptsClients(true);
            cores.add(core);
            runningReplicas.add(core.getReplica());
        }
        leader = cores.getFirst();
    }

    /** Returns the node that last accepted writes. */
    NodeCore getLeader() {
        return leader;
    }

    boolean acceptsWrites() {
        return isRunning(leader) && leader.getReplica().getView().acceptsWrites();
    }

    /** Stops the leader as a crash does, whose closed connections the other nodes notice. */
    void stopLeader() {
        runningReplicas.remove(leader.getReplica());
        runningReplicas.forEach(replica -> replica.onPeerDisconnected(cores.indexOf(leader) + 1));
    }

    @Override
    public MemoryEngine getEngine() {
        return leader.getEngine();
    }

    @Override
    public void submitWrite(WriteSubmission write) {
        leader.getReplica().submitWrite(write);
    }

    @Override
    public void submitRead(ReadSubmission read) {
        leader.getReplica().submitRead(read);
    }

    @Override
    public long poll() {
        for (int remaining = tasks.size(); remaining > 0; remaining--) {
            tasks.remove().run();
        }
        for (int remaining = messages.size(); remaining > 0; remaining--) {
            PendingMessage message = messages.remove();
            if (isRunning(message.receiver)) {
                message.receiver.getReplica().receive(MessageCodec.decode(message.frame));
            }
            message.buffer.release();
        }
        long waitNanos = Long.MAX_VALUE;
        for (NodeCore core : cores) {
            if (isRunning(core)) {
                waitNanos = Math.min(waitNanos, core.getReplica().poll());
                leader = core.getReplica().getView().acceptsWrites() ? core : leader;
            }
        }
        return tasks.isEmpty() && messages.isEmpty() ? waitNanos : 0;
    }

    @Override
    public void close() {
        cores.forEach(NodeCore::close);
        messages.forEach(message -> message.buffer.release());
        logBuffers.forEach(BufferUtil::free);
    }

    private boolean isRunning(NodeCore core) {
        return runningReplicas.contains(core.getReplica());
    }

    private NodeCore openCore(int nodeId, int dimension) {
        StorageConfig storage = new StorageConfig(
                Path.of("/warm-up/node" + nodeId),
                Path.of("/warm-up/witness"),
                "warm-up",
                nodeId,
                new ClusterParameters(NODE_COUNT, dimension, SlotRange.formatSlots(List.of(SlotRange.ALL))),
                StorageLimits.DEFAULT);
        NodeStorage.format(disk, storage);
        Executor executor = tasks::add;
        BufferAllocator allocator = byteCount -> {
            logBuffers.add(ByteBuffer.allocateDirect(byteCount));
            return logBuffers.getLast();
        };
        return NodeCore.open(
                new NodeCoreConfig(
                        new ReplicaConfig(nodeId, NODE_COUNT, Timeouts.createDefault(LEASE_MS), LogLimits.DEFAULT),
                        Generations.INITIAL,
                        storage,
                        EngineOptions.of(dimension, MAX_MEMORY_BYTES)),
                new NodePorts(
                        new SystemClock(disk, storage),
                        new SplittableRandom(nodeId),
                        this::sendMessage,
                        disk,
                        allocator,
                        new StorageExecutors(executor, executor, executor, executor),
                        ApplyThreads.NONE,
                        (_, _) -> {},
                        error -> {
                            throw error;
                        },
                        new StateMachineHook() {}));
    }

    /** The buffer is direct, because the compiler specializes the codec for the buffers that it has seen. */
    private void sendMessage(int nodeId, Envelope envelope) {
        int maxBytes = MessageCodec.getMaxEncodedSize(envelope);
        ByteBuf message = ByteBufAllocator.DEFAULT.directBuffer(maxBytes);
        ByteBuffer frame = message.nioBuffer(0, maxBytes).order(ByteOrder.LITTLE_ENDIAN);
        MessageCodec.encode(envelope, frame);
        messages.add(new PendingMessage(cores.get(nodeId - 1), message, frame.flip()));
    }
}
