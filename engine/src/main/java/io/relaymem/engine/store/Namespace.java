package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.hashBytes;
import static io.relaymem.engine.offheap.NativeMemory.putByte;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.offheap.NativeMemory.readBytes;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.HashIndex;
import io.relaymem.engine.offheap.Prefetcher;

/** The off-heap layout of a namespace: its totals, the headers of its indexes, and its name. It is its address. */
public final class Namespace {
    private static final int TREE_LINKS = 0;
    private static final int SUBTREE_EXPIRY = TREE_LINKS + 2 * Long.BYTES;
    private static final int NAME_HASH = SUBTREE_EXPIRY + Long.BYTES;
    private static final int DIGEST = NAME_HASH + Long.BYTES;
    private static final int LOGICAL_BYTES = DIGEST + Long.BYTES;
    private static final int TAG_COUNT = LOGICAL_BYTES + Long.BYTES;
    private static final int EXPIRY_HEADER = TAG_COUNT + Long.BYTES;
    private static final int VECTOR_INDEX = EXPIRY_HEADER + Long.BYTES;
    private static final int ID_TABLE = VECTOR_INDEX + VectorIndex.HEADER_BYTES;
    private static final int MEMORY_COUNT = ID_TABLE + HashIndex.HEADER_BYTES;
    private static final int VERSION_INDEX = MEMORY_COUNT + Integer.BYTES;
    private static final int CAPTURE_ID = VERSION_INDEX + VersionIndex.HEADER_BYTES;
    private static final int MAX_RECORD_BYTES = CAPTURE_ID + Integer.BYTES;
    private static final int SHARD_INDEX = MAX_RECORD_BYTES + Integer.BYTES;
    private static final int DROPPED = SHARD_INDEX + 1;

    private static final int SLOT = DROPPED + 1;
    static final int NAME_LENGTH = SLOT + Short.BYTES;
    static final int NAME = NAME_LENGTH + Short.BYTES;

    private Namespace() {}

    static long create(Allocator allocator, byte[] name, int shardIndex, int captureId) {
        long namespace = allocator.allocateZeroed(NAME + name.length);
        putLong(namespace + NAME_HASH, StableHash.HASHER.hashBytesToLong(name));
        putLong(namespace + LOGICAL_BYTES, name.length);
        setCaptureId(namespace, captureId);
        putByte(namespace + SHARD_INDEX, shardIndex);
        putShort(namespace + SLOT, HashSlots.computeSlot(name));
        putShort(namespace + NAME_LENGTH, name.length);
        copyFromArray(name, 0, namespace + NAME, name.length);
        return namespace;
    }

    public static byte[] copyName(long namespace) {
        return readBytes(namespace + NAME, getNameLength(namespace));
    }

    public static long getNameAddress(long namespace) {
        return namespace + NAME;
    }

    /** Returns the number of stored records. Like the other totals, it includes those that have expired. */
    public static int getMemoryCount(long namespace) {
        return getInt(namespace + MEMORY_COUNT);
    }

    /** Returns the sum of the memories' tag counts. */
    public static long getTagCount(long namespace) {
        return getLong(namespace + TAG_COUNT);
    }

    /** Queues the fields and the start of the name. */
    static void prefetchFields(long namespace, Prefetcher prefetcher) {
        prefetcher.addRange(namespace + NAME_HASH, NAME - NAME_HASH + Long.BYTES);
    }

    /** Queues the fields that the {@link NamespaceTree} reads. */
    static void prefetchTreeFields(long namespace, Prefetcher prefetcher) {
        prefetcher.addLine(namespace + TREE_LINKS);
        prefetcher.addLine(namespace + EXPIRY_HEADER);
        prefetcher.addLine(namespace + NAME_LENGTH);
        prefetcher.addLine(namespace + NAME + Long.BYTES);
    }

    static int getNameLength(long namespace) {
        return getUnsignedShort(namespace + NAME_LENGTH);
    }

    /** Returns the namespace's rank in an {@link ExpiryTree}. */
    static int getRank(long namespace) {
        return (int) getLong(namespace + NAME_HASH);
    }

    static long getDigest(long namespace) {
        return getLong(namespace + DIGEST);
    }

    /** Returns the logical size of the name and the memories. */
    public static long getLogicalBytes(long namespace) {
        return getLong(namespace + LOGICAL_BYTES);
    }

