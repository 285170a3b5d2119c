package io.relaymem.engine;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.RequestIdEntry;
import io.relaymem.engine.store.RequestIdTable;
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
        long entry = requestIds.findEntry(command.requestKey());
        if (entry != NULL) {
            return RequestIdEntry.hasSameContent(entry, command)
                    ? readResult(entry)
                    : createResult(WriteStatus.REQUEST_ID_CONFLICT, 0);
        }
        requestIds.evictEntries(timestampMs, state.getSettings());
        WriteStatus admission = admitRequestId(command.requestTimeMs());
        if (admission != WriteStatus.OK) {
            return createResult(admission, 0);
        }
        Transaction transaction = new Transaction(state, command, index, timestampMs);
        WriteStatus status = transaction.execute(command.mutations());
        if (status != WriteStatus.MEMORY_FULL) {
            requestIds.addEntry(command, timestampMs, status.getCode(), epoch, index, transaction.getCount());
        }
        return createResult(status, transaction.getCount());
    }

    private WriteStatus admitRequestId(long requestTimeMs) {
        RequestIdTable requestIds = state.getRequestIds();
        if (requestTimeMs != Command.NO_REQUEST_TIME && requestTimeMs <= requestIds.getEvictedRequestTimeMs()) {
            return WriteStatus.REQUEST_ID_EXPIRED;
        }
        if (requestTimeMs > state.getWallOffset().toLatestWallClockMs(timestampMs) + MAX_REQUEST_TIME_LEAD_MS) {
            return WriteStatus.REQUEST_ID_IN_FUTURE;
        }
        return requestIds.getEntryCount() < state.getSettings().maxRequestIdCount()
                ? WriteStatus.OK
                : WriteStatus.OVERLOADED;
    }

    private ApplyResult createResult(WriteStatus status, int count) {
        return new ApplyResult(status.getCode(), epoch, index, count);
    }

    private static ApplyResult readResult(long entry) {
        return new ApplyResult(
                RequestIdEntry.getStatus(entry),
                RequestIdEntry.getEpoch(entry),
                RequestIdEntry.getIndex(entry),
                RequestIdEntry.getCount(entry));
    }
}
