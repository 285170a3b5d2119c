package io.relaymem.admin.support;

import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for conditions in other processes, which offer no notification. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(20);

    /** Polling at {@link #INTERVAL} takes a tenth of a core from the process that is awaited. */
    private static final Duration SLOW_INTERVAL = Duration.ofMillis(100);

    private static final Duration SLOW_POLLING_DELAY = Duration.ofMillis(500);

    private Polling() {}

    /** Returns once {@code condition} holds. {@code description} completes the sentence "waiting for ...". */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        if (!pollUntil(timeout, condition)) {
            throw createTimeoutException(description, timeout);
        }
    }

    /** Returns the first value that {@code supplier} yields within {@code timeout}. */
    public static <T> T waitForValue(String description, Duration timeout, Supplier<Optional<T>> supplier) {
        return pollForValue(timeout, supplier).orElseThrow(() -> createTimeoutException(description, timeout));
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean pollUntil(Duration timeout, BooleanSupplier condition) {
        return pollForValue(timeout, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty())
                .isPresent();
    }

    /** Repeats {@code idempotentCall} after each retryable error, until {@code timeout} has passed. */
    public static <T> T retryAdminCall(Duration timeout, Supplier<T> idempotentCall) {
        return retryCall(
                timeout,
                INTERVAL,
                error -> error instanceof AdminException admin && admin.isRetryable(),
                idempotentCall);
    }

    /** Repeats {@code call} at {@code interval} while its error {@code isRetryable}, until {@code timeout} has passed. */
    public static <T> T retryCall(
            Duration timeout, Duration interval, Predicate<ClusterException> isRetryable, Supplier<T> call) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                return call.get();
            } catch (ClusterException e) {
                if (!isRetryable.test(e) || System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
                sleepFor(interval);
            }
        }
    }

    /** Returns at once if {@code durationMs} is negative. */
    public static void sleepMillis(long durationMs) {
        sleepFor(Duration.ofMillis(durationMs));
    }

    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }

    private static <T> Optional<T> pollForValue(Duration timeout, Supplier<Optional<T>> supplier) {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + timeout.toNanos();
        Optional<T> value = supplier.get();
        while (value.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            sleepFor(System.nanoTime() - startNanos < SLOW_POLLING_DELAY.toNanos() ? INTERVAL : SLOW_INTERVAL);
            value = supplier.get();
        }
        return value;
    }

    private static ClusterException createTimeoutException(String description, Duration timeout) {
        return new ClusterException("timed out after " + timeout.toMillis() + " ms waiting for " + description);
    }
}
