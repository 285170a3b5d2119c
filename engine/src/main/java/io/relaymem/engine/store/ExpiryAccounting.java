package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

/**
 * Keeps the totals of every memory and namespace that will expire in the {@link SlotSchedule}, so that an expiry entry
 * subtracts them from the store's totals without visiting them.
 *
 * <p>A namespace with few expiring records uses its slot's shared group, so an entry expires any number of such
 * namespaces at once; an operation on one of them visits its records instead. A larger namespace has a dedicated group,
 * so no operation visits its records; an entry visits the group instead.
 */
record ExpiryAccounting(ExpiryIndex index, SlotSchedule schedule) {
    /** Bounds the records that a count, a write or a forget-all visits. */
    private static final int MAX_SHARED_RECORD_COUNT = 128;

    /** Bounds the groups that an entry visits to one for this many records. */
    private static final int MIN_DEDICATED_RECORD_COUNT = MAX_SHARED_RECORD_COUNT / 2;

    /** Follows the insertion of an expiring record into the indexes. */
    void addRecord(long namespace, long expiresAtMs, Totals totals, SlotTimes times) {
        long header = Namespace.getExpiryHeader(namespace);
        int slot = ExpiryHeader.getSlot(header);
        if (ExpiryHeader.getGroup(header) == NULL) {
            ExpiryHeader.setGroup(header, schedule.getSharedGroup(slot));
        }
        schedule.addShard(slot, Namespace.getShardIndex(namespace));
        schedule.addTotals(slot, ExpiryHeader.getGroup(header), expiresAtMs, totals);
        if (expiresAtMs >= ExpiryHeader.getLastExpiryMs(header)) {
            ExpiryHeader.setLastExpiryMs(header, expiresAtMs, /* isExact= */ true);
        }
        if (!isDedicated(header) && ExpiryHeader.getRecordCount(header) > MAX_SHARED_RECORD_COUNT) {
            moveToGroup(header, schedule.createDedicatedGroup(slot), Expiry.getExpiryTimeMs(namespace, times));
        }
    }

    /** Follows the removal of an expiring record from the indexes. {@code change} is the negative of its totals. */
    void removeRecord(long namespace, long expiresAtMs, Totals change, boolean isExpired) {
        long header = Namespace.getExpiryHeader(namespace);
        if (isExpired) {
            ExpiryGroup.addExpiredTotals(ExpiryHeader.getGroup(header), change);
        } else {
            schedule.addTotals(ExpiryHeader.getSlot(header), ExpiryHeader.getGroup(header), expiresAtMs, change);
        }
        if (expiresAtMs == ExpiryHeader.getLastExpiryMs(header)) {
            ExpiryHeader.setLastExpiryMs(header, expiresAtMs, /* isExact= */ false);
        }
    }

    /** Follows the last of a series of changes to a namespace that has a header and a memory that has not expired. */
    void finishChanges(long namespace, long expiryTimeMs) {
        long header = Namespace.getExpiryHeader(namespace);
        int recordCount = ExpiryHeader.getRecordCount(header);
        // A shared group has no write time, so it would revive the records that a write has expired.
        if (isDedicated(header) && recordCount < MIN_DEDICATED_RECORD_COUNT && expiryTimeMs == Expiry.NOTHING_EXPIRED) {
            moveToGroup(header, schedule.getSharedGroup(ExpiryHeader.getSlot(header)), expiryTimeMs);
        }
        boolean hasPermanentMemory = Namespace.getMemoryCount(namespace) > recordCount;
        scheduleNamespace(header, hasPermanentMemory ? MemoryRecord.NO_EXPIRY : findLastExpiryMs(header));
        index.freeHeaderIfEmpty(namespace);
    }

    /** Cancels all that is scheduled for a namespace that has a header. Returns the totals that had already expired. */
    Totals removeNamespace(long namespace, SlotTimes times) {
        long header = Namespace.getExpiryHeader(namespace);
        Totals expired = leaveGroup(header, Expiry.getExpiryTimeMs(namespace, times));
        if (Expiry.isNamespaceExpired(namespace, times)) {
            return expired.plus(Totals.ofName(namespace));
        }
        scheduleNamespace(header, MemoryRecord.NO_EXPIRY);
        return expired;
    }

    /** Expires a dedicated group's memories up to the timestamp of a write, and returns their totals. */
    Totals expireDedicatedGroup(long header, long timestampMs) {
        long group = ExpiryHeader.getGroup(header);
        ExpiryGroup.setWriteTimeMs(group, timestampMs);
        return schedule.expireGroup(ExpiryHeader.getSlot(header), group, timestampMs);
    }

