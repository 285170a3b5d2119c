package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

/**
 * Decides what has expired. Expired records and namespaces stay in the indexes until they are freed, and every
 * operation treats them as absent. Any thread but the writer must hold the read lock of the namespace's shard.
 */
public final class Expiry {
    /** The expiry time of a namespace that stores no expired record. */
    public static final long NOTHING_EXPIRED = Long.MIN_VALUE;

    private Expiry() {}

    /** {@code expiryTimeMs} is the result of {@link #getExpiryTimeMs} for the record's namespace. */
    public static boolean isRecordExpired(long record, long expiryTimeMs) {
        return expiryTimeMs != NOTHING_EXPIRED && MemoryRecord.getExpiresAtMs(record) <= expiryTimeMs;
    }

    /** Returns whether all memories of the namespace have expired. */
    public static boolean isNamespaceExpired(long namespace, SlotTimes times) {
        long header = Namespace.getExpiryHeader(namespace);
        return header != NULL
                && ExpiryHeader.getNamespaceExpiryMs(header) <= times.getTimeMs(ExpiryHeader.getSlot(header));
    }

    /** Returns when the namespace's last memory expires, or {@link MemoryRecord#NO_EXPIRY} if one is permanent. */
    public static long getNamespaceExpiryMs(long namespace) {
        long header = Namespace.getExpiryHeader(namespace);
        return header == NULL ? MemoryRecord.NO_EXPIRY : ExpiryHeader.getNamespaceExpiryMs(header);
    }

    /** Returns the time up to which the namespace's records have expired, or {@link #NOTHING_EXPIRED}. */
    static long getExpiryTimeMs(long namespace, SlotTimes times) {
        long header = Namespace.getExpiryHeader(namespace);
        if (header == NULL) {
            return NOTHING_EXPIRED;
        }
        long slotTimeMs = times.getTimeMs(ExpiryHeader.getSlot(header));
        long timeMs = Math.max(slotTimeMs, ExpiryGroup.getWriteTimeMs(ExpiryHeader.getGroup(header)));
        return ExpiryHeader.getFirstExpiryMs(header) <= timeMs ? timeMs : NOTHING_EXPIRED;
    }
}
