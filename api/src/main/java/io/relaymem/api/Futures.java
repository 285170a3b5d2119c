package io.relaymem.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Waits for asynchronous work, so that it fails like a direct call. */
public final class Futures {
    private Futures() {}

    /** Like {@link CompletableFuture#join}, but throws an unchecked exception without its wrapper. */
    public static <T extends @Nullable Object> T waitForResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
