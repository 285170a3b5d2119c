package io.relaymem.engine.store;

import io.relaymem.api.HashSlots;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.BitSet;

/** The size and the digest of each hash slot of one partition. Only the partition's writer changes them. */
public final class SlotTotals {
    private static final int BYTES = 0;
    private static final int DIGEST = 1;
    private static final int FIELD_COUNT = 2;
    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);

    private final int partition;
    private final long[] totals = new long[FIELD_COUNT * HashSlots.SLOT_COUNT / EngineState.PARTITION_COUNT];

    SlotTotals(int partition) {
        this.partition = partition;
    }

    /** Returns the logical size of the stored records, expired ones included. Any other thread than the writer gets an estimate. */
    public long sumBytes(BitSet slots) {
        return sumField(slots, BYTES);
    }

    /** Returns the digest of the memories without an expiry time. Two clusters never agree on when the others end. */
    public long sumDigests(BitSet slots) {
        return sumField(slots, DIGEST);
    }

    void prefetchSlot(long namespace) {
        var _ = (long) ELEMENTS.getOpaque(totals, getOffset(Namespace.getSlot(namespace)));
    }

    void addRecord(long namespace, long record, Totals change) {
        int offset = getOffset(Namespace.getSlot(namespace));
        totals[offset + BYTES] += change.logicalBytes();
        totals[offset + DIGEST] += MemoryRecord.hasExpiry(record) ? 0 : change.digest();
    }

    void removeNamespace(long namespace) {
        long header = Namespace.getExpiryHeader(namespace);
        Totals expiring =
                header == 0 ? Totals.ZERO : ExpiryTree.sumThrough(ExpiryHeader.getTree(header), MemoryRecord.NO_EXPIRY);
        int offset = getOffset(Namespace.getSlot(namespace));
        totals[offset + BYTES] -= Namespace.getLogicalBytes(namespace) - Namespace.getNameLength(namespace);
        totals[offset + DIGEST] -= Namespace.getDigest(namespace) - expiring.digest();
    }

    private long sumField(BitSet slots, int field) {
        long sum = 0;
        int firstSlot = Math.max(0, slots.nextSetBit(0)) / EngineState.PARTITION_COUNT * EngineState.PARTITION_COUNT;
        for (int slot = firstSlot + partition; slot < slots.length(); slot += EngineState.PARTITION_COUNT) {
            sum += slots.get(slot) ? totals[getOffset(slot) + field] : 0;
        }
        return sum;
    }

    private static int getOffset(int slot) {
        return slot / EngineState.PARTITION_COUNT * FIELD_COUNT;
    }
}
