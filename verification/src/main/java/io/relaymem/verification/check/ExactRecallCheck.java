package io.relaymem.verification.check;

import io.relaymem.verification.history.Query;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import java.util.concurrent.atomic.LongAdder;

/** Every recall returns exactly the reference model's answer at the index that it names. */
final class ExactRecallCheck extends PromiseCheck {
    private final LongAdder gets = requireEvidence("gets");
    private final LongAdder lists = requireEvidence("lists");
    private final LongAdder laterPages = declareEvidence("pages after a cursor");
    private final LongAdder searches = requireEvidence("searches");
    private final LongAdder keywordSearches = declareEvidence("keyword searches");
    private final LongAdder counts = requireEvidence("counts");
    private final LongAdder filteredRecalls = requireEvidence("with a filter");
    private final LongAdder memories = requireEvidence("memories compared");

    ExactRecallCheck(ClusterHistory cluster) {
        super(Promise.EXACT_RECALLS, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (NamespaceHistory.Compared<Recall> compared : namespace.getComparedRecalls()) {
            LongAdder counter = switch (compared.subject().call().query()) {
                case Query.ById _ -> gets;
                case Query.ByTags list -> list.after() == null ? lists : laterPages;
                case Query.ByVector _ -> searches;
                case Query.ByText _ -> keywordSearches;
                case Query.Count _ -> counts;
                case Query.Namespaces _ ->
                    throw new IllegalArgumentException("a listing has memories as its result: " + compared.subject());
            };
            counter.increment();
            if (compared.subject().call().query().filter() != null) {
                filteredRecalls.increment();
            }
            memories.add(compared.subject().result().memories().size());
            reportErrors(compared);
        }
    }
}
