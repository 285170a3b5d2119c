package io.relaymem.consensus.replication;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.Objects;

/** Sends a leader's log to one follower: pipelined appends from memory or disk, the copy that a fence needs, or a snapshot offer. */
final class FollowerStream {
    /** A late commit index waits at most for the heartbeat interval divided by this, which the next write usually precedes. */
    private static final int COMMIT_DELAY_DIVISOR = 8;

    private final ReplicaState state;
    private final PeerTable peers;
    private final ReplicaContext context;
    private final Layer layer;
    private final EntryLog log;
    private final int followerId;
    private final SnapshotSource snapshots;
    private final StoredEntries stored;

    /** The entries after this index, through {@link #sentIndex}, are in flight. */
    private long windowStartIndex;

    private long sentIndex;
    private long sentCommitIndex;
    private long lastRequestNanos;
    private long lastEntriesNanos;
    private long requiredErasedIndex;
    private int attempt;
    private boolean copying;
    private boolean hasCurrentQuorum;

    FollowerStream(ReplicaState state, PeerTable peers, Layer layer, int followerId, SnapshotSource snapshots) {
        this.peers = peers;
        this.state = state;
        this.context = state.getContext();
        this.layer = layer;
        this.log = state.getLog(layer);
        this.followerId = followerId;
        this.snapshots = snapshots;
        this.stored = new StoredEntries(state, layer, this::sendStoredEntries);
        this.sentIndex = log.getLastIndex();
        this.windowStartIndex = sentIndex;
        this.lastRequestNanos = context.getNowNanos();
        this.lastEntriesNanos = lastRequestNanos;
    }

    /** Sends the new entries that fit the window; if there are none, a due heartbeat or a new commit index. Returns the nanoseconds until a delayed one is due. */
    long flush(long nowNanos, boolean isCommitting) {
        hasCurrentQuorum = isCommitting;
        if (!copying && sentIndex < log.getBase().index()) {
            stored.readAfter(sentIndex);
        }
        LogLimits limits = context.getLimits();
        boolean streaming = !copying && sentIndex >= log.getBase().index();
        while (streaming
                && sentIndex < log.getLastIndex()
                && log.getByteCount(windowStartIndex, sentIndex) < limits.inFlightBytes()) {
            EntryBatch batch = log.getBatch(sentIndex, log.getLastIndex(), limits.batchBytes());
            sendAppend(log.getPosition(sentIndex), batch, nowNanos, true);
            sentIndex += batch.entryCount();
            lastEntriesNanos = nowNanos;
        }
        boolean heartbeatDue =
                nowNanos - lastRequestNanos >= context.getTimeouts().heartbeatNanos();
        long delayNanos = streaming ? getCommitDelayNanos(nowNanos) : Long.MAX_VALUE;
        if (heartbeatDue || delayNanos <= 0) {
            sendAppend(findHeartbeatPosition(), EntryBatch.EMPTY, nowNanos, heartbeatDue);
            return Long.MAX_VALUE;
        }
        return delayNanos;
    }

    private long getCommitDelayNanos(long nowNanos) {
        long commitIndex = Math.min(state.getLayer(layer).getCommitIndex(), sentIndex);
        if (sentCommitIndex >= commitIndex) {
            return Long.MAX_VALUE;
        }
        boolean mayDelay =
                peers.hasHint(followerId, Envelope.ACCEPTS_LATE_COMMITS) && log.findWriteKey(commitIndex) != 0;
        return mayDelay
                ? lastEntriesNanos + context.getTimeouts().heartbeatNanos() / COMMIT_DELAY_DIVISOR - nowNanos
                : 0;
    }

    void setRequiredErasedIndex(long value) {
        requiredErasedIndex = value;
    }

    boolean hasSentAllEntries() {
        return sentIndex == log.getLastIndex();
    }

