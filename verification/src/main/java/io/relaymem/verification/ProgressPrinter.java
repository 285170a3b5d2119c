package io.relaymem.verification;

import io.relaymem.admin.support.Polling;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.workload.BackgroundLoops;
import io.relaymem.verification.workload.Workload;
import io.relaymem.verification.workload.WorkloadCounters;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints a run's steps with the elapsed time, and the load's current rates in between. Thread-safe. */
public final class ProgressPrinter {
    private final PrintWriter output;
    private final long startNanos = System.nanoTime();

    ProgressPrinter(PrintWriter output) {
        this.output = output;
    }

    public synchronized void printStep(String text) {
        output.printf(Locale.ROOT, "%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, text);
        output.flush();
    }

    /** Prints the rates of {@code workload} every {@code intervalMs} until the result is closed. */
    public BackgroundLoops startPrintingRates(Workload workload, long intervalMs) {
        WorkloadCounters counters = workload.getCounters();
        BackgroundLoops loop = new BackgroundLoops();
        loop.startLoop(() -> {
            long writeCount = counters.getAcknowledgedCount();
            long recallCount = counters.getRecalledCount();
            long unavailableCount = counters.getUnavailableCount();
            long start = HistoryClock.getMicros();
            Polling.sleepMillis(intervalMs);
            double seconds = (HistoryClock.getMicros() - start) / 1e6;
            printStep(String.format(
                    Locale.ROOT,
                    "    %-28s %,6.0f writes/s %,6.0f recalls/s %,6.0f retryable errors/s",
                    workload.describeLeader(),
                    (counters.getAcknowledgedCount() - writeCount) / seconds,
                    (counters.getRecalledCount() - recallCount) / seconds,
                    (counters.getUnavailableCount() - unavailableCount) / seconds));
        });
        return loop;
    }
}
