package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.quota.Quotas;

/**
 * Keeps the totals of every memory and namespace that will expire in the {@link SlotSchedule}, so that an expiry entry
 * subtracts them from the store's totals without visiting them.
 *
 * <p>Each namespace has its own tree of its expiring records. One with few of them repeats their totals in its slot's shared
 * group, so an entry expires any number of such namespaces at once; an operation on one of them visits its records instead. A
 * larger namespace has a dedicated group, so no operation visits its records; an entry visits the group instead.
 */
record ExpiryAccounting(Allocator allocator, ExpiryTree trees, SlotSchedule schedule) {
    /** Bounds the records that a write or a forget-all visits, and the count in one entry of a shared tree. */
    private static final int MAX_SHARED_RECORD_COUNT = 128;

    /** Bounds the groups that an entry visits to one for this many records. */
    private static final int MIN_DEDICATED_RECORD_COUNT = MAX_SHARED_RECORD_COUNT / 2;

    static ExpiryAccounting create(Allocator allocator, int partition, PartitionSignals signals, Quotas quotas) {
        ExpiryTree trees = new ExpiryTree(allocator);
        return new ExpiryAccounting(allocator, trees, new SlotSchedule(allocator, trees, partition, signals, quotas));
    }

    /** Adds a record with an expiry time. */
    void addRecord(long namespace, long record, Totals totals, SlotTimes times) {
        if (Namespace.getExpiryHeader(namespace) == NULL) {
            int slot = Namespace.getSlot(namespace);
            Namespace.setExpiryHeader(namespace, ExpiryHeader.create(allocator, slot, schedule.getSharedGroup(slot)));
        }
        long header = Namespace.getExpiryHeader(namespace);
        int slot = ExpiryHeader.getSlot(header);
        long expiresAtMs = MemoryRecord.getExpiresAtMs(record);
        schedule.addShard(slot, Namespace.getShardIndex(namespace));
        changeRecord(namespace, record, expiresAtMs, totals);
        ExpiryHeader.setFirstExpiryMs(header, Math.min(expiresAtMs, ExpiryHeader.getFirstExpiryMs(header)));
        if (!isDedicated(header) && ExpiryHeader.getRecordCount(header) > MAX_SHARED_RECORD_COUNT) {
            changeSharedGroup(namespace, /* isCancellation= */ true);
            ExpiryHeader.setGroup(
                    header, schedule.createDedicatedGroup(slot, namespace, Expiry.getExpiryTimeMs(namespace, times)));
        }
    }

    /** Removes a record with an expiry time, expired or not. {@code change} is the negative of its totals. */
    void removeRecord(long namespace, long record, Totals change) {
        long header = Namespace.getExpiryHeader(namespace);
        long expiresAtMs = MemoryRecord.getExpiresAtMs(record);
        changeRecord(namespace, record, expiresAtMs, change);
        if (expiresAtMs == ExpiryHeader.getFirstExpiryMs(header)) {
            ExpiryHeader.setFirstExpiryMs(header, ExpiryTree.findFirstTimeMs(ExpiryHeader.getTree(header)));
        }
    }

    /** Follows the move of a record with an expiry time. */
    void relocateRecord(long namespace, long previousAddress, long record) {
        long header = Namespace.getExpiryHeader(namespace);
        long expiresAtMs = MemoryRecord.getExpiresAtMs(record);
        long tree = ExpiryHeader.getTree(header);
        int rank = MemoryRecord.getRank(record);
        Totals totals = ExpiryTree.findTotals(tree, expiresAtMs, rank, previousAddress);
        tree = trees.addTotals(tree, expiresAtMs, rank, previousAddress, totals.negate());
        ExpiryHeader.setTree(header, trees.addTotals(tree, expiresAtMs, rank, record, totals));
    }

    /** Follows the last of a series of changes to a namespace that has a header and a memory that has not expired. */
    void finishChanges(long namespace, long expiryTimeMs) {
        long header = Namespace.getExpiryHeader(namespace);
        int recordCount = ExpiryHeader.getRecordCount(header);
        // A shared group has no write time, so it would revive the records that a write has expired.
        if (isDedicated(header) && recordCount < MIN_DEDICATED_RECORD_COUNT && expiryTimeMs == Expiry.NOTHING_EXPIRED) {
            leaveDedicatedGroup(header);
            changeSharedGroup(namespace, /* isCancellation= */ false);
        }
        boolean hasPermanentMemory = Namespace.getMemoryCount(namespace) > recordCount;
        scheduleNamespace(
                namespace,
                hasPermanentMemory ? MemoryRecord.NO_EXPIRY : ExpiryTree.findLastTimeMs(ExpiryHeader.getTree(header)));
        if (recordCount == 0) {
            freeHeaderStep(namespace);
        }
    }