    /** If {@code mayOfferSnapshot} is false, a follower that needs a snapshot gets its offer after a later heartbeat. */
    void onReply(Message.AppendReply reply, boolean mayOfferSnapshot) {
        if (reply.attempt() != attempt) {
            return;
        }
        switch (reply.result()) {
            case MATCHED -> {
                windowStartIndex = Math.max(windowStartIndex, reply.index());
                sentIndex = Math.max(sentIndex, reply.index());
                stored.onMatched(reply.index());
                // A heartbeat's reply overtakes a copy's only if the copy was lost. The fence then asks for another.
                copying = false;
            }
            case MISMATCHED -> {
                restartAfter(Math.min(reply.index(), log.getLastIndex()));
                if (sentIndex < log.getBase().index() && !stored.hasEntriesAfter(sentIndex) && mayOfferSnapshot) {
                    offerSnapshot();
                }
                if (sentIndex >= log.getBase().index()) {
                    // A follower also refuses an entry that fails its checksum.
                    var _ = log.getVerifiedBatch(
                            sentIndex, log.getLastIndex(), context.getLimits().batchBytes());
                }
            }
            case NEEDS_COPY -> sendCopy(reply.index(), mayOfferSnapshot);
            case OLD_EPOCH -> {}
        }
    }

    private void restartAfter(long index) {
        attempt++;
        sentIndex = index;
        windowStartIndex = index;
        copying = false;
        stored.restart();
    }

    private void sendStoredEntries(Position previous, EntryBatch batch) {
        if (copying || previous.index() != sentIndex) {
            return;
        }
        if (stored.getSentEnd() == null) {
            // The follower refuses the heartbeats that were sent during the first read.
            attempt++;
        }
        sendAppend(previous, batch, context.getNowNanos(), true);
        stored.onSent(previous, batch);
        sentIndex += batch.entryCount();
    }

    /** While the follower needs a snapshot, heartbeats name the base, which reveals when it has caught up. */
    private Position findHeartbeatPosition() {
        if (sentIndex >= log.getBase().index()) {
            return log.getPosition(sentIndex);
        }
        Position storedEnd = stored.getSentEnd();
        return storedEnd != null && storedEnd.index() == sentIndex && stored.hasEntriesAfter(sentIndex)
                ? storedEnd
                : log.getBase();
    }

    private void sendAppend(Position previous, EntryBatch batch, long nowNanos, boolean needsReply) {
        sentCommitIndex = state.getLayer(layer).getCommitIndex();
        context.send(
                followerId,
                new Message.Append(
                        state.getEpoch(layer),
                        previous,
                        sentCommitIndex,
                        attempt,
                        nowNanos,
                        needsReply,
                        hasCurrentQuorum,
                        batch));
        if (needsReply) {
            lastRequestNanos = nowNanos;
        }
    }

    private void sendCopy(long requestedIndex, boolean mayOfferSnapshot) {
        Fence fence = Objects.requireNonNull(state.getFence());
        EntryLog legacyLog = state.getLog(Layer.LEGACY);
        long previousIndex = Math.min(requestedIndex, fence.lastLegacy().index());
        boolean continued = copying;
        restartAfter(fence.position().index() - 1);
        copying = true;
        if (previousIndex < legacyLog.getBase().index()) {
            if (mayOfferSnapshot) {
                offerSnapshot();
            }
            return;
        }
        lastRequestNanos = context.getNowNanos();
        EntryBatch batch = legacyLog.getVerifiedBatch(
                previousIndex, fence.lastLegacy().index(), context.getLimits().batchBytes());
        context.send(
                followerId,
                new Message.Copy(
                        state.getEpoch(layer),
                        fence,
                        legacyLog.getPosition(previousIndex),
                        attempt,
                        lastRequestNanos,
                        batch));
        if (!continued) {
            context.reportEvent(
                    ReplicaListener.Event.COPY_STARTED, "node=" + followerId + " previousIndex=" + previousIndex);
        }
    }

    private void offerSnapshot() {
        SnapshotDescriptor snapshot = snapshots.findOffer(followerId, requiredErasedIndex);
        if (snapshot != null) {
            context.send(followerId, new Message.SnapshotOffer(layer, state.getEpoch(layer), snapshot));
        }
    }
}
