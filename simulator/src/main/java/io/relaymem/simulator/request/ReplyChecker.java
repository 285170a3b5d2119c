package io.relaymem.simulator.request;

import io.relaymem.api.parse.RequestKind;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.invariant.InvariantViolation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks one connection: each call gets exactly one reply, within 2 s, and takes effect in the connection's order. */
final class ReplyChecker {
    private static final long ANSWER_BOUND_NANOS = 2 * EventQueue.SECOND;

    private final boolean ordered;
    private final LinkedHashMap<Call, Integer> sequenceByOpenCall = new LinkedHashMap<>();
    private final Set<Call> recallsBehindUnknownOutcome = new HashSet<>();
    private final Map<String, Long> lastIndexByNamespace = new HashMap<>();
    private int callCount;
    private int exemptCallCount;
    private long lastWriteIndex;
    private long lastListingIndex;

    ReplyChecker(boolean ordered) {
        this.ordered = ordered;
    }

    int getOpenCallCount() {
        return sequenceByOpenCall.size();
    }

    void recordCall(Call call) {
        sequenceByOpenCall.put(call, callCount++);
    }

    void exemptOpenCalls() {
        exemptCallCount = callCount;
    }

    /** {@code write} may still commit, so the recalls that the node has read behind it must not be served. */
    void recordUnknownOutcome(Call write, int unreadCallCount) {
        int writeSequence = Objects.requireNonNull(sequenceByOpenCall.get(write));
        sequenceByOpenCall.forEach((call, sequence) -> {
            if (sequence > writeSequence
                    && sequence < callCount - unreadCallCount
                    && !call.getKind().isWrite()
                    && call.namespace.equals(write.namespace)) {
                recallsBehindUnknownOutcome.add(call);
            }
        });
    }

    void checkReply(Call call) {
        requireCondition(sequenceByOpenCall.containsKey(call), "ExactlyOneReply", call, "for the second time");
        boolean isOldest = sequenceByOpenCall.firstEntry().getKey().equals(call);
        int sequence = Objects.requireNonNull(sequenceByOpenCall.remove(call));
        requireCondition(
                sequence < exemptCallCount || call.getLatencyNanos() <= ANSWER_BOUND_NANOS,
                "AnswerBound",
                call,
                "too late");
        if (ordered) {
            requireCondition(isOldest, "PipelineOrder", call, "before an earlier call's reply");
            if (call.reply instanceof Call.Served served) {
                checkIndex(call, served.index());
            }
        }
    }

    void checkAllAnswered() {
        if (!sequenceByOpenCall.isEmpty()) {
            throw new InvariantViolation(
                    "ExactlyOneReply", sequenceByOpenCall.firstEntry().getKey() + " has no reply");
        }
    }

    private void checkIndex(Call call, long index) {
        requireCondition(
                !recallsBehindUnknownOutcome.contains(call),
                "PipelineOrder",
                call,
                "behind a write that may still commit");
        long minIndex;
        if (call.getKind() == RequestKind.NAMESPACES) {
            minIndex = lastWriteIndex;
            lastListingIndex = index;
        } else {
            minIndex = lastIndexByNamespace.getOrDefault(call.namespace, 0L);
            lastIndexByNamespace.put(call.namespace, index);
        }
        if (call.getKind().isWrite()) {
            minIndex = Math.max(minIndex, lastListingIndex) + 1;
            lastWriteIndex = Math.max(lastWriteIndex, index);
        }
        requireCondition(index >= minIndex, "PipelineOrder", call, "below the expected index " + minIndex);
    }

    private static void requireCondition(boolean condition, String invariantName, Call call, String detail) {
        if (!condition) {
            throw new InvariantViolation(
                    invariantName,
                    call + ", received " + call.reply + " after " + call.getLatencyNanos() + " ns, " + detail);
        }
    }
}
