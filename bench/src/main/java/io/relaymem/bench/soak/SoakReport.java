package io.relaymem.bench.soak;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The result of a soak. Its first third fills caches, the request id table and the pool of WAL segments, so a measure
 * is flat if its peak in the last third stays close to its peak in the middle third.
 *
 * @param problems empty if the soak passed
 */
record SoakReport(List<CycleReport> cycles, CycleReport handoff, List<String> problems) {
    private static final double MAX_USAGE_GROWTH = 1.15;
    private static final double MAX_LATENCY_GROWTH = 1.5;

    /** An increase of at most {@code noise} does not count, however small the measure is. */
    private record Measure(String name, ToDoubleFunction<CycleReport> getter, double maxGrowth, double noise) {
        double findPeak(List<CycleReport> cycles) {
            return cycles.stream().mapToDouble(getter).max().orElseThrow();
        }
    }

    private static final List<Measure> MEASURES = List.of(
            new Measure(
                    "resident MiB",
                    cycle -> (double) (cycle.peaks().getLast().residentBytes() >> 20),
                    MAX_USAGE_GROWTH,
                    0),
            new Measure(
                    "MiB on disk", cycle -> (double) (cycle.findHighestPeak().diskBytes() >> 20), MAX_USAGE_GROWTH, 16),
            new Measure(
                    "file descriptors",
                    cycle -> (double) cycle.peaks().getLast().descriptorCount(),
                    MAX_USAGE_GROWTH,
                    0),
            new Measure("recall p99 in ms", cycle -> cycle.recalls().p99Ms(), MAX_LATENCY_GROWTH, 1),
            new Measure("write p99 in ms", cycle -> cycle.writes().p99Ms(), MAX_LATENCY_GROWTH, 2));

    /** Requires at least three {@code cycles}. */
    static SoakReport evaluateCycles(List<CycleReport> cycles, CycleReport handoff) {
        List<String> problems = new ArrayList<>();
        List<CycleReport> allCycles =
                Stream.concat(cycles.stream(), Stream.of(handoff)).toList();
        if (!allCycles.stream().allMatch(CycleReport::correct)) {
            problems.add("an answer was wrong, or the digests were not equal");
        }
        long failedCount =
                allCycles.stream().mapToLong(CycleReport::countFailedRequests).sum();
        if (failedCount > 0) {
            problems.add(failedCount + " requests failed");
        }
        int thirdSize = cycles.size() / 3;
        for (Measure measure : MEASURES) {
            double lastPeak = measure.findPeak(cycles.reversed().subList(0, thirdSize));
            double middlePeak = measure.findPeak(cycles.reversed().subList(thirdSize, 2 * thirdSize));
            if (lastPeak > Math.max(middlePeak * measure.maxGrowth, middlePeak + measure.noise)) {
                problems.add(
                        String.format(Locale.ROOT, "%s grew from %.1f to %.1f", measure.name, middlePeak, lastPeak));
            }
        }
        return new SoakReport(cycles, handoff, problems);
    }

    String formatHeadline() {
        return problems.isEmpty()
                ? "soak: PASSED; memory, disk, file descriptors and p99 are flat, and no request failed through the handoff"
                : "soak: FAILED; " + String.join("; ", problems);
    }
}
