package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** On an ordered RESP connection, commands on one namespace take effect in the order in which they were sent. */
final class PipelineOrderCheck extends PromiseCheck {
    private final LongAdder overlappingCommands =
            requireEvidence("commands sent before the previous reply on their namespace");

    /** The last write that a connection's commands have included, and the time of its last reply. */
    private record Position(long writeIndex, long replyTime) {}

    PipelineOrderCheck(ClusterHistory cluster) {
        super(Promise.PIPELINE_ORDER, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Map<Long, Position> positionByConnection = new HashMap<>();
        for (Attempt attempt : namespace.getAttempts()) {
            long writeIndex = switch (attempt.reply()) {
                case Reply.Acknowledged result -> result.index();
                case Reply.Recalled result -> namespace.getLastWriteIndex(result.index());
                default -> -1;
            };
            if (!attempt.protocol().isOrdered() || writeIndex < 0) {
                continue;
            }
            Position previous = positionByConnection.getOrDefault(attempt.connection(), new Position(0, 0));
            // A repeat returns its first index, which may be lower.
            if (attempt.call() instanceof RecallCall || namespace.isApplyingAttempt(attempt)) {
                checkOrder(previous, attempt, writeIndex);
            }
            positionByConnection.put(
                    attempt.connection(), new Position(Math.max(previous.writeIndex(), writeIndex), attempt.end()));
        }
    }

    private void checkOrder(Position previous, Attempt attempt, long writeIndex) {
        if (attempt.start() < previous.replyTime()) {
            overlappingCommands.increment();
        }
        long requiredIndex = previous.writeIndex() + (attempt.call() instanceof WriteCall ? 1 : 0);
        if (writeIndex < requiredIndex) {
            reportViolation(
                    "an earlier command on the connection included the write at index " + previous.writeIndex(),
                    attempt);
        }
    }
}