    /** Throws {@link DamagedStateException} if the name does not match the hash that the records' digests include. */
    public static void verifyName(long namespace) {
        if (hashBytes(StableHash.HASHER, getNameAddress(namespace), getNameLength(namespace))
                != getLong(namespace + NAME_HASH)) {
            throw new DamagedStateException("the name of a namespace does not match its hash");
        }
    }

    /** Throws {@link DamagedStateException} if {@code record} does not match its checksum. */
    public static long computeRecordDigest(long namespace, long record) {
        return combineWithName(namespace, MemoryRecord.verifyImage(record));
    }

    private static long combineWithName(long namespace, long imageHash) {
        return StableHash.HASHER.hashLongLongToLong(getLong(namespace + NAME_HASH), imageHash);
    }

    /** Adds a new record to the totals if {@code sign} is 1, and verifies and subtracts a record if {@code sign} is -1. */
    static void updateTotals(long namespace, long record, long sign) {
        long imageHash = sign > 0 ? MemoryRecord.initializeChecksums(record) : MemoryRecord.verifyImage(record);
        putLong(namespace + DIGEST, getDigest(namespace) + sign * combineWithName(namespace, imageHash));
        putLong(namespace + LOGICAL_BYTES, getLogicalBytes(namespace) + sign * MemoryRecord.getLogicalBytes(record));
        putLong(namespace + TAG_COUNT, getTagCount(namespace) + sign * MemoryRecord.getTagCount(record));
        putInt(namespace + MEMORY_COUNT, getMemoryCount(namespace) + (int) sign);
    }

    /** Returns the address of the field for the child on {@code side} (0 or 1) in the {@link NamespaceTree}. */
    static long getTreeLink(long namespace, int side) {
        return namespace + TREE_LINKS + (long) side * Long.BYTES;
    }

    /** Returns the latest {@link Expiry#getNamespaceExpiryMs} in the namespace's subtree of the {@link NamespaceTree}. */
    static long getSubtreeExpiryMs(long namespace) {
        return getLong(namespace + SUBTREE_EXPIRY);
    }

    static void setSubtreeExpiryMs(long namespace, long timeMs) {
        putLong(namespace + SUBTREE_EXPIRY, timeMs);
    }

    public static long getIdTable(long namespace) {
        return namespace + ID_TABLE;
    }

    static long getVersionIndex(long namespace) {
        return namespace + VERSION_INDEX;
    }

    static long getVectorIndex(long namespace) {
        return namespace + VECTOR_INDEX;
    }

    /** Returns the {@link ExpiryHeader}, or null if no record has an expiry time. */
    public static long getExpiryHeader(long namespace) {
        return getLong(namespace + EXPIRY_HEADER);
    }

    static void setExpiryHeader(long namespace, long header) {
        putLong(namespace + EXPIRY_HEADER, header);
    }

    /** Returns an upper bound of the logical size of each record. */
    static long getMaxRecordBytes(long namespace) {
        return Math.min(getInt(namespace + MAX_RECORD_BYTES), getLogicalBytes(namespace));
    }

    /** Returns whether {@code logicalBytes} exceeds the size of all the namespace's earlier records, and records it. */
    static boolean raiseMaxRecordBytes(long namespace, int logicalBytes) {
        boolean isLargest = logicalBytes > getInt(namespace + MAX_RECORD_BYTES);
        if (isLargest) {
            putInt(namespace + MAX_RECORD_BYTES, logicalBytes);
        }
        return isLargest;
    }

    public static int getSlot(long namespace) {
        return getUnsignedShort(namespace + SLOT);
    }

    public static int getShardIndex(long namespace) {
        return getUnsignedByte(namespace + SHARD_INDEX);
    }

    /** Returns the id of the last {@link StoreCapture} that pinned the namespace or began before its creation. */
    static int getCaptureId(long namespace) {
        return getInt(namespace + CAPTURE_ID);
    }

    static void setCaptureId(long namespace, int captureId) {
        putInt(namespace + CAPTURE_ID, captureId);
    }

    /** Returns whether the namespace left the table. It then no longer changes, and only pins refer to it. */
    static boolean isDropped(long namespace) {
        return getUnsignedByte(namespace + DROPPED) != 0;
    }

    static void markDropped(long namespace) {
        putByte(namespace + DROPPED, 1);
    }
}
