package io.relaymem.verification.check;

import java.util.List;
import java.util.Set;

/** The verdicts on all promises for one history. */
public record CheckReport(long attemptCount, List<PromiseResult> promises) {
    public PromiseResult getResult(Promise promise) {
        return promises.stream()
                .filter(result -> result.promise() == promise)
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether nothing was violated and every promise outside {@code mayLackEvidence} has evidence. */
    public boolean hasPassed(Set<Promise> mayLackEvidence) {
        return promises.stream()
                .allMatch(result -> result.verdict() == Verdict.PASSED
                        || (result.verdict() == Verdict.NO_EVIDENCE && mayLackEvidence.contains(result.promise())));
    }

    public String formatText() {
        StringBuilder text = new StringBuilder();
        for (PromiseResult result : promises) {
            text.append("%-12s %s\n"
                    .formatted(
                            result.verdict().name().replace('_', ' '),
                            result.promise().getTitle()));
            text.append(result.formatEvidence().indent(16));
            if (result.violationCount() > 0) {
                text.append((result.violationCount() + " violations, starting with:").indent(16));
                result.violations().forEach(violation -> text.append(("- " + violation).indent(16)));
            }
        }
        return text.toString();
    }
}
