package io.relaymem.engine;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.EvictionPolicy;
import io.relaymem.engine.store.FirstResult;
import io.relaymem.engine.store.RequestIdTable;
import io.relaymem.engine.store.WallOffset;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Applies the command of one log entry exactly once: it checks the request id, and remembers the first result. */
record WriteApplier(EngineState state, long epoch, long index, long timestampMs) {
    private static final long MAX_REQUEST_TIME_LEAD_MS = Duration.ofMinutes(5).toMillis();

    /** {@code command} is null if the entry is malformed. */
    ApplyResult applyCommand(@Nullable Command command) {
        if (command == null) {
            // The entry is committed, so an exception would stop every replica, also after each restart.
            return createResult(WriteStatus.INVALID_COMMAND, 0);
        }
        RequestIdTable requestIds = state.getRequestIds();
        EvictionPolicy policy = createEvictionPolicy();
        FirstResult first = requestIds.findResult(command);
        if (command.version() != Command.VERSION_2) {
            requestIds.evictResults(command, index, policy);
        } else if (first == null) {
            requestIds.evictVersion2Results(policy);
        }
        if (first != null) {
            return first.hasSameContent()
                    ? new ApplyResult(first.status(), first.epoch(), first.index(), first.count())
                    : createResult(WriteStatus.REQUEST_ID_CONFLICT, 0);
        }
        if (requestIds.mayBeEvicted(command, policy)) {
            return createResult(WriteStatus.REQUEST_ID_EXPIRED, computeAgeSeconds(command, policy.wallClockMs()));
        }
        return applyNewCommand(command);
    }

    private ApplyResult applyNewCommand(Command command) {
        RequestIdTable requestIds = state.getRequestIds();
        WriteStatus admission = admitRequestId(command.requestTimeMs());
        if (admission != WriteStatus.OK) {
            return createResult(admission, 0);
        }
        Transaction transaction = new Transaction(state, command, index, timestampMs);
        int fingerprintBytes = RequestIdTable.getFingerprintBytes(command);
        WriteStatus status = transaction.execute(command.mutations(), fingerprintBytes);
        boolean isUnchanged = status != WriteStatus.OK || transaction.getCount() == 0;
        if (isUnchanged && !state.canAddBytes(fingerprintBytes)) {
            return createResult(WriteStatus.MEMORY_FULL, 0);
        }
        if (status != WriteStatus.MEMORY_FULL) {
            requestIds.addResult(command, timestampMs, status.getCode(), epoch, index, transaction.getCount());
        }
        return createResult(status, transaction.getCount());
    }

    private EvictionPolicy createEvictionPolicy() {
        WallOffset offset = state.getWallOffset();
        return new EvictionPolicy(
                state.getSettings(),
                timestampMs,
                offset.toWallClockMs(timestampMs),
                timestampMs + offset.getStableOffsetMs(timestampMs));
    }

    private WriteStatus admitRequestId(long requestTimeMs) {
        if (requestTimeMs > state.getWallOffset().toLatestWallClockMs(timestampMs) + MAX_REQUEST_TIME_LEAD_MS) {
            return WriteStatus.REQUEST_ID_IN_FUTURE;
        }
        return state.getRequestIds().getResultCount() < state.getSettings().maxRequestIdCount()
                ? WriteStatus.OK
                : WriteStatus.OVERLOADED;
    }

    private ApplyResult createResult(WriteStatus status, int count) {
        return new ApplyResult(status.getCode(), epoch, index, count);
    }

    private static int computeAgeSeconds(Command command, long wallClockMs) {
        long ageMs = command.requestTimeMs() == Command.NO_REQUEST_TIME ? 0 : wallClockMs - command.requestTimeMs();
        return Math.clamp(Duration.ofMillis(ageMs).toSeconds(), 0, Integer.MAX_VALUE);
    }
}
