package io.relaymem.bench.soak;

import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.measure.LatencySummary;
import io.relaymem.bench.report.RunReport;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * The result of one cycle of a soak.
 *
 * @param correct no answer was wrong, and the digests were equal
 * @param peaks each node's highest usage; the last node is never restarted
 */
record CycleReport(
        String event,
        boolean correct,
        CheckResult checks,
        LatencySummary recalls,
        LatencySummary writes,
        List<NodeUsage> peaks) {
    static CycleReport summarizeRun(RunReport run, List<NodeUsage> peaks) {
        return new CycleReport(
                run.events().getFirst().description(),
                run.correct(),
                run.checks(),
                Objects.requireNonNull(run.total().recalls()),
                Objects.requireNonNull(run.total().writes()),
                peaks);
    }

    long countFailedRequests() {
        return recalls.failedCount() + writes.failedCount() + recalls.unsentCount() + writes.unsentCount();
    }

    NodeUsage findHighestPeak() {
        return peaks.stream().reduce(NodeUsage.NONE, NodeUsage::mergePeak);
    }

    String formatText() {
        return String.format(
                Locale.ROOT,
                """
                %s; %,d answers checked: %s; %,d requests failed
                    recall p99 %.2f ms, write p99 %.2f ms, longest write gap %.0f ms
                    node %d, never restarted: %s
                    highest of any node: %s""",
                event,
                checks.answerCount(),
                correct ? "correct" : "INCORRECT, or digests not equal " + checks.wrongExamples(),
                countFailedRequests(),
                recalls.p99Ms(),
                writes.p99Ms(),
                writes.longestGapMs(),
                peaks.size(),
                peaks.getLast().formatText(),
                findHighestPeak().formatText());
    }
}
