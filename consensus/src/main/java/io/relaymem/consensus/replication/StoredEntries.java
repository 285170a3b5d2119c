package io.relaymem.consensus.replication;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.StoredLog;
import io.relaymem.consensus.state.ReplicaState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the entries that one follower needs and that only the leader's WAL still holds, one batch at a time. */
final class StoredEntries implements StoredLog.Reader {
    private record SentBatch(Position end, int byteCount) {}

    private final ReplicaState state;
    private final Layer layer;
    private final StoredLog storedLog;
    private final long roleVersion;
    private final BiConsumer<Position, EntryBatch> sender;
    private final Deque<SentBatch> unacknowledged = new ArrayDeque<>();
    private long unacknowledgedBytes;
    private @Nullable Position sentEnd;
    private boolean isReading;
    private boolean hasReadFailed;

    StoredEntries(ReplicaState state, Layer layer, BiConsumer<Position, EntryBatch> sender) {
        this.state = state;
        this.layer = layer;
        this.storedLog = state.getContext().ports().storedLog();
        this.roleVersion = state.getLayer(layer).getRoleVersion();
        this.sender = sender;
    }

    boolean hasEntriesAfter(long index) {
        return index >= storedLog.getBaseIndex(layer);
    }

    /** Returns the last sent entry since {@link #restart}, if any. */
    @Nullable
    Position getSentEnd() {
        return sentEnd;
    }

    /** Starts to read the batch after {@code index}, unless a read is running or the window is full. */
    void readAfter(long index) {
        LogLimits limits = state.getContext().getLimits();
        if (!isReading && !hasReadFailed && unacknowledgedBytes < limits.inFlightBytes() && hasEntriesAfter(index)) {
            isReading = true;
            state.getSnapshotReads().onReadStarted();
            storedLog.readEntries(layer, index, state.getLog(layer).getBase().index(), limits.batchBytes(), this);
        }
    }

    void onSent(Position previous, EntryBatch entries) {
        ByteBuffer bytes = entries.bytes();
        int lastOffset = 0;
        for (int count = 1; count < entries.entryCount(); count++) {
            lastOffset += EntryFormat.getSize(bytes, lastOffset);
        }
        sentEnd = new Position(layer, EntryFormat.getEpoch(bytes, lastOffset), previous.index() + entries.entryCount());
        unacknowledged.add(new SentBatch(sentEnd, entries.getByteCount()));
        unacknowledgedBytes += entries.getByteCount();
    }

    void onMatched(long index) {
        hasReadFailed = false;
        while (!unacknowledged.isEmpty() && unacknowledged.getFirst().end.index() <= index) {
            unacknowledgedBytes -= unacknowledged.removeFirst().byteCount;
        }
    }

    void restart() {
        onMatched(Long.MAX_VALUE);
        sentEnd = null;
    }

    @Override
    public void onEntries(Position previous, EntryBatch entries) {
        endRead();
        // The append would carry the node's present epoch, which another node may lead.
        if (state.getLayer(layer).getRoleVersion() == roleVersion) {
            EntryFormat.requireIntact(entries, previous);
            sender.accept(previous, entries);
        }
    }

    /** The follower's next reply causes another attempt. */
    @Override
    public void onUnavailable() {
        endRead();
        hasReadFailed = true;
    }

    private void endRead() {
        isReading = false;
        state.getSnapshotReads().onReadFinished();
    }
}
