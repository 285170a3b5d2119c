package io.relaymem.consensus.replication;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.ReplicaContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Commits the changes of settings that this node received. The state machine decides whether each has an effect. */
public final class SettingsRequests {
    private static final int MAX_PENDING_COUNT = 64;

    @SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
    private record Request(byte[] change, long deadlineNanos, Consumer<MaintenanceOutcome> callback) {}

    private final ReplicaContext context;
    private final ControlRequests controlRequests;
    private final Map<Long, Request> pendingByToken = new LinkedHashMap<>();

    public SettingsRequests(ReplicaContext context, ControlRequests controlRequests) {
        this.context = context;
        this.controlRequests = controlRequests;
    }

    public void submitChange(byte[] change, Consumer<MaintenanceOutcome> callback) {
        if (pendingByToken.size() >= MAX_PENDING_COUNT) {
            callback.accept(new MaintenanceOutcome.Unavailable(
                    Refusal.OVERLOADED, MAX_PENDING_COUNT + " changes of settings are in progress"));
            return;
        }
        pendingByToken.put(
                context.ports().random().nextLong(),
                new Request(
                        change, context.getNowNanos() + context.getTimeouts().migrationNanos(), callback));
    }

    /** Repeats each request until its entry is applied or its deadline has passed. */
    public void requestEntries(long nowNanos) {
        pendingByToken.values().removeIf(request -> answerIfTimedOut(request, nowNanos));
        pendingByToken.forEach((token, request) -> controlRequests.requestEntry(
                controlRequests.getHistoryLayer(), EntryType.SETTINGS_CHANGE, token, request.change));
    }

    public void onEntryApplied(long token) {
        Request request = pendingByToken.remove(token);
        if (request != null) {
            request.callback.accept(new MaintenanceOutcome.Done());
        }
    }

    private static boolean answerIfTimedOut(Request request, long nowNanos) {
        boolean isTimedOut = nowNanos - request.deadlineNanos >= 0;
        if (isTimedOut) {
            request.callback.accept(new MaintenanceOutcome.Unavailable(
                    Refusal.NO_LEADER,
                    "no leader committed the change in time; it may still commit, and is safe to repeat"));
        }
        return isTimedOut;
    }
}
