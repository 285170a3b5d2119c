package io.relaymem.engine;

import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.quota.Quotas;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.EvictionPolicy;
import io.relaymem.engine.store.FirstResult;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.PreparedCommand;
import io.relaymem.engine.store.RequestIdTable;
import io.relaymem.engine.store.WritePrefetch;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the command of one log entry exactly once: it checks the request id, and remembers the first result. Only a
 * serial task checks the limits of the whole state. For any other, the {@link UsageBound} has proved that they hold.
 */
final class WriteTask extends ApplyTask {
    private static final long MAX_REQUEST_TIME_LEAD_MS = Duration.ofMinutes(5).toMillis();

    /** A larger command can hold its shard's lock for over 0.1 ms. */
    private static final int LARGE_COMMAND_BYTES = 32 << 10;

    /** Enough to free the size of the largest request. */
    private static final int MAX_EVICTION_BATCH_COUNT = 512;

    final int slot;

    private final long epoch;
    private final UnsafeBuffer encodedCommand;
    private final @Nullable Consumer<ApplyResult> callback;
    /** Whether the cluster owns the slot at this index. */
    boolean isSlotOwned = true;

    private boolean isDecoded;

    /** Null if the entry is malformed or its slot is not owned, and once the task is finished. */
    private @Nullable PreparedCommand preparedCommand;

    private @Nullable Transaction transaction;
    private boolean hasPreliminaryResult;

    /** Whether {@link #reserveResult} has checked the request id. {@link #result} is then null unless it refused the id. */
    private boolean isRequestIdChecked;

    private WriteStatus status = WriteStatus.OK;
    private @Nullable ApplyResult result;

    WriteTask(
            int slot,
            long epoch,
            long index,
            long timestampMs,
            UnsafeBuffer encodedCommand,
            @Nullable Consumer<ApplyResult> callback) {
        super(EngineState.getPartition(slot), index, timestampMs);
        this.slot = slot;
        this.epoch = epoch;
        this.encodedCommand = encodedCommand;
        this.callback = callback;
    }

    @Override
    int getCommandLength() {
        return encodedCommand.capacity();
    }

    @Override
    boolean canOvertake(int otherSlot) {
        return slot != otherSlot && !isLarge();
    }

    boolean needsExactTotal() {
        return totalCheck != null && totalCheck.needsExactSum();
    }

    void prefetchCommand(Prefetcher prefetcher) {
        if (encodedCommand.byteArray() == null && getCommandLength() > 0) {
            prefetcher.addRange(encodedCommand.addressOffset(), getCommandLength());
        }
    }

    /** Decodes the command, and adds what it will access to {@code prefetch}. */
    void prepare(EngineState state, WritePrefetch prefetch) {
        Command command = Command.decode(encodedCommand, slot, state.getDimension());
        isDecoded = true;
        if (command != null && isSlotOwned) {
            preparedCommand = PreparedCommand.of(state, command, timestampMs);
            prefetch.addChange(preparedCommand);
        }
    }

    @Override
    boolean isPrepared() {
        return isDecoded;
    }

    @Override
    long loadResult() {
        return super.loadResult() + Objects.requireNonNull(result).index();
    }

    /** Passes the result of the finished task to its callback. */
    void deliverResult() {
        if (callback != null) {
            callback.accept(Objects.requireNonNull(result));
        }
    }

    @Override
    boolean runStep(EngineState state, MemoryStore memories, int budgetBytes) {
        PreparedCommand prepared = preparedCommand;
        if (prepared == null) {
            // The entry is committed, so an exception would stop every replica, also after each restart.
            result = createResult(isSlotOwned ? WriteStatus.INVALID_COMMAND : WriteStatus.WRONG_CLUSTER, 0);
            return true;
        }
        boolean isLarge = isLarge();
        if (isLarge) {
            memories.beginLargeWrite(prepared.getCommand().namespace());
        }
        result = applyCommand(state, memories, prepared, budgetBytes);
        if (result == null) {
            return false;
        }
        if (isLarge) {
            memories.endLargeWrite();
        }
        preparedCommand = null;
        transaction = null;
        return true;
    }

    /**
     * Returns whether {@link #reserveResult} may run. The write must not be a repeat, whose first result may be preliminary,
     * and the request-id table must keep its result, whatever its namespace holds.
     */
    boolean canReserveResult(EngineState state) {
        Command command = preparedCommand == null ? null : preparedCommand.getCommand();
        return command != null
                && !isLarge()
                && state.getQuotas().isEmpty()
                && command.mutations().stream().noneMatch(Mutation::hasMetadataPatch)
                && state.getRequestIds().findResult(command) == null;
    }

    /** Makes the write's changes to the request ids, which must be in log order. Writes of other slots can then overtake it. */
    void reserveResult(EngineState state) {
        Command command = Objects.requireNonNull(preparedCommand).getCommand();
        result = checkRequestId(state, command);
        isRequestIdChecked = true;
        if (result == null) {
            addPreliminaryResult(state, command);
        }
    }

    private void addPreliminaryResult(EngineState state, Command command) {
        state.getRequestIds().addResult(command, timestampMs, status.getCode(), epoch, index, 0);
        hasPreliminaryResult = true;
    }

