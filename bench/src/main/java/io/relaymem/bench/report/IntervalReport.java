package io.relaymem.bench.report;

import io.relaymem.bench.measure.LatencySummary;
import io.relaymem.bench.measure.Measurements;
import org.jspecify.annotations.Nullable;

/**
 * The requests of some whole seconds of a run.
 *
 * @param goodput the successful requests per second
 * @param recalls null if the interval had none, as is {@code writes}
 */
public record IntervalReport(
        int startSecond,
        int seconds,
        long goodput,
        @Nullable LatencySummary recalls,
        @Nullable LatencySummary writes) {
    public static IntervalReport summarizeRun(Measurements measurements) {
        return summarizeSeconds(measurements, 0, measurements.getDurationSeconds());
    }

    static IntervalReport summarizeSeconds(Measurements measurements, int from, int to) {
        LatencySummary recalls = measurements.getRecalls().summarizeSeconds(from, to);
        LatencySummary writes = measurements.getWrites().summarizeSeconds(from, to);
        return new IntervalReport(
                from,
                to - from,
                measurements.computeGoodput(from, to),
                recalls.count() == 0 ? null : recalls,
                writes.count() == 0 ? null : writes);
    }
}
