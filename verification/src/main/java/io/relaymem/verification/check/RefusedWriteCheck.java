package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.model.Acknowledgements;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.LogicalWrite;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** A redirect, or a retryable error other than OUTCOME_UNKNOWN, means that the attempt never takes effect. */
final class RefusedWriteCheck extends PromiseCheck {
    private final LongAdder abandonedWrites = requireEvidence("writes with only refusals");
    private final LongAdder retriedWrites = declareEvidence("acknowledged after a refusal");

    RefusedWriteCheck(ClusterHistory cluster) {
        super(Promise.REFUSED_WRITES, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Acknowledgements acknowledgements = cluster.selectAcknowledgements(namespace);
        namespace.getCommittedWrites().values().forEach(write -> checkRetriedWrite(write, acknowledgements));
        if (namespace.isComplete()) {
            checkAbandonedWrites(namespace);
        }
    }

    /** If the refused attempt was applied, the retry returns an index from before the retry was sent. */
    private void checkRetriedWrite(CommittedWrite write, Acknowledgements acknowledgements) {
        Attempt first = write.write().attempts().getFirst();
        if (first.reply().isRefusal()) {
            retriedWrites.increment();
            if (write.getIndex() <= acknowledgements.getHighestIndexBefore(write.start())) {
                reportViolation("only a refused attempt can have produced " + write.result(), first);
            }
        }
    }

    /** An applied remember or update leaves a version without an acknowledgement. An applied forget fails {@link ExactRecallCheck}. */
    private void checkAbandonedWrites(NamespaceHistory namespace) {
        Set<String> refusedIds = new HashSet<>();
        for (LogicalWrite write : namespace.getWrites()) {
            if (write.getCandidateAttempts().isEmpty()) {
                abandonedWrites.increment();
                write.call().mutations().forEach(mutation -> refusedIds.add(mutation.id()));
            }
        }
        for (Recall recall : namespace.getRecalls()) {
            for (ObservedMemory memory : recall.result().memories()) {
                if (refusedIds.contains(memory.id())
                        && !namespace.getCommittedWrites().containsKey(memory.version())) {
                    reportViolation(
                            "memory " + memory.id() + " had a refused write, and has the unacknowledged version "
                                    + memory.version(),
                            recall);
                }
            }
        }
    }
}
