package io.relaymem.cluster.support;

import io.relaymem.api.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a blocking task for each input. All tasks finish before the failure of the first failed input is thrown. */
public final class ParallelTasks {
    private ParallelTasks() {}

    /** Returns the results in the order of {@code inputs}. At most {@code concurrency} tasks run at once. */
    public static <T, R> List<R> mapAll(List<T> inputs, int concurrency, Function<T, R> task) {
        try (ExecutorService executor = Executors.newFixedThreadPool(
                Math.max(1, concurrency), Thread.ofVirtual().factory())) {
            List<CompletableFuture<R>> results = inputs.stream()
                    .map(input -> CompletableFuture.supplyAsync(() -> task.apply(input), executor))
                    .toList();
            return results.stream().map(Futures::waitForResult).toList();
        }
    }

    public static <T> void runAll(List<T> inputs, int concurrency, Consumer<T> task) {
        mapAll(inputs, concurrency, input -> {
            task.accept(input);
            return input;
        });
    }
}