    /** Returns how many of the namespace's stored records have expired. Readers may call it. */
    int countExpiredRecords(long namespace, long expiryTimeMs) {
        if (expiryTimeMs == Expiry.NOTHING_EXPIRED) {
            return 0;
        }
        long header = Namespace.getExpiryHeader(namespace);
        if (isDedicated(header)) {
            return (int)
                    ExpiryGroup.getExpiredTotals(ExpiryHeader.getGroup(header)).memoryCount();
        }
        int expiredCount = 0;
        for (int position = 0; position < ExpiryHeader.getRecordCount(header); position++) {
            expiredCount += Expiry.isRecordExpired(index.getRecord(header, position), expiryTimeMs) ? 1 : 0;
        }
        return expiredCount;
    }

    /** Returns whether a record that has not expired has an expiry time of at most {@code timeMs}. Readers may call it. */
    boolean hasDueRecord(long header, long expiryTimeMs, long timeMs) {
        if (ExpiryHeader.getFirstExpiryMs(header) > timeMs) {
            return false;
        }
        if (isDedicated(header)) {
            return ExpiryGroup.getNextExpiryMs(ExpiryHeader.getGroup(header)) <= timeMs;
        }
        long namespace = ExpiryHeader.getNamespace(header);
        return countExpiredRecords(namespace, timeMs) > countExpiredRecords(namespace, expiryTimeMs);
    }

    static boolean isDedicated(long header) {
        return ExpiryGroup.isDedicated(ExpiryHeader.getGroup(header));
    }

    private void moveToGroup(long header, long group, long expiryTimeMs) {
        ExpiryGroup.addExpiredTotals(group, leaveGroup(header, expiryTimeMs));
        ExpiryHeader.setGroup(header, group);
        var _ = scheduleRecords(header, expiryTimeMs, /* isCancellation= */ false);
    }

    /** Cancels the records that have not expired, and returns the totals of the others. */
    private Totals leaveGroup(long header, long expiryTimeMs) {
        if (!isDedicated(header)) {
            return scheduleRecords(header, expiryTimeMs, /* isCancellation= */ true);
        }
        Totals expired = ExpiryGroup.getExpiredTotals(ExpiryHeader.getGroup(header));
        schedule.freeDedicatedGroup(ExpiryHeader.getSlot(header), ExpiryHeader.getGroup(header));
        return expired;
    }

    /** Schedules or cancels each record that has not expired, and returns the totals of the others. */
    private Totals scheduleRecords(long header, long expiryTimeMs, boolean isCancellation) {
        Totals expired = Totals.ZERO;
        for (int position = 0; position < ExpiryHeader.getRecordCount(header); position++) {
            long record = index.getRecord(header, position);
            long digest = Namespace.computeRecordDigest(ExpiryHeader.getNamespace(header), record);
            Totals totals = new Totals(1, 0, MemoryRecord.getLogicalBytes(record), digest);
            if (Expiry.isRecordExpired(record, expiryTimeMs)) {
                expired = expired.plus(totals);
            } else {
                schedule.addTotals(
                        ExpiryHeader.getSlot(header),
                        ExpiryHeader.getGroup(header),
                        MemoryRecord.getExpiresAtMs(record),
                        isCancellation ? totals.negate() : totals);
            }
        }
        return expired;
    }

    /** Moves the time at which the namespace itself expires to {@code expiresAtMs}. */
    private void scheduleNamespace(long header, long expiresAtMs) {
        long previousMs = ExpiryHeader.getNamespaceExpiryMs(header);
        if (expiresAtMs == previousMs) {
            return;
        }
        int slot = ExpiryHeader.getSlot(header);
        Totals totals = Totals.ofName(ExpiryHeader.getNamespace(header));
        if (expiresAtMs != MemoryRecord.NO_EXPIRY) {
            schedule.addTotals(slot, schedule.getSharedGroup(slot), expiresAtMs, totals);
        }
        if (previousMs != MemoryRecord.NO_EXPIRY) {
            schedule.addTotals(slot, schedule.getSharedGroup(slot), previousMs, totals.negate());
        }
        ExpiryHeader.setNamespaceExpiryMs(header, expiresAtMs);
    }

    private long findLastExpiryMs(long header) {
        if (!ExpiryHeader.isLastExpiryExact(header)) {
            long lastMs = isDedicated(header)
                    ? TotalsTree.findLastTimeMs(ExpiryGroup.getTree(ExpiryHeader.getGroup(header)))
                    : index.findLastExpiryMs(header);
            ExpiryHeader.setLastExpiryMs(header, lastMs, /* isExact= */ true);
        }
        return ExpiryHeader.getLastExpiryMs(header);
    }
}
