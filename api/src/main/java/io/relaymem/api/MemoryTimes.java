package io.relaymem.api;

/** The times that a write gives instead of deriving them from its log entry, in milliseconds since the Unix epoch. */
public record MemoryTimes(long createdAtMs, long updatedAtMs, long expiresAtMs) {
    public static final long NOT_GIVEN = -1;
    public static final MemoryTimes NONE = new MemoryTimes(NOT_GIVEN, NOT_GIVEN, NOT_GIVEN);

    public boolean isEmpty() {
        return createdAtMs == NOT_GIVEN && updatedAtMs == NOT_GIVEN && expiresAtMs == NOT_GIVEN;
    }

    public MemoryTimes withCreatedAtMs(long timeMs) {
        return new MemoryTimes(timeMs, updatedAtMs, expiresAtMs);
    }

    public MemoryTimes withUpdatedAtMs(long timeMs) {
        return new MemoryTimes(createdAtMs, timeMs, expiresAtMs);
    }

    public MemoryTimes withExpiresAtMs(long timeMs) {
        return new MemoryTimes(createdAtMs, updatedAtMs, timeMs);
    }
}
