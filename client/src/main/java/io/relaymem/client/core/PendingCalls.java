package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished calls, and the only place that reports a call's failure. All calls have the same timeout, so this
 * linked list in submission order is also ordered by deadline and no call needs a timer.
 */
final class PendingCalls {
    /** The cluster stores these as the result of a request id, so no other attempt can have a different outcome. */
    private static final Set<ErrorCode> STORED_RESULTS =
            EnumSet.of(ErrorCode.NOT_FOUND, ErrorCode.VERSION_MISMATCH, ErrorCode.REQUEST_ID_CONFLICT);

    private @Nullable Call oldest;
    private @Nullable Call newest;
    private int count;

    int getCount() {
        return count;
    }

    void addCall(Call call) {
        call.previous = newest;
        if (newest == null) {
            oldest = call;
        } else {
            newest.next = call;
        }
        newest = call;
        count++;
        call.quota.pendingCount++;
    }

    /** Returns false if {@code call} had already finished. */
    boolean finishCall(Call call) {
        if (call.finished) {
            return false;
        }
        call.finished = true;
        if (call.previous == null) {
            oldest = call.next;
        } else {
            call.previous.next = call.next;
        }
        if (call.next == null) {
            newest = call.previous;
        } else {
            call.next.previous = call.previous;
        }
        call.previous = null;
        call.next = null;
        count--;
        call.quota.pendingCount--;
        return true;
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
        for (Call call = oldest; call != null && call.deadlineNanos - nanos <= 0; call = oldest) {
            if (call.lastRefusal == null) {
                failCall(call, call.write ? ErrorCode.NO_LEADER : ErrorCode.NO_QUORUM, reason);
            } else {
                failCall(call, call.lastRefusal.code(), reason + "; last error: " + call.lastRefusal.message());
            }
        }
    }
}
