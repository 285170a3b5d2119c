package io.relaymem.simulator;

import io.relaymem.simulator.random.RandomRun;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Runs consecutive seeds in parallel. Each seed runs on one thread, so the thread count changes no result. */
public final class SeedRunner {
    private static final int PROGRESS_INTERVAL_SEEDS = 10_000;

    private SeedRunner() {}

    /**
     * Passes {@code seedCount} seeds from {@code firstSeed} to {@code simulation}. {@code progressOutput} receives each
     * failure at once, and the totals periodically.
     */
    public static SimulationReport runSeeds(
            LongFunction<RandomRun.Result> simulation,
            long firstSeed,
            long seedCount,
            int threadCount,
            Consumer<String> progressOutput) {
        SimulationReport report = new SimulationReport();
        AtomicLong nextOffset = new AtomicLong();
        Runnable worker = () -> {
            for (long offset = nextOffset.getAndIncrement();
                    offset < seedCount;
                    offset = nextOffset.getAndIncrement()) {
                RandomRun.Result result = simulation.apply(firstSeed + offset);
                if (result.failure() != null) {
                    progressOutput.accept(SimulationReport.formatFailure(result.seed(), result.failure()));
                }
                long finishedCount = report.addResult(result);
                if (finishedCount % PROGRESS_INTERVAL_SEEDS == 0 && finishedCount < seedCount) {
                    progressOutput.accept(report.formatTotals());
                }
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
                    .limit(threadCount)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return report;
    }
}
