package io.relaymem.verification;

import io.relaymem.verification.check.CheckReport;
import io.relaymem.verification.check.Promise;
import io.relaymem.verification.check.PromiseResult;
import io.relaymem.verification.check.Verdict;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a command reports. {@code failure} says why the scenario could not run to its end, such as a cluster that did not recover. */
public record RunResult(boolean passed, @Nullable String failure, long attemptCount, List<PromiseResult> promises) {

    public static RunResult create(CheckReport report, @Nullable String failure, Set<Promise> mayLackEvidence) {
        return new RunResult(
                failure == null && report.hasPassed(mayLackEvidence),
                failure,
                report.attemptCount(),
                report.promises());
    }

    public String formatSummary() {
        return String.format(
                Locale.ROOT,
                "%s: %d of %d promises passed, with %,d violations in %,d recorded requests.%s",
                passed ? "PASSED" : "FAILED",
                promises.stream()
                        .filter(result -> result.verdict() == Verdict.PASSED)
                        .count(),
                promises.size(),
                promises.stream().mapToLong(PromiseResult::violationCount).sum(),
                attemptCount,
                failure == null ? "" : " The run did not complete: " + failure);
    }
}
