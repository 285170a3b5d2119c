package io.relaymem.server.peer;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.Transport;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.TimeSlice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Takes a busy leader's appends off the replica's thread, which then copies each batch once for all followers. A second
 * thread frames, encrypts and sends them, on connections of its own. At lower rates, its wake-ups would cost more than
 * they save, so all messages pass to the replica's own transport. See journal/write-path.md.
 *
 * <p>A switch in either direction can reorder two appends, which the protocol repairs in one round trip.
 */
public final class EntrySender implements Transport, PeerListener {
    /** The first cluster version whose builds accept the connections. */
    private static final int MIN_DISK_VERSION = 2;

    private static final long WINDOW_NANOS = 100_000_000;

    /** The entry bytes of one window, for all followers together, at which sending takes about a tenth of a core. */
    private static final long BUSY_BYTES = 10 << 20;

    /** For how long the thread stays in use after a busy window, so that switches are rare. */
    private static final long HOLD_NANOS = 20 * WINDOW_NANOS;

    private record Range(long epoch, Position previous, int entryCount) {}

    private record Outgoing(int nodeId, Envelope envelope) {}

    private final Transport replicaTransport;
    private final IntPredicate isPeerNeeded;
    private final IoLoop loop;
    private final PeerTransport transport;
    private final PeerLink[] linksByNodeId;
    private final Map<Range, EntryBatch> copies = new HashMap<>();
    private List<Outgoing> outgoing = new ArrayList<>();

    private boolean isStarted;
    private long windowEndNanos = MonotonicClock.getNanos();
    private long windowBytes;
    private long busyEndNanos = windowEndNanos;
    private boolean isBusy;

    public EntrySender(
            NodeConfig config,
            Transport replicaTransport,
            IntPredicate isPeerNeeded,
            Consumer<Throwable> onFatalError) {
        this.replicaTransport = replicaTransport;
        this.isPeerNeeded = isPeerNeeded;
        loop = new IoLoop("entry-sender", onFatalError);
        transport = new PeerTransport(config, loop, this, /* isEntrySender= */ true);
        linksByNodeId = new PeerLink[ClusterLimits.MAX_NODE_COUNT + 1];
        for (int nodeId = 1; nodeId < linksByNodeId.length; nodeId++) {
            if (nodeId != config.nodeId()) {
                linksByNodeId[nodeId] = transport.getLink(nodeId, TrafficClass.ENTRIES);
            }
        }
        loop.start(() -> {
            transport.flush();
            return Long.MAX_VALUE;
        });
        loop.execute(TimeSlice.COMMIT::applyToCurrentThread);
    }

    @Override
    public void send(int nodeId, Envelope envelope) {
        Message message = envelope.message();
        if (message instanceof Message.Append append && envelope.versions().diskVersion() >= MIN_DISK_VERSION) {
            countBytes(append.entries().getByteCount());
        }
        // A successor must receive all entries before the resignation.
        boolean followsEntries = message instanceof Message.Append || message instanceof Message.Resignation;
        if (followsEntries && isBusy && linksByNodeId[nodeId].isConnected()) {
            outgoing.add(new Outgoing(
                    nodeId,
                    message instanceof Message.Append append ? envelope.withMessage(copyEntries(append)) : envelope));
        } else {
            replicaTransport.send(nodeId, envelope);
        }
    }

    @Override
    public void flush() {
        if (!outgoing.isEmpty()) {
            List<Outgoing> batch = outgoing;
            outgoing = new ArrayList<>();
            copies.clear();
            loop.execute(() -> batch.forEach(item -> transport.send(item.nodeId, item.envelope)));
        }
        replicaTransport.flush();
    }

    public void replacePeer(NodeAddress replacement) {
        loop.execute(() -> transport.replacePeer(replacement));
    }

    /** It blocks, so it must not be called on the replica's loop. */
    public void reloadCredentials() {
        transport.reloadCredentials();
    }

    public void stop() {
        loop.stop();
    }

    /** The peers answer on the connections of the replica's transport, which also reports their ends. */
    @Override
    public void onMessage(Envelope envelope) {}

    @Override
    public void onDisconnected(int nodeId) {}

    @Override
    public boolean needsPeer(int nodeId) {
        return isPeerNeeded.test(nodeId);
    }

    private void countBytes(int byteCount) {
        long nowNanos = MonotonicClock.getNanos();
        if (nowNanos - windowEndNanos >= 0) {
            windowEndNanos = nowNanos + WINDOW_NANOS;
            windowBytes = 0;
        }
        windowBytes += byteCount;
        if (windowBytes >= BUSY_BYTES) {
            busyEndNanos = nowNanos + HOLD_NANOS;
            if (!isStarted) {
                isStarted = true;
                transport.startDialing();
            }
        }
        isBusy = nowNanos - busyEndNanos < 0;
    }

    /** A leader's entries do not change within its epoch, so equal ranges share one copy. */
    private Message.Append copyEntries(Message.Append append) {
        EntryBatch borrowed = append.entries();
        Range range = new Range(append.epoch(), append.previous(), borrowed.entryCount());
        EntryBatch copy = copies.get(range);
        if (copy == null) {
            byte[] bytes = new byte[borrowed.getByteCount()];
            borrowed.bytes().get(0, bytes);
            copy = new EntryBatch(borrowed.entryCount(), ByteBuffer.wrap(bytes));
            copies.put(range, copy);
        }
        return new Message.Append(
                append.epoch(),
                append.previous(),
                append.commitIndex(),
                append.attempt(),
                append.sentNanos(),
                append.needsReply(),
                append.hasCurrentQuorum(),
                copy);
    }
}
