package io.relaymem.consensus.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Tracks which WAL records are durable, and holds the actions that must wait for them. */
public final class SyncQueue {
    private record Sync(long id, long requestedNanos, List<Runnable> actions) {}

    private final ReplicaContext context;
    private final Deque<Sync> requestedSyncs = new ArrayDeque<>();
    private List<Runnable> nextActions = new ArrayList<>();
    private boolean hasUnrequestedRecords;
    private long lastSyncId;
    private long syncDurationNanos;

    public SyncQueue(ReplicaContext context) {
        this.context = context;
    }

    /** Runs {@code action} once every record appended so far is durable, which may be at once. */
    public void runWhenDurable(Runnable action) {
        if (hasUnrequestedRecords) {
            nextActions.add(action);
        } else if (requestedSyncs.isEmpty()) {
            action.run();
        } else {
            requestedSyncs.getLast().actions.add(action);
        }
    }

    public void onDurable(long syncId) {
        while (!requestedSyncs.isEmpty() && requestedSyncs.getFirst().id <= syncId) {
            Sync sync = requestedSyncs.removeFirst();
            long durationNanos = Math.min(
                    context.getNowNanos() - sync.requestedNanos,
                    context.getTimeouts().getContactNanos());
            syncDurationNanos += (durationNanos - syncDurationNanos) / 4;
            sync.actions.forEach(Runnable::run);
        }
    }

    /** Returns a moving average of the time from a sync's request to its completion. */
    public long getSyncDurationNanos() {
        return syncDurationNanos;
    }

    /** Returns whether an fsync has been outstanding for so long that this node should not lead. */
    public boolean isStalled() {
        return !requestedSyncs.isEmpty()
                && context.getNowNanos() - requestedSyncs.getFirst().requestedNanos
                        > context.getTimeouts().getContactNanos();
    }

    void onRecordAppended() {
        hasUnrequestedRecords = true;
    }

    boolean hasUnrequestedRecords() {
        return hasUnrequestedRecords;
    }

    /** Requests one fsync for all new records. {@code firstAction} runs before the actions that wait for them. */
    void requestSync(Runnable firstAction) {
        nextActions.addFirst(firstAction);
        requestedSyncs.add(new Sync(++lastSyncId, context.getNowNanos(), nextActions));
        nextActions = new ArrayList<>();
        hasUnrequestedRecords = false;
        context.ports().wal().requestSync(lastSyncId);
    }
}
