package io.relaymem.verification.workload;

import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The earlier writes that the workload sends again. Thread-safe, and bounded unless {@link #isFull} is ignored. */
final class RetryPool {
    private static final int SAMPLE_SIZE = 2048;
    private static final int MAX_UNKNOWN_COUNT = 100_000;

    /** Insertion-ordered, so that each is resolved long before its result can be evicted. */
    private final SequencedSet<WriteCall> unknownWrites = new LinkedHashSet<>();

    private final Deque<WriteCall> refusedWrites = new ArrayDeque<>();

    /** The latest results, which a faulty leader change would lose first. */
    private final Deque<WriteCall> recentWrites = new ArrayDeque<>();

    /** A uniform sample of all results, so that repeats cross snapshots, restarts and the fence. */
    private final List<WriteCall> sampledWrites = new ArrayList<>();

    private long resultCount;

    /** Updates the pool with the reply to one attempt. */
    synchronized void recordReply(WriteCall write, Reply reply) {
        if (reply.isUnknown()) {
            unknownWrites.add(write);
        } else if (reply.isRefusal()) {
            addBounded(refusedWrites, write);
        } else if (!unknownWrites.isEmpty()) {
            unknownWrites.remove(write);
        }
        if (reply.isWriteResult()) {
            addBounded(recentWrites, write);
            addToSample(write);
        }
    }

    private void addToSample(WriteCall write) {
        long index = ThreadLocalRandom.current().nextLong(++resultCount);
        if (sampledWrites.size() < SAMPLE_SIZE) {
            sampledWrites.add(write);
        } else if (index < SAMPLE_SIZE) {
            sampledWrites.set((int) index, write);
        }
    }

    private static void addBounded(Deque<WriteCall> writes, WriteCall write) {
        writes.addLast(write);
        if (writes.size() > SAMPLE_SIZE) {
            writes.removeFirst();
        }
    }

    /** Returns whether so many outcomes are unknown that no new write should be sent. */
    synchronized boolean isFull() {
        return unknownWrites.size() >= MAX_UNKNOWN_COUNT;
    }

    /** Draws a retry, a repeat or a conflicting reuse of a request id; null if the drawn kind has no candidate. */
    synchronized @Nullable WriteCall drawRetry(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < 40) {
            return rotateUnknownWrites();
        }
        if (percentile < 55) {
            return refusedWrites.pollLast();
        }
        if (percentile < 75 || sampledWrites.isEmpty()) {
            return recentWrites.pollLast();
        }
        WriteCall sampled = sampledWrites.get(random.nextInt(sampledWrites.size()));
        return percentile < 90 ? sampled : CallGenerator.createConflict(sampled);
    }

    private @Nullable WriteCall rotateUnknownWrites() {
        if (unknownWrites.isEmpty()) {
            return null;
        }
        WriteCall oldest = unknownWrites.removeFirst();
        unknownWrites.addLast(oldest);
        return oldest;
    }

    synchronized List<WriteCall> getUnknownWrites() {
        return List.copyOf(unknownWrites);
    }

    synchronized List<WriteCall> sampleDecidedWrites(int count) {
        List<WriteCall> writes = new ArrayList<>(sampledWrites);
        Collections.shuffle(writes);
        return writes.subList(0, Math.min(count, writes.size()));
    }
}
