package io.relaymem.consensus.snapshot;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.Clock;
import io.relaymem.consensus.port.CompactionStore;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Erases forgotten data from this node's files, periodically and on request. It moves the WAL to clean segments, waits
 * for a full snapshot of all that the earlier segments hold, and then deletes those and the earlier snapshots.
 */
final class FileCompaction {
    private enum Step {
        IDLE,
        SWITCHING_SEGMENTS,
        AWAITING_SNAPSHOT,
        DELETING_FILES
    }

    private static final int MAX_WAITING_COUNT = 16;
    private static final int RETRY_CONTACT_COUNT = 32;
    private static final int QUARANTINE_CHECKS_PER_INTERVAL = 16;

    /** The time between the last check and a reboot does not count towards the retention. */
    private static final long MAX_QUARANTINE_CHECK_PERIOD_MS = 10_000;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final CompactionStore store;
    private final ChunkServer server;
    private final StaggeredSchedule schedule;
    private final List<Consumer<@Nullable String>> waitingRequests = new ArrayList<>();
    private List<Consumer<@Nullable String>> runningRequests = List.of();
    private Step step = Step.IDLE;
    private long startMs;
    private boolean retryNeeded;
    private long retryNanos;
    private long switchNanos;
    private long quarantineCheckNanos;

    /** The applied position when the running or last compaction started; null before this process's first. */
    private @Nullable Position startPosition;

    /** The segments before the clean ones hold no valid entry above this position. */
    private Position requiredPosition = Position.ORIGIN;

    /** The log's end before the last switch of segments, while no deletion has followed that switch. */
    private @Nullable Position switchedEnd;

    /** The latest snapshot holds no data that was removed through this history index. */
    private long erasedIndex;

    /** A compaction is due while {@link #erasedIndex} is below this. */
    private long requiredErasedIndex;

    FileCompaction(ReplicaState state, ChunkServer server) {
        this.server = server;
        this.state = state;
        this.context = state.getContext();
        this.store = context.ports().compaction();
        this.schedule = new StaggeredSchedule(context.getLimits().snapshots().compactionIntervalMs(), context);
        this.quarantineCheckNanos = context.getNowNanos();
        this.erasedIndex = store.getStoredErasedIndex();
        // Without a stored time, only a disk that has received no entry is known not to have missed its scheduled time.
        boolean hasReceivedEntries = state.getApplied().isAtEndOfBackup()
                ? !state.getEnd().equals(state.getApplied().getPosition())
                : state.getEnd().index() > 0;
        this.startMs = hasReceivedEntries ? Math.max(0, store.getStoredTimeMs()) : store.getStoredTimeMs();
    }

    /** Runs a compaction that starts after this call. {@code callback} receives null, or the reason of a failure. */
    void requestCompaction(Consumer<@Nullable String> callback) {
        if (waitingRequests.size() < MAX_WAITING_COUNT) {
            waitingRequests.add(callback);
        } else {
            callback.accept(MAX_WAITING_COUNT + " compaction requests are waiting");
        }
    }

    long getErasedIndex() {
        return erasedIndex;
    }

    void requireErasedIndex(long index) {
        requiredErasedIndex = Math.max(requiredErasedIndex, index);
    }

    /** If the snapshot has returned data that this node had erased, a compaction erases it again. */
    void onSnapshotInstalled(long sourceErasedIndex) {
        requireErasedIndex(erasedIndex);
        erasedIndex = Math.min(erasedIndex, sourceErasedIndex);
    }

    boolean hasFailed() {
        return retryNeeded;
    }

    boolean isRunning() {
        return step != Step.IDLE;
    }

    /** Returns whether a disk operation delays the compaction that {@link #requireErasedIndex} has made due. */
    boolean isRequiredAndAwaitingDisk() {
        return erasedIndex < requiredErasedIndex && (step == Step.SWITCHING_SEGMENTS || step == Step.DELETING_FILES);
    }

    /** Returns whether a full snapshot of the applied state would let the compaction continue. */
    boolean needsSnapshot() {
        return step == Step.AWAITING_SNAPSHOT && hasAppliedOldSegments() && !server.hasReader(context.getNowNanos());
    }

    void runTimers(long nowNanos) {
        if (step == Step.IDLE && isQuarantineCheckDue(nowNanos)) {
            checkQuarantine(nowNanos);
        } else if (step == Step.IDLE) {
            startIfDue(nowNanos);
        } else if (step == Step.AWAITING_SNAPSHOT
                && !(runningRequests.isEmpty() && waitingRequests.isEmpty())
                && !hasAppliedOldSegments()
                && nowNanos - switchNanos > context.getTimeouts().migrationNanos()) {
            endCompaction("the node has not applied its log through " + requiredPosition);
        }
    }

    private boolean isQuarantineCheckDue(long nowNanos) {
        return schedule.intervalMs() > 0
                && nowNanos - quarantineCheckNanos >= 0
                && store.hasQuarantine()
                && !isRetentionPaused();
    }

    /** An unverified node is not checked, so that a reboot does not restart the retention. Damage makes a node stale. */
    private boolean isRetentionPaused() {
        return state.getHardState().getLowestStatus() == DiskStatus.UNVERIFIED;
    }

