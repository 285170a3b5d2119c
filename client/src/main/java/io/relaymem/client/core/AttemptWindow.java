package io.relaymem.client.core;

import org.jspecify.annotations.Nullable;

/** The unanswered attempts of one connection, in a ring buffer indexed by sequence number. */
final class AttemptWindow {
    /** One transmission of a call. */
    record Attempt(Call call, long sentNanos) {}

    private @Nullable Attempt[] ring = new Attempt[16];
    private long oldestSequence;
    private long nextSequence;
    private int count;

    int getCount() {
        return count;
    }

    long getOldestSequence() {
        return oldestSequence;
    }

    long getNextSequence() {
        return nextSequence;
    }

    void addAttempt(Attempt attempt) {
        if (nextSequence - oldestSequence == ring.length) {
            @Nullable Attempt[] larger = new Attempt[2 * ring.length];
            for (long sequence = oldestSequence; sequence < nextSequence; sequence++) {
                larger[(int) sequence & (larger.length - 1)] = findAttempt(sequence);
            }
            ring = larger;
        }
        ring[getRingIndex(nextSequence++)] = attempt;
        count++;
    }

    @Nullable
    Attempt findAttempt(long sequence) {
        return sequence < oldestSequence || sequence >= nextSequence ? null : ring[getRingIndex(sequence)];
    }

    Attempt removeAttempt(long sequence) {
        Attempt attempt = findAttempt(sequence);
        if (attempt == null) {
            throw new IllegalStateException("reply sequence " + sequence + " matches no unanswered request");
        }
        ring[getRingIndex(sequence)] = null;
        count--;
        while (oldestSequence < nextSequence && ring[getRingIndex(oldestSequence)] == null) {
            oldestSequence++;
        }
        return attempt;
    }

    private int getRingIndex(long sequence) {
        return (int) sequence & (ring.length - 1);
    }
}
