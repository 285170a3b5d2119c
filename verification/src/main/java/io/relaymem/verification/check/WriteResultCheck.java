package io.relaymem.verification.check;

import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** An acknowledged write's conditions held at its index, and its count is the number of memories changed. */
final class WriteResultCheck extends PromiseCheck {
    private final LongAdder writes = requireEvidence("writes replayed");
    private final LongAdder conditionalWrites = declareEvidence("conditional");
    private final LongAdder batches = declareEvidence("batches");

    WriteResultCheck(ClusterHistory cluster) {
        super(Promise.WRITE_RESULTS, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (NamespaceHistory.Compared<CommittedWrite> compared : namespace.getComparedWrites()) {
            List<Mutation> mutations = compared.subject().write().call().mutations();
            writes.increment();
            if (mutations.stream().anyMatch(mutation -> mutation.ifVersion() != null)) {
                conditionalWrites.increment();
            }
            if (mutations.size() > 1) {
                batches.increment();
            }
            reportErrors(compared);
        }
    }
}
