package io.relaymem.verification.check;

import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The check of one promise, with the evidence and violations that it has found. Namespaces are checked concurrently. */
abstract class PromiseCheck {
    private static final int MAX_EXAMPLE_COUNT = 5;

    final ClusterHistory cluster;

    private final Promise promise;
    private final Map<String, LongAdder> counters = new LinkedHashMap<>();
    private final List<LongAdder> requiredCounters = new ArrayList<>();
    private final List<String> examples = new ArrayList<>();
    private long violationCount;

    PromiseCheck(Promise promise, ClusterHistory cluster) {
        this.promise = promise;
        this.cluster = cluster;
    }

    /** Returns whether the report includes this promise. */
    boolean isApplicable() {
        return true;
    }

    /** Checks what spans namespaces; called once. */
    void checkCluster() {}

    /** Checks one namespace; called once for each. */
    void checkNamespace(NamespaceHistory namespace) {}

    /** Declares a kind of evidence without which the promise does not pass. */
    final LongAdder requireEvidence(String label) {
        LongAdder counter = declareEvidence(label);
        requiredCounters.add(counter);
        return counter;
    }

    /** Declares a kind of evidence that only some runs produce. */
    final LongAdder declareEvidence(String label) {
        return counters.computeIfAbsent(label, _ -> new LongAdder());
    }

    final synchronized void reportViolation(String description, Object subject) {
        if (violationCount++ < MAX_EXAMPLE_COUNT) {
            examples.add(description + ": " + subject);
        }
    }

    final void reportErrors(NamespaceHistory.Compared<?> compared) {
        if (!compared.comparison().errors().isEmpty()) {
            reportViolation(compared.comparison().errors().getFirst(), compared.subject());
        }
    }

    final synchronized PromiseResult getResult() {
        Map<String, Long> evidence = new LinkedHashMap<>();
        counters.forEach((label, counter) -> evidence.put(label, counter.sum()));
        Verdict verdict = Verdict.PASSED;
        if (violationCount > 0) {
            verdict = Verdict.VIOLATED;
        } else if (requiredCounters.stream().anyMatch(counter -> counter.sum() == 0)) {
            verdict = Verdict.NO_EVIDENCE;
        }
        return new PromiseResult(promise, verdict, evidence, violationCount, List.copyOf(examples));
    }
}
