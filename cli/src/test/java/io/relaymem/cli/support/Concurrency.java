package io.relaymem.cli.support;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs blocking test steps at the same time, however few cores the machine has. */
public final class Concurrency {
    private Concurrency() {}

    public static <T> CompletableFuture<T> callAsynchronously(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, Thread.ofPlatform().daemon()::start);
    }

    public static <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
        List<CompletableFuture<R>> results = inputs.stream()
                .map(input -> callAsynchronously(() -> function.apply(input)))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }
}