    /** Cancels all that is scheduled for a namespace that has a header. Returns the totals that had already expired. */
    Totals removeNamespace(long namespace, SlotTimes times) {
        long header = Namespace.getExpiryHeader(namespace);
        Totals expired = ExpiryTree.sumThrough(ExpiryHeader.getTree(header), Expiry.getExpiryTimeMs(namespace, times));
        if (Expiry.isNamespaceExpired(namespace, times)) {
            expired = expired.plus(Totals.ofName(namespace));
        }
        if (isDedicated(header)) {
            leaveDedicatedGroup(header);
        } else {
            changeSharedGroup(namespace, /* isCancellation= */ true);
        }
        scheduleNamespace(namespace, MemoryRecord.NO_EXPIRY);
        return expired;
    }

    /** Frees a leaf of the own tree, or else the header, of a namespace that has nothing scheduled. */
    void freeHeaderStep(long namespace) {
        long header = Namespace.getExpiryHeader(namespace);
        if (ExpiryHeader.getTree(header) != NULL) {
            ExpiryHeader.setTree(header, trees.freeLastLeaf(ExpiryHeader.getTree(header)));
        } else {
            allocator.free(header);
            Namespace.setExpiryHeader(namespace, NULL);
        }
    }

    /** Expires a dedicated group's memories up to the timestamp of a write, and returns their totals. */
    Totals expireDedicatedGroup(long header, long timestampMs) {
        long group = ExpiryHeader.getGroup(header);
        ExpiryGroup.setWriteTimeMs(group, timestampMs);
        return schedule.expireGroup(ExpiryHeader.getSlot(header), group, timestampMs);
    }

    /** Returns how many of the namespace's stored records have expired. Readers may call it. */
    static int countExpiredRecords(long namespace, long expiryTimeMs) {
        return (int) sumExpiredRecords(namespace, expiryTimeMs).memoryCount();
    }

    /** Returns the totals of the namespace's stored records that have expired. Readers may call it. */
    static Totals sumExpiredRecords(long namespace, long expiryTimeMs) {
        return expiryTimeMs == Expiry.NOTHING_EXPIRED
                ? Totals.ZERO
                : ExpiryTree.sumThrough(ExpiryHeader.getTree(Namespace.getExpiryHeader(namespace)), expiryTimeMs);
    }

    /** Returns whether a record that has not expired has an expiry time of at most {@code timeMs}. Readers may call it. */
    static boolean hasDueRecord(long header, long expiryTimeMs, long timeMs) {
        return ExpiryHeader.getFirstExpiryMs(header) <= timeMs
                && ExpiryTree.findTimeAfter(ExpiryHeader.getTree(header), expiryTimeMs) <= timeMs;
    }

    static boolean isDedicated(long header) {
        return ExpiryGroup.isDedicated(ExpiryHeader.getGroup(header));
    }

    private void changeRecord(long namespace, long record, long expiresAtMs, Totals change) {
        long header = Namespace.getExpiryHeader(namespace);
        int slot = ExpiryHeader.getSlot(header);
        int rank = MemoryRecord.getRank(record);
        if (isDedicated(header)) {
            schedule.addTotals(slot, ExpiryHeader.getGroup(header), expiresAtMs, rank, record, change);
        } else {
            ExpiryHeader.setTree(
                    header, trees.addTotals(ExpiryHeader.getTree(header), expiresAtMs, rank, record, change));
            addSharedTotals(slot, namespace, expiresAtMs, change);
        }
        ExpiryHeader.setRecordCount(header, ExpiryHeader.getRecordCount(header) + (int) change.memoryCount());
    }

    private void addSharedTotals(int slot, long namespace, long timeMs, Totals change) {
        schedule.addTotals(
                slot, schedule.getSharedGroup(slot), timeMs, Namespace.getRank(namespace), namespace, change);
    }

    private void leaveDedicatedGroup(long header) {
        int slot = ExpiryHeader.getSlot(header);
        schedule.freeDedicatedGroup(slot, ExpiryHeader.getGroup(header));
        ExpiryHeader.setGroup(header, schedule.getSharedGroup(slot));
    }

    /** Schedules or cancels all records of the namespace's own tree in the shared group. */
    private void changeSharedGroup(long namespace, boolean isCancellation) {
        long header = Namespace.getExpiryHeader(namespace);
        int slot = ExpiryHeader.getSlot(header);
        var _ = ExpiryTree.visitEntriesAfter(ExpiryHeader.getTree(header), Long.MIN_VALUE, (timeMs, _, totals) -> {
            addSharedTotals(slot, namespace, timeMs, isCancellation ? totals.negate() : totals);
            return true;
        });
    }

    /** Moves the time at which the namespace itself expires to {@code expiresAtMs}. */
    private void scheduleNamespace(long namespace, long expiresAtMs) {
        long header = Namespace.getExpiryHeader(namespace);
        long previousMs = ExpiryHeader.getNamespaceExpiryMs(header);
        if (expiresAtMs == previousMs) {
            return;
        }
        int slot = ExpiryHeader.getSlot(header);
        Totals totals = Totals.ofName(namespace);
        if (expiresAtMs != MemoryRecord.NO_EXPIRY) {
            addSharedTotals(slot, namespace, expiresAtMs, totals);
        }
        if (previousMs != MemoryRecord.NO_EXPIRY) {
            addSharedTotals(slot, namespace, previousMs, totals.negate());
        }
        ExpiryHeader.setNamespaceExpiryMs(header, expiresAtMs);
    }
}
