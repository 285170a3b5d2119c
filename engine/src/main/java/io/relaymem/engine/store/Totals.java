package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

/** The sums over a set of memories and namespaces. {@code digest} wraps around. */
public record Totals(long memoryCount, long namespaceCount, long tagCount, long logicalBytes, long digest) {
    static final Totals ZERO = new Totals(0, 0, 0, 0, 0);

    /** The size of the off-heap form, in which memories and namespaces have 32-bit counts. */
    static final int BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;

    private static final int LOGICAL_BYTES = 0;
    private static final int DIGEST = LOGICAL_BYTES + Long.BYTES;
    private static final int TAG_COUNT = DIGEST + Long.BYTES;
    private static final int MEMORY_COUNT = TAG_COUNT + Long.BYTES;
    private static final int NAMESPACE_COUNT = MEMORY_COUNT + Integer.BYTES;

    /** Returns the totals of a namespace without its memories. */
    static Totals ofName(long namespace) {
        return new Totals(0, 1, 0, Namespace.getNameLength(namespace), 0);
    }

    static Totals ofRecord(long record, long digest) {
        return new Totals(1, 0, MemoryRecord.getTagCount(record), MemoryRecord.getLogicalBytes(record), digest);
    }

    /** Returns the totals of a namespace and all its stored records, expired ones included. */
    static Totals ofNamespace(long namespace) {
        return new Totals(
                Namespace.getMemoryCount(namespace),
                1,
                Namespace.getTagCount(namespace),
                Namespace.getLogicalBytes(namespace),
                Namespace.getDigest(namespace));
    }

    static Totals readFrom(long address) {
        return new Totals(
                getInt(address + MEMORY_COUNT),
                getInt(address + NAMESPACE_COUNT),
                getLong(address + TAG_COUNT),
                getLong(address + LOGICAL_BYTES),
                getLong(address + DIGEST));
    }

    void writeTo(long address) {
        putInt(address + MEMORY_COUNT, (int) memoryCount);
        putInt(address + NAMESPACE_COUNT, (int) namespaceCount);
        putLong(address + TAG_COUNT, tagCount);
        putLong(address + LOGICAL_BYTES, logicalBytes);
        putLong(address + DIGEST, digest);
    }

    void addTo(long address) {
        readFrom(address).plus(this).writeTo(address);
    }

    Totals plus(Totals other) {
        return new Totals(
                memoryCount + other.memoryCount,
                namespaceCount + other.namespaceCount,
                tagCount + other.tagCount,
                logicalBytes + other.logicalBytes,
                digest + other.digest);
    }

    Totals minus(Totals other) {
        return plus(other.negate());
    }

    Totals negate() {
        return new Totals(-memoryCount, -namespaceCount, -tagCount, -logicalBytes, -digest);
    }

    /** Returns whether these are the totals of something, and not their negative. */
    boolean isPositive() {
        return memoryCount + namespaceCount > 0;
    }

    boolean isEmpty() {
        return memoryCount == 0 && namespaceCount == 0;
    }
}
