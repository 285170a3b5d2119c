package io.relaymem.bench.check;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers and keeps the first few descriptions. Thread-safe. */
public final class Violations {
    /** The property that an answer violates. */
    public enum Kind {
        /** An id, text, tag or version differs from what was written, or does not match the request. */
        CONTENT,
        /** The answer misses a write that was acknowledged before the request was sent. */
        STALE,
        /** The answer contains a write that was never sent, or that was refused. */
        UNWRITTEN,
        /** A list or search differs from the reference at the index that it returned. */
        INEXACT,
        /** A write's index or count is impossible. */
        ACKNOWLEDGEMENT,
        /** Memories disappeared over a second before or after their expiry time, or reappeared. */
        EXPIRY
    }

    private static final int MAX_EXAMPLE_COUNT = 10;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void addViolation(Kind kind, String description) {
        if (count++ < MAX_EXAMPLE_COUNT) {
            examples.add(kind + ": " + description);
        }
    }

    public synchronized long getCount() {
        return count;
    }

    public synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }
}
