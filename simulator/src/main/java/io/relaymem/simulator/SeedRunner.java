package io.relaymem.simulator;

import io.relaymem.simulator.random.RandomRun;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs consecutive seeds in parallel. Each seed runs on one thread, so the thread count changes no result. */
public final class SeedRunner {
    private static final int PROGRESS_INTERVAL_SEEDS = 10_000;

    private SeedRunner() {}

    /** Runs {@code seedCount} seeds from {@code firstSeed}. {@code progressOutput} periodically receives the totals. */
    public static SimulationReport runSeeds(
            long firstSeed, long seedCount, int threadCount, Consumer<String> progressOutput) {
        SimulationReport report = new SimulationReport();
        AtomicLong nextOffset = new AtomicLong();
        Runnable worker = () -> {
            for (long offset = nextOffset.getAndIncrement();
                    offset < seedCount;
                    offset = nextOffset.getAndIncrement()) {
                long finishedCount = report.addResult(RandomRun.runSeed(firstSeed + offset));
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
