package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.model.Acknowledgements;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.LogicalWrite;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.StoredMemory;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** NOT_FOUND and VERSION_MISMATCH carry no index, so some state that existed during the request must justify them. */
final class FailedConditionCheck extends PromiseCheck {
    private final LongAdder failures = requireEvidence("NOT_FOUND and VERSION_MISMATCH results");

    FailedConditionCheck(ClusterHistory cluster) {
        super(Promise.FAILED_CONDITIONS, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Acknowledgements acknowledgements = cluster.selectAcknowledgements(namespace);
        for (LogicalWrite write : namespace.getWrites()) {
            Attempt first = write.findFirstResult().orElse(null);
            if (namespace.isComplete() && first != null && first.reply() instanceof Reply.Failed) {
                failures.increment();
                if (!isJustified(namespace, acknowledgements, write, first)) {
                    reportViolation("no state during the request justifies the error", first);
                }
            }
        }
    }

    private boolean isJustified(
            NamespaceHistory namespace, Acknowledgements acknowledgements, LogicalWrite write, Attempt failure) {
        long firstIndex = acknowledgements.getHighestIndexBefore(
                write.getCandidateAttempts().getFirst().start());
        Stream<Long> concurrentIndexes = namespace.getCommittedWrites().tailMap(firstIndex, false).values().stream()
                .takeWhile(other -> other.start() <= failure.end())
                .map(CommittedWrite::getIndex);
        return Stream.concat(Stream.of(firstIndex), concurrentIndexes)
                .map(namespace::getStateAt)
                .anyMatch(state -> write.call().mutations().stream()
                        .anyMatch(mutation -> canFail(namespace, mutation, state.get(mutation.id()), failure)));
    }

    private static boolean canFail(
            NamespaceHistory namespace, Mutation mutation, @Nullable StoredMemory stored, Attempt failure) {
        boolean mayBeAbsent = stored == null || ExpiryCheck.mayHaveExpired(namespace, stored, failure.end());
        if (failure.reply().hasCode(FailureCode.NOT_FOUND)) {
            return mutation.kind() == Mutation.Kind.UPDATE && mayBeAbsent;
        }
        Long expectedVersion = mutation.ifVersion();
        return expectedVersion != null
                && ((mayBeAbsent && expectedVersion != 0) || (stored != null && expectedVersion != stored.version()));
    }
}