    /** Returns null if another step must follow. */
    private @Nullable ApplyResult applyCommand(
            EngineState state, MemoryStore memories, PreparedCommand prepared, int budgetBytes) {
        Command command = prepared.getCommand();
        int fingerprintBytes = state.getFingerprintBytes(command);
        if (transaction == null) {
            if (CommandRules.expiresNamespace(command.version())) {
                memories.getExpirer().expireNamespace(prepared, timestampMs);
            }
            ApplyResult earlyResult = isRequestIdChecked ? result : checkRequestId(state, command);
            if (earlyResult != null) {
                return earlyResult;
            }
            transaction = new Transaction(state, memories, prepared, index, timestampMs);
            status = transaction.stageChanges();
            if (transaction.hasStagedChanges()) {
                Quotas.Violation violation = transaction.findQuotaViolation(totalCheck);
                if (violation != null) {
                    return createResult(violation.status(), violation.prefixLength());
                } else if (isSerial && !canStoreChanges(state, command, transaction)) {
                    status = WriteStatus.MEMORY_FULL;
                    transaction.discardChanges();
                } else {
                    transaction.storeChanges();
                }
            }
        }
        if (!transaction.runStep(budgetBytes)) {
            if (!isSerial && !hasPreliminaryResult) {
                // Later writes can now overtake this one, but results must enter the table in log order.
                addPreliminaryResult(state, command);
            }
            return null;
        }
        boolean isUnchanged = status != WriteStatus.OK || transaction.getCount() == 0;
        if (isUnchanged && !canAddBytes(state, command, fingerprintBytes, 0)) {
            return createResult(WriteStatus.MEMORY_FULL, 0);
        }
        if (hasPreliminaryResult) {
            state.getRequestIds()
                    .replaceResult(command, timestampMs, status.getCode(), epoch, index, transaction.getCount());
        } else if (status.isStored()) {
            state.getRequestIds()
                    .addResult(command, timestampMs, status.getCode(), epoch, index, transaction.getCount());
        }
        return createResult(status, transaction.getCount());
    }

    /** Runs the command's evictions. Returns the result of a repeat or a refusal, or null for a new request. */
    private @Nullable ApplyResult checkRequestId(EngineState state, Command command) {
        RequestIdTable requestIds = state.getRequestIds();
        EvictionPolicy policy = state.createEvictionPolicy(command.version(), timestampMs);
        FirstResult first = requestIds.findResult(command);
        if (!CommandRules.usesVersion2Ids(command.version())) {
            requestIds.evictResults(command, policy);
            if (isSerial) {
                requestIds.getVersion2Ids().displaceResults(policy);
            }
        } else if (first == null) {
            requestIds.getVersion2Ids().evictToWatermark(policy);
        }
        if (first != null) {
            return first.hasSameContent()
                    ? new ApplyResult(first.status(), first.epoch(), first.index(), first.count())
                    : createResult(WriteStatus.REQUEST_ID_CONFLICT, 0);
        }
        if (requestIds.mayBeEvicted(command, policy)) {
            return createResult(WriteStatus.REQUEST_ID_EXPIRED, computeAgeSeconds(command, policy.wallClockMs()));
        }
        if (command.requestTimeMs()
                > state.getWallOffset().toLatestWallClockMs(timestampMs) + MAX_REQUEST_TIME_LEAD_MS) {
            return createResult(WriteStatus.REQUEST_ID_IN_FUTURE, 0);
        }
        if (isSerial
                && RequestIdTable.producesFingerprint(command)
                && requestIds.getFingerprintCount() >= state.getSettings().getFingerprintLimit()) {
            return createResult(WriteStatus.FINGERPRINTS_FULL, 0);
        }
        boolean isTableFull =
                isSerial && requestIds.getResultCount() >= state.getSettings().maxRequestIdCount();
        return isTableFull ? createResult(WriteStatus.OVERLOADED, 0) : null;
    }

    boolean isLarge() {
        return getCommandLength() > LARGE_COMMAND_BYTES
                || (preparedCommand != null && preparedCommand.getCommand().hasForgetByFilter());
    }

    private boolean canStoreChanges(EngineState state, Command command, Transaction staged) {
        Transaction.Growth growth = staged.computeGrowth();
        long byteCount = growth.logicalBytes() + state.getFingerprintBytes(command);
        return canAddBytes(state, command, byteCount, growth.overheadExcess());
    }

    /** Frees expired request ids only if {@code byteCount} does not fit, in which case the task is serial on every node. */
    private boolean canAddBytes(EngineState state, Command command, long byteCount, long overheadExcess) {
        for (int batchCount = 0; isSerial && !state.canAddBytes(command, byteCount, overheadExcess); batchCount++) {
            EvictionPolicy policy = state.createEvictionPolicy(command.version(), timestampMs);
            if (batchCount == MAX_EVICTION_BATCH_COUNT || !state.getRequestIds().evictExpiredIds(command, policy)) {
                return false;
            }
        }
        return true;
    }

    private ApplyResult createResult(WriteStatus resultStatus, int count) {
        return new ApplyResult(resultStatus.getCode(), epoch, index, count);
    }

    private static int computeAgeSeconds(Command command, long wallClockMs) {
        long ageMs = command.requestTimeMs() == Command.NO_REQUEST_TIME ? 0 : wallClockMs - command.requestTimeMs();
        return Math.clamp(Duration.ofMillis(ageMs).toSeconds(), 0, Integer.MAX_VALUE);
    }
}
