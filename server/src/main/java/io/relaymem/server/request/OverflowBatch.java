package io.relaymem.server.request;

import io.netty.buffer.ByteBuf;
import io.relaymem.server.clock.MonotonicClock;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Recalls that a loop with a backlog offers to another thread. That thread claims one at a time, and the loop can take
 * back the rest, so a thread without a CPU delays only the recalls that it has claimed.
 */
final class OverflowBatch<T> {
    /** Shorter than the thread's time slice, so that it is rarely preempted while it holds a lock of the engine. */
    private static final long MAX_RUN_NANOS = 400_000;

    private final List<T> recalls;
    private final @Nullable ByteBuf[] replies;
    private final AtomicInteger nextIndex = new AtomicInteger();

    /** The recalls from this index on are with the loop again. Only the loop uses it. */
    private int reclaimedIndex;

    OverflowBatch(List<T> recalls) {
        this.recalls = recalls;
        replies = new ByteBuf[recalls.size()];
        reclaimedIndex = recalls.size();
    }

    /** Runs on the other thread. {@code encoder} returns null for a recall that the loop must execute. */
    void executeRecalls(Function<T, @Nullable ByteBuf> encoder) {
        long startNanos = MonotonicClock.getNanos();
        do {
            int index = nextIndex.getAndIncrement();
            if (index >= replies.length) {
                return;
            }
            replies[index] = encoder.apply(recalls.get(index));
        } while (MonotonicClock.getNanos() - startNanos < MAX_RUN_NANOS);
    }

    /** Passes the unclaimed recalls to {@code requeue}. Runs on the loop, at any time. */
    void reclaimRecalls(Consumer<T> requeue) {
        int firstIndex = Math.min(nextIndex.getAndSet(replies.length), reclaimedIndex);
        recalls.subList(firstIndex, reclaimedIndex).forEach(requeue);
        reclaimedIndex = firstIndex;
    }

    /** Passes on each remaining recall. Runs on the loop, after {@link #executeRecalls} has returned. */
    void finishRecalls(BiConsumer<T, ByteBuf> sendReply, Consumer<T> requeue) {
        reclaimRecalls(requeue);
        for (int index = 0; index < reclaimedIndex; index++) {
            ByteBuf reply = replies[index];
            if (reply == null) {
                requeue.accept(recalls.get(index));
            } else {
                sendReply.accept(recalls.get(index), reply);
            }
        }
    }
}
