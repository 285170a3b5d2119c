package io.relaymem.server.testing;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** Waits for the effects of other threads. */
public final class Conditions {
    public static final Duration TIMEOUT = Duration.ofSeconds(30);

    private Conditions() {}

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new AssertionError("timed out waiting until " + description);
            }
            Thread.sleep(10);
        }
    }

    public static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS), "the queue stayed empty");
    }
}
