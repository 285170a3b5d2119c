package io.relaymem.api;

import io.relaymem.api.filter.Filter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change within a {@link WriteRequest}. {@code metadata} is the text of a JSON object. */
public sealed interface Operation {
    /** The {@code ifVersion} of an unconditional operation. */
    long ANY_VERSION = -1;

    /** The {@code ttlMs} of an operation that gives no time to live. */
    long NO_TTL = -1;

    /** Inserts or replaces a whole memory. */
    record Remember(
            byte[] id,
            byte[] text,
            List<byte[]> tags,
            float @Nullable [] vector,
            byte @Nullable [] metadata,
            long ttlMs,
            long ifVersion,
            MemoryTimes times)
            implements Operation {
        public Remember(
                byte[] id,
                byte[] text,
                List<byte[]> tags,
                float @Nullable [] vector,
                byte @Nullable [] metadata,
                long ttlMs,
                long ifVersion) {
            this(id, text, tags, vector, metadata, ttlMs, ifVersion, MemoryTimes.NONE);
        }
    }

    /**
     * Replaces the given fields of an existing memory. A null field, or {@link #NO_TTL}, keeps the stored value.
     *
     * @param isMetadataPatch whether {@code metadata} is a JSON Merge Patch of the stored metadata, instead of its replacement
     */
    record Update(
            byte[] id,
            byte @Nullable [] text,
            @Nullable List<byte[]> tags,
            float @Nullable [] vector,
            byte @Nullable [] metadata,
            long ttlMs,
            long ifVersion,
            MemoryTimes times,
            boolean isMetadataPatch)
            implements Operation {
        public Update(
                byte[] id,
                byte @Nullable [] text,
                @Nullable List<byte[]> tags,
                float @Nullable [] vector,
                byte @Nullable [] metadata,
                long ttlMs,
                long ifVersion,
                MemoryTimes times) {
            this(id, text, tags, vector, metadata, ttlMs, ifVersion, times, false);
        }

        public Update(
                byte[] id,
                byte @Nullable [] text,
                @Nullable List<byte[]> tags,
                float @Nullable [] vector,
                byte @Nullable [] metadata,
                long ttlMs,
                long ifVersion) {
            this(id, text, tags, vector, metadata, ttlMs, ifVersion, MemoryTimes.NONE);
        }
    }

    /** Sets the time to live of an existing memory, and keeps its version and its update time. */
    record Refresh(byte[] id, long ttlMs, long ifVersion) implements Operation {}

    /** Deletes one memory. */
    record Forget(byte[] id, long ifVersion) implements Operation {}

    /** Deletes all memories of the namespace. It is always the only operation of its request. */
    record ForgetAll() implements Operation {}

    /** A forget-all that deletes only the memories that satisfy {@code filter}. */
    record ForgetMatching(Filter filter) implements Operation {}
}
