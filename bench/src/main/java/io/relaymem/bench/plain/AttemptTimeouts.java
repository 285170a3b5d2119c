package io.relaymem.bench.plain;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Times out the attempts of one event loop. They all have the same timeout, so a queue and one timer suffice. */
final class AttemptTimeouts {
    private static final long TIMEOUT_MS = 200;

    private final EventLoop loop;
    private final Queue<Attempt> attempts = new ArrayDeque<>();
    private boolean timerScheduled;

    AttemptTimeouts(EventLoop loop) {
        this.loop = loop;
    }

    Attempt startAttempt(PlainCall call) {
        // Removing them early, while they are in the CPU cache, also keeps their requests from surviving a collection.
        while (!attempts.isEmpty() && attempts.element().isFinished()) {
            attempts.remove();
        }
        Attempt attempt = new Attempt(call);
        attempts.add(attempt);
        if (!timerScheduled) {
            scheduleTimer();
        }
        return attempt;
    }

    private void expireAttempts() {
        while (!attempts.isEmpty() && computeRemainingNanos() <= 0) {
            Attempt attempt = attempts.remove();
            if (attempt.tryFinish()) {
                attempt.call.failUnanswered("no reply within " + TIMEOUT_MS + " ms");
            }
        }
        scheduleTimer();
    }

    private void scheduleTimer() {
        timerScheduled = !attempts.isEmpty();
        if (timerScheduled) {
            var _ = loop.schedule(this::expireAttempts, computeRemainingNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private long computeRemainingNanos() {
        return attempts.element().startNanos + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS) - System.nanoTime();
    }
}
