package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished calls, and the only place that reports a call's failure. All calls have the same timeout, so this list
 * in submission order is also ordered by deadline and no call needs a timer. It links blocks of calls, because unlinking
 * a single call would load both of its neighbors from memory.
 */
final class PendingCalls {
    /** The cluster stores these as the result of a request id, so no other attempt can have a different outcome. */
    private static final Set<ErrorCode> STORED_RESULTS =
            EnumSet.of(ErrorCode.NOT_FOUND, ErrorCode.VERSION_MISMATCH, ErrorCode.REQUEST_ID_CONFLICT);

    private static final int BLOCK_SIZE = 32;

    /** Consecutive calls. The element of a finished call is null. */
    static final class Block {
        private final @Nullable Call[] calls = new Call[BLOCK_SIZE];
        private int addedCount;
        private int finishedCount;
        private @Nullable Block previous;
        private @Nullable Block next;
    }

    private Block oldest = new Block();

    /** Never full, so it is never removed. */
    private Block newest = oldest;

    /** Only the event loop changes it, so it needs no atomic update. */
    private final AtomicInteger count = new AtomicInteger();

    int getCount() {
        return count.getOpaque();
    }

    void addCall(Call call) {
        Block block = newest;
        if (block.addedCount == BLOCK_SIZE - 1) {
            newest = new Block();
            newest.previous = block;
            block.next = newest;
        }
        call.block = block;
        call.blockIndex = block.addedCount;
        block.calls[block.addedCount++] = call;
        count.setOpaque(count.getPlain() + 1);
        call.quota.pendingCount++;
    }

    /** Returns false if {@code call} had already finished. */
    boolean finishCall(Call call) {
        if (call.finished) {
            return false;
        }
        call.finished = true;
        Block block = Objects.requireNonNull(call.block);
        block.calls[call.blockIndex] = null;
        if (++block.finishedCount == BLOCK_SIZE) {
            removeBlock(block);
        }
        count.setOpaque(count.getPlain() - 1);
        call.quota.pendingCount--;
        return true;
    }

    private void removeBlock(Block block) {
        Block next = Objects.requireNonNull(block.next);
        next.previous = block.previous;
        if (block.previous == null) {
            oldest = next;
        } else {
            block.previous.next = next;
        }
        // A finished call may still refer to this block.
        block.previous = null;
        block.next = null;
    }

    /** Requires a pending call. */
    long getEarliestDeadlineNanos() {
        return Objects.requireNonNull(findOldestCall()).deadlineNanos;
    }

    private @Nullable Call findOldestCall() {
        for (Call call : oldest.calls) {
            if (call != null) {
                return call;
            }
        }
        return null;
    }

    void failCall(Call call, ErrorCode code, String message) {
        if (!finishCall(call)) {
            return;
        }
        if (call.write && (call.mayCommit || call.inFlightCount > 0) && !STORED_RESULTS.contains(code)) {
            call.callback.onFailed(ErrorCode.OUTCOME_UNKNOWN, "the write may have been applied; " + message);
        } else {
            call.callback.onFailed(code, message);
        }
    }

    /** Fails every call whose deadline is at or before {@code nanos}, with the code of its last refusal. */
    void expireCalls(long nanos, String reason) {
        for (Call call = findOldestCall(); call != null && call.deadlineNanos - nanos <= 0; call = findOldestCall()) {
            if (call.lastRefusal == null) {
                failCall(call, call.write ? ErrorCode.NO_LEADER : ErrorCode.NO_QUORUM, reason);
            } else {
                failCall(call, call.lastRefusal.code(), reason + "; last error: " + call.lastRefusal.message());
            }
        }
    }
}
