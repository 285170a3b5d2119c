package io.relaymem.server.warmup;

import com.google.common.base.Stopwatch;
import io.relaymem.server.status.StatusSource;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the {@link FailoverWarmup} once, when the cluster has more writes than code that is not optimized can take. */
public final class FailoverWarmupTrigger {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailoverWarmupTrigger.class);

    public static final long MIN_ENTRIES_PER_SECOND = 5_000;

    /** The compiler first optimizes the code that the node's present requests use. */
    static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Runnable action;
    private final long earliestStartNanos;
    private long windowStartNanos;
    private long windowStartIndex = Long.MAX_VALUE;
    private boolean isStarted;

    FailoverWarmupTrigger(Runnable action, long nowNanos) {
        this.action = action;
        earliestStartNanos = nowNanos + START_DELAY_NANOS;
        windowStartNanos = nowNanos;
    }

    /** Creates the trigger of a node that has just opened its client ports. */
    public static FailoverWarmupTrigger createTrigger(StatusSource statusSource, long nowNanos) {
        return new FailoverWarmupTrigger(
                () -> Thread.ofPlatform().name("warm-up").daemon().start(() -> runWarmup(statusSource)), nowNanos);
    }

    /** Only one thread may call it. */
    public void recordAppliedIndex(long index, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (isStarted || elapsedNanos < WINDOW_NANOS) {
            return;
        }
        isStarted = nowNanos - earliestStartNanos >= 0
                && (double) (index - windowStartIndex) * WINDOW_NANOS / elapsedNanos >= MIN_ENTRIES_PER_SECOND;
        windowStartNanos = nowNanos;
        windowStartIndex = index;
        if (isStarted) {
            action.run();
        }
    }

    private static void runWarmup(StatusSource statusSource) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            var _ = FailoverWarmup.runWarmup(statusSource);
            LOGGER.info("Warmed up the leader's path in {}", stopwatch);
        } catch (IOException | ExecutionException | InterruptedException | TimeoutException | RuntimeException e) {
            LOGGER.warn("The warm-up of the leader's path failed, so writes may be slow after an election", e);
        }
    }
}
