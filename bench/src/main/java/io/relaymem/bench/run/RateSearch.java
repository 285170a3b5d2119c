package io.relaymem.bench.run;

import io.relaymem.bench.BenchException;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.load.Traffic;
import io.relaymem.bench.report.ReportFormatter;
import io.relaymem.bench.report.RunReport;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * Finds the highest rate within the limits in a bounded number of runs. Short probes without events give an estimate,
 * and only a full run of the workload confirms it.
 */
public final class RateSearch {
    private static final int PROBE_SECONDS = 4;
    private static final int BISECTION_COUNT = 2;
    private static final long MIN_RATE = 100;

    /** Descending from saturation, so that one probe failed by noise costs one step, and not half of the range. */
    private static final double[] SATURATION_FRACTIONS = {0.85, 0.7, 0.55, 0.4, 0.28, 0.18, 0.1, 0.05, 0.02, 0.007};

    private static final double[] CONFIRMATION_FRACTIONS = {0.95, 0.75, 0.5};

    private final RunSettings settings;

    public RateSearch(RunSettings settings) {
        this.settings = settings;
    }

    /** Returns the first full run that met the limits or failed a check, or otherwise the last one. */
    public RunReport searchRate() {
        if (settings.workload().events().isEmpty()) {
            return Benchmark.runOnNewTarget(
                    settings, benchmark -> confirmRate(estimateRate(benchmark), benchmark::runWorkload));
        }
        long estimate = Benchmark.runOnNewTarget(settings, benchmark -> {
            long rate = estimateRate(benchmark);
            CheckResult checks = benchmark.checkAnswers();
            if (checks.wrongCount() > 0) {
                throw new BenchException(
                        "the probes had " + checks.wrongCount() + " wrong answers: " + checks.wrongExamples());
            }
            return rate;
        });
        // A handoff cannot be repeated, so each full run gets a new target.
        return confirmRate(
                estimate, rate -> Benchmark.runOnNewTarget(settings, benchmark -> benchmark.runWorkload(rate)));
    }

    private long estimateRate(Benchmark benchmark) {
        int seconds = Math.min(PROBE_SECONDS, settings.workload().durationSeconds());
        benchmark.runWarmup(Traffic.SATURATION);
        long saturationRate = benchmark
                .runProbe("Probe at saturation", new Traffic(Traffic.SATURATION, seconds, List.of()))
                .computeGoodput(0, seconds);
        return findHighestRate(
                saturationRate,
                rate -> benchmark
                        .runProbe("Probe " + ReportFormatter.formatLoad(rate), new Traffic(rate, seconds, List.of()))
                        .isWithinLimits());
    }

    /** Returns the highest rate at which {@code probe} passed, or the lowest one tried if it never did. */
    static long findHighestRate(long saturationRate, LongPredicate probe) {
        long failingRate = saturationRate;
        for (double fraction : SATURATION_FRACTIONS) {
            long rate = scaleRate(saturationRate, fraction);
            if (probe.test(rate)) {
                return bisectRange(rate, Math.max(rate, failingRate), probe);
            }
            failingRate = rate;
        }
        return failingRate;
    }

    private static long bisectRange(long passingRate, long failingRate, LongPredicate probe) {
        long low = passingRate;
        long high = failingRate;
        for (int step = 0; step < BISECTION_COUNT; step++) {
            long middle = (low + high) / 2;
            if (probe.test(middle)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private RunReport confirmRate(long estimate, Function<Long, RunReport> fullRun) {
        for (int attempt = 0; ; attempt++) {
            RunReport report = fullRun.apply(scaleRate(estimate, CONFIRMATION_FRACTIONS[attempt]));
            if (report.withinLimits()
                    || !report.correct()
                    || settings.workload().expectOverload()
                    || attempt == CONFIRMATION_FRACTIONS.length - 1) {
                return report;
            }
            settings.progress().accept(ReportFormatter.formatHeadline(report));
        }
    }

    private static long scaleRate(long rate, double fraction) {
        return Math.max(1, Math.round(rate * fraction / MIN_RATE)) * MIN_RATE;
    }
}
