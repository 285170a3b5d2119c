package io.relaymem.bench.plain;

import org.jspecify.annotations.Nullable;

/** One transmission of a call. The first of its reply, its timeout and the loss of its connection finishes it. */
final class Attempt {
    final PlainCall call;
    final long startNanos;

    /** The next attempt on the same connection. */
    @Nullable
    Attempt next;

    private boolean finished;

    Attempt(PlainCall call, long startNanos) {
        this.startNanos = startNanos;
        this.call = call;
    }

    boolean isFinished() {
        return finished;
    }

    /** Returns false if the attempt was already finished. */
    boolean tryFinish() {
        boolean wasOpen = !finished;
        finished = true;
        return wasOpen;
    }
}