    private void checkQuarantine(long nowNanos) {
        step = Step.DELETING_FILES;
        long periodNanos =
                Math.min(schedule.intervalMs() / QUARANTINE_CHECKS_PER_INTERVAL, MAX_QUARANTINE_CHECK_PERIOD_MS)
                        * 1_000_000;
        // The lower bound leaves time for compactions if the interval is very short.
        quarantineCheckNanos =
                nowNanos + Math.max(periodNanos, context.getTimeouts().getContactNanos());
        store.checkQuarantine(createQuarantineCheck(), _ -> step = Step.IDLE);
    }

    private CompactionStore.@Nullable QuarantineCheck createQuarantineCheck() {
        if (isRetentionPaused()) {
            return null;
        }
        Clock clock = context.ports().clock();
        return new CompactionStore.QuarantineCheck(
                clock.getWallClockMs(), clock.getUptimeMs(), getQuarantineRetentionMs());
    }

    private boolean hasAppliedOldSegments() {
        return state.getApplied().getClientIndex() > 0
                && state.getApplied().getPosition().isAtLeast(requiredPosition);
    }

    private void startIfDue(long nowNanos) {
        long nowMs = context.ports().clock().getWallClockMs();
        boolean isNewDisk = startMs == CompactionStore.NO_TIME;
        if (!waitingRequests.isEmpty()
                || (retryNeeded ? nowNanos - retryNanos >= 0 : erasedIndex < requiredErasedIndex)) {
            startCompaction(nowMs);
        } else if (!retryNeeded && schedule.intervalMs() > 0 && (isNewDisk || schedule.isDueBetween(startMs, nowMs))) {
            if (isNewDisk || state.getApplied().getPosition().equals(startPosition)) {
                skipCompaction(nowMs);
            } else {
                startCompaction(nowMs);
            }
        }
    }

    /** Continues after a full snapshot. {@code isWalReleasable} says that all it does not cover was written again. */
    void onSnapshotCreated(SnapshotDescriptor snapshot, boolean isWalReleasable) {
        erasedIndex = snapshot.metadata().getHistoryIndex();
        if (!isWalReleasable) {
            requiredPosition = state.getEnd();
            return;
        }
        step = Step.DELETING_FILES;
        switchedEnd = null;
        state.getSyncQueue().runWhenDurable(() -> store.deleteObsoleteFiles(this::onFilesDeleted));
    }

    void onSnapshotFailed() {
        endCompaction(Snapshots.WRITE_FAILURE);
    }

    private void startCompaction(long nowMs) {
        step = Step.SWITCHING_SEGMENTS;
        startMs = nowMs;
        startPosition = state.getApplied().getPosition();
        runningRequests = List.copyOf(waitingRequests);
        waitingRequests.clear();
        Position end = state.getEnd();
        if (end.equals(switchedEnd)) {
            // The segments of the failed attempt have received no entry, so they are still clean.
            onSegmentsSwitched(end, true);
        } else {
            state.getSyncQueue()
                    .runWhenDurable(() -> store.startCleanSegments(switched -> onSegmentsSwitched(end, switched)));
        }
    }

    /** Nothing can have been forgotten since the last compaction, so only the time and the quarantine need care. */
    private void skipCompaction(long nowMs) {
        step = Step.DELETING_FILES;
        startMs = nowMs;
        store.finishCompaction(startMs, erasedIndex, createQuarantineCheck(), _ -> step = Step.IDLE);
    }

    private void onSegmentsSwitched(Position end, boolean switched) {
        switchedEnd = switched ? end : null;
        if (switched) {
            step = Step.AWAITING_SNAPSHOT;
            switchNanos = context.getNowNanos();
            requiredPosition = state.getEnd();
        } else {
            endCompaction("a new WAL segment could not be created");
        }
    }

    private void onFilesDeleted(boolean deleted) {
        if (deleted) {
            if (needsQuarantine()) {
                answerRequests("the node is not current, so it keeps any quarantined files");
            }

            store.finishCompaction(
                    startMs,
                    erasedIndex,
                    createQuarantineCheck(),
                    finished -> endCompaction(finished ? null : "the quarantine or the manifest could not be updated"));
        } else {
            endCompaction("the obsolete files could not be deleted");
        }
    }

    /** Files that an operator's override left in quarantine stay for over half an interval, and for less than one. */
    private long getQuarantineRetentionMs() {
        if (needsQuarantine()) {
            return Long.MAX_VALUE;
        }
        if (!runningRequests.isEmpty()) {
            return 0;
        }
        return schedule.intervalMs() == 0 ? Long.MAX_VALUE : schedule.intervalMs() / 4 * 3;
    }

    /** Until the node has rejoined, its quarantine may hold the only copy of acknowledged writes. */
    private boolean needsQuarantine() {
        return state.getHardState().getLowestStatus() != DiskStatus.CURRENT;
    }

    private void endCompaction(@Nullable String failure) {
        step = Step.IDLE;
        retryNeeded = failure != null;
        retryNanos = context.getNowNanos()
                + RETRY_CONTACT_COUNT * context.getTimeouts().getContactNanos();
        if (failure == null) {
            context.reportEvent(ReplicaListener.Event.FILES_COMPACTED, "from " + startPosition);
        } else {
            context.reportEvent(ReplicaListener.Event.SNAPSHOT_FAILED, "compaction: " + failure);
        }
        answerRequests(failure);
    }

    private void answerRequests(@Nullable String failure) {
        List<Consumer<@Nullable String>> finished = runningRequests;
        runningRequests = List.of();
        finished.forEach(callback -> callback.accept(failure));
    }
}
