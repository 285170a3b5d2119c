package io.relaymem.testrunner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingLong;

import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The outcome of a whole run. */
record TestReport(List<UnitResult> results) {
    private static final int MAX_FAILURE_LINE_COUNT = 60;

    boolean hasPassed() {
        return sumResults(UnitResult::failedCount) == 0 && sumResults(UnitResult::passedCount) > 0;
    }

    /** Returns the failures, and a last line with the counts. */
    String formatSummary() {
        String failures = results.stream()
                .filter(result -> result.failedCount() > 0)
                .map(result -> "FAILED %s\n%s\n\n"
                        .formatted(
                                result.name(),
                                result.failures()
                                        .lines()
                                        .filter(line -> !line.matches("\\s+at (org\\.junit\\.|java\\.base/).*"))
                                        .limit(MAX_FAILURE_LINE_COUNT)
                                        .collect(joining("\n"))))
                .collect(joining());
        return "%s%d passed, %d failed, %d skipped"
                .formatted(
                        failures,
                        sumResults(UnitResult::passedCount),
                        sumResults(UnitResult::failedCount),
                        sumResults(UnitResult::skippedCount));
    }

    /** Returns the seconds of each class, summed over all JVMs, longest first. */
    String formatClassTimes() {
        return results.stream()
                .collect(groupingBy(UnitResult::getClassName, summingLong(UnitResult::elapsedMillis)))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .map(entry -> "%7.1f %s\n".formatted(entry.getValue() / 1000.0, entry.getKey()))
                .collect(joining());
    }

    private long sumResults(ToLongFunction<UnitResult> field) {
        return results.stream().mapToLong(field).sum();
    }
}
