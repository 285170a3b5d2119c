package io.relaymem.client.core;

import org.jspecify.annotations.Nullable;

/** The unanswered commands of one connection, in a ring buffer indexed by sequence number. */
final class CommandWindow {
    private @Nullable SentCommand[] ring = new SentCommand[16];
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

    void addCommand(SentCommand command) {
        if (nextSequence - oldestSequence == ring.length) {
            @Nullable SentCommand[] larger = new SentCommand[2 * ring.length];
            for (long sequence = oldestSequence; sequence < nextSequence; sequence++) {
                larger[(int) sequence & (larger.length - 1)] = findCommand(sequence);
            }
            ring = larger;
        }
        ring[getRingIndex(nextSequence++)] = command;
        count++;
    }

    @Nullable
    SentCommand findCommand(long sequence) {
        return sequence < oldestSequence || sequence >= nextSequence ? null : ring[getRingIndex(sequence)];
    }

    SentCommand getCommand(long sequence) {
        SentCommand command = findCommand(sequence);
        if (command == null) {
            throw new IllegalStateException("reply sequence " + sequence + " matches no unanswered request");
        }
        return command;
    }

    /** Requires that {@code sequence} is unanswered. */
    void removeCommand(long sequence) {
        ring[getRingIndex(sequence)] = null;
        count--;
        while (oldestSequence < nextSequence && ring[getRingIndex(oldestSequence)] == null) {
            oldestSequence++;
        }
    }

    private int getRingIndex(long sequence) {
        return (int) sequence & (ring.length - 1);
    }
}
