package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putByte;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.Prefetcher;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Operations on off-heap B+ trees that map an expiry time and an <i>item</i>, which is an address, to the {@link Totals} that
 * expire then. A branch's entry holds the sum of its subtree, so the sum up to a time visits one node on each level.
 *
 * <p>Items of one time are ordered by a <i>rank</i>, which is a hash of their contents. So the order in which they are freed, which a
 * delta records, does not depend on addresses, and a simulation can be repeated.
 *
 * <p>A node is an array of entries whose allocation follows its size, so nodes need not merge. A tree or subtree is a
 * <i>reference</i> that holds the node's address, size and kind, and so locates all its cache lines. The empty tree is null.
 * Each change returns the new reference.
 */
public final class ExpiryTree {
    private static final int MAX_ENTRY_COUNT = 32;

    private static final int COUNT_SHIFT = 48;
    private static final long BRANCH_FLAG = Long.MIN_VALUE;

    // The key of an entry. In a branch it is a lower bound of the subtree's keys, and the first entry's is ignored.
    private static final int TIME = 0;
    private static final int ITEM = 8;
    private static final int RANK = 14;
    private static final int KEY_BYTES = 18;

    // A leaf's entry counts up to 255 memories.
    private static final int MEMORY_COUNT = KEY_BYTES;
    private static final int NAMESPACE_COUNT = MEMORY_COUNT + 1;
    private static final int DIGEST = NAMESPACE_COUNT + 1;
    private static final int LOGICAL_BYTES = DIGEST + Long.BYTES;
    private static final int TAG_COUNT = LOGICAL_BYTES + Integer.BYTES;
    private static final int LEAF_ENTRY_BYTES = TAG_COUNT + Short.BYTES;

    private static final int CHILD = KEY_BYTES;
    private static final int SUM = CHILD + Long.BYTES;
    private static final int BRANCH_ENTRY_BYTES = SUM + Totals.BYTES;

    private final Allocator allocator;

    /** Receives an entry, and returns whether the traversal continues. It must not change the tree. */
    public interface Visitor {
        boolean visitEntry(long timeMs, long item, Totals totals);
    }

    ExpiryTree(Allocator allocator) {
        this.allocator = allocator;
    }

    /** Returns the earliest time, or {@link MemoryRecord#NO_EXPIRY} if the tree is empty. */
    static long findFirstTimeMs(long tree) {
        return tree == NULL ? MemoryRecord.NO_EXPIRY : getLong(getAddress(findFirstLeaf(tree)) + TIME);
    }

    /** Returns the item of the earliest entry of a tree that is not empty. */
    static long findFirstItem(long tree) {
        return getUnsigned48(getAddress(findFirstLeaf(tree)) + ITEM);
    }

    /** Adds up to {@code maxCount} items of the first leaf, whose times are below {@code endMs}, to {@code items}. */
    static void collectFirstItems(long tree, long endMs, int maxCount, LongArrayList items) {
        long leaf = findFirstLeaf(tree);
        int count = Math.min(maxCount, getEntryCount(leaf));
        for (int index = 0; index < count && getLong(getEntry(leaf, index) + TIME) < endMs; index++) {
            items.add(getUnsigned48(getEntry(leaf, index) + ITEM));
        }
    }

    /** Returns the latest time of a tree that is not empty. */
    static long findLastTimeMs(long tree) {
        long entry = getEntry(tree, getEntryCount(tree) - 1);
        return isBranch(tree) ? findLastTimeMs(getLong(entry + CHILD)) : getLong(entry + TIME);
    }

    /** Returns the earliest time above {@code timeMs}, or {@link MemoryRecord#NO_EXPIRY}. */
    static long findTimeAfter(long tree, long timeMs) {
        int index = countEntriesThrough(tree, timeMs);
        long foundMs = isBranch(tree) ? findTimeAfter(getChild(tree, index - 1), timeMs) : MemoryRecord.NO_EXPIRY;
        if (foundMs != MemoryRecord.NO_EXPIRY || index == getEntryCount(tree)) {
            return foundMs;
        }
        return isBranch(tree) ? findFirstTimeMs(getChild(tree, index)) : getLong(getEntry(tree, index) + TIME);
    }

    /** Returns the sum of the entries up to and including {@code timeMs}. */
    static Totals sumThrough(long tree, long timeMs) {
        int count = countEntriesThrough(tree, timeMs);
        return isBranch(tree)
                ? sumEntries(tree, 0, count - 1).plus(sumThrough(getChild(tree, count - 1), timeMs))
                : sumEntries(tree, 0, count);
    }

    /** Returns the totals of an entry that exists. */
    static Totals findTotals(long tree, long timeMs, int rank, long item) {
        int index = countEntriesThrough(tree, timeMs, rank, item) - 1;
        return isBranch(tree)
                ? findTotals(getChild(tree, index), timeMs, rank, item)
                : sumEntries(tree, index, index + 1);
    }

    /** Passes the entries above {@code timeMs} to {@code visitor}, in order. Returns false if that ended the traversal. */
    public static boolean visitEntriesAfter(long tree, long timeMs, Visitor visitor) {
        int count = countEntriesThrough(tree, timeMs);
        for (int index = isBranch(tree) ? count - 1 : count; index < getEntryCount(tree); index++) {
            long entry = getEntry(tree, index);
            boolean continues = isBranch(tree)
                    ? visitEntriesAfter(getLong(entry + CHILD), timeMs, visitor)
                    : visitor.visitEntry(
                            getLong(entry + TIME), getUnsigned48(entry + ITEM), sumEntries(tree, index, index + 1));
            if (!continues) {
                return false;
            }
        }
        return true;
    }

    /** Queues the node at {@code depth} on the path to a key, where the root has depth 0. Returns whether it has children. */
    static boolean prefetchPath(long tree, long timeMs, int rank, long item, int depth, Prefetcher prefetcher) {
        long node = tree;
        for (int level = 0; level < depth && node != NULL; level++) {
            node = isBranch(node) ? getChild(node, countEntriesThrough(node, timeMs, rank, item) - 1) : NULL;
        }
        if (node != NULL) {
            prefetcher.addRange(getAddress(node) - Integer.BYTES, (getEntryCount(node) + 1) * getEntryBytes(node));
        }
        return isBranch(node);
    }

    /** Adds {@code change} to the entry with the key, which it creates if necessary. An entry that becomes empty is removed. */
    long addTotals(long tree, long timeMs, int rank, long item, Totals change) {
        long root = tree;
        if (getEntryCount(root) == MAX_ENTRY_COUNT && change.isPositive()) {
            root = insertEntry(BRANCH_FLAG, 0);
            putLong(getAddress(root) + CHILD, tree);
            sumEntries(tree, 0, MAX_ENTRY_COUNT).writeTo(getAddress(root) + SUM);
        }
        root = addToSubtree(root, timeMs, rank, item, change);
        while (isBranch(root) && getEntryCount(root) == 1) {
            long child = getChild(root, 0);
            allocator.free(getAddress(root));
            root = child;
        }
        return root;
    }

    /** Frees one leaf of a tree that is not empty and no longer read, whose sums are wrong from then on. */
    long freeLastLeaf(long tree) {
        if (!isBranch(tree)) {
            allocator.free(getAddress(tree));
            return NULL;
        }
        int index = getEntryCount(tree) - 1;
        return setChild(tree, index, freeLastLeaf(getChild(tree, index)));
    }

    /** The node has room for another entry if {@code change} is positive. */
    private long addToSubtree(long subtree, long timeMs, int rank, long item, Totals change) {
        if (!isBranch(subtree)) {
            return addToLeaf(subtree, timeMs, rank, item, change);
        }
        long node = subtree;
        int index = countEntriesThrough(node, timeMs, rank, item) - 1;
        if (getEntryCount(getChild(node, index)) == MAX_ENTRY_COUNT && change.isPositive()) {
            node = splitChild(node, index);
            index = countEntriesThrough(node, timeMs, rank, item) - 1;
        }
        change.addTo(getEntry(node, index) + SUM);
        return setChild(node, index, addToSubtree(getChild(node, index), timeMs, rank, item, change));
    }

    private long addToLeaf(long leaf, long timeMs, int rank, long item, Totals change) {
        int count = countEntriesThrough(leaf, timeMs, rank, item);
        long entry = getEntry(leaf, count - 1);
        if (count > 0 && getLong(entry + TIME) == timeMs && getUnsigned48(entry + ITEM) == item) {
            Totals sum = sumEntries(leaf, count - 1, count).plus(change);
            writeLeafTotals(entry, sum);
            return sum.isEmpty() ? removeEntry(leaf, count - 1) : leaf;
        }
        if (!change.isPositive()) {
            throw new IllegalStateException("item " + item + " with time " + timeMs + " is not in the expiry tree");
        }
        long node = insertEntry(leaf, count);
        putLong(getEntry(node, count) + TIME, timeMs);
        putInt(getEntry(node, count) + RANK, rank);
        putUnsigned48(getEntry(node, count) + ITEM, item);
        writeLeafTotals(getEntry(node, count), change);
        return node;
    }

    private long splitChild(long parent, int index) {
        long child = getChild(parent, index);
        int half = MAX_ENTRY_COUNT / 2;
        int halfBytes = half * getEntryBytes(child);
        long right = toReference(child, allocator.allocate(halfBytes), half);
        copyBytes(getEntry(child, half), getAddress(right), halfBytes);
        Totals rightSum = sumEntries(right, 0, half);
        long node = insertEntry(parent, index + 1);
        long entry = getEntry(node, index + 1);
        copyBytes(getAddress(right), entry, KEY_BYTES);
        putLong(entry + CHILD, right);
        rightSum.writeTo(entry + SUM);
        rightSum.negate().addTo(getEntry(node, index) + SUM);
        return setChild(node, index, toReference(child, allocator.reallocate(getAddress(child), halfBytes), half));
    }

    private long setChild(long parent, int index, long child) {
        putLong(getEntry(parent, index) + CHILD, child);
        return child == NULL ? removeEntry(parent, index) : parent;
    }

    /** Inserts an uninitialized entry. */
    private long insertEntry(long node, int index) {
        int count = getEntryCount(node);
        int entryBytes = getEntryBytes(node);
        long address = allocator.resizeAmortized(getAddress(node), (count + 1) * entryBytes);
        long entry = address + (long) index * entryBytes;
        copyBytes(entry, entry + entryBytes, (long) (count - index) * entryBytes);
        return toReference(node, address, count + 1);
    }

    private long removeEntry(long node, int index) {
        int count = getEntryCount(node) - 1;
        int entryBytes = getEntryBytes(node);
        copyBytes(getEntry(node, index + 1), getEntry(node, index), (long) (count - index) * entryBytes);
        long address = allocator.resizeAmortized(getAddress(node), count * entryBytes);
        return count == 0 ? NULL : toReference(node, address, count);
    }

    /** Returns the number of entries whose key is at most the given one. In a branch, that includes the first. */
    private static int countEntriesThrough(long node, long timeMs, int rank, long item) {
        int low = isBranch(node) ? 1 : 0;
        for (int high = getEntryCount(node); low < high; ) {
            int middle = (low + high) >>> 1;
            long entry = getEntry(node, middle);
            long entryMs = getLong(entry + TIME);
            if (entryMs < timeMs || (entryMs == timeMs && isItemAtMost(entry, rank, item))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int countEntriesThrough(long node, long timeMs) {
        return countEntriesThrough(node, timeMs, Integer.MAX_VALUE, Long.MAX_VALUE);
    }

    private static boolean isItemAtMost(long entry, int rank, long item) {
        int entryRank = getInt(entry + RANK);
        return entryRank < rank || (entryRank == rank && getUnsigned48(entry + ITEM) <= item);
    }

    private static Totals sumEntries(long node, int startIndex, int endIndex) {
        Totals sum = Totals.ZERO;
        for (int index = startIndex; index < endIndex; index++) {
            long entry = getEntry(node, index);
            sum = sum.plus(isBranch(node) ? Totals.readFrom(entry + SUM) : readLeafTotals(entry));
        }
        return sum;
    }

    private static Totals readLeafTotals(long entry) {
        return new Totals(
                getUnsignedByte(entry + MEMORY_COUNT),
                getUnsignedByte(entry + NAMESPACE_COUNT),
                getUnsignedShort(entry + TAG_COUNT),
                getInt(entry + LOGICAL_BYTES),
                getLong(entry + DIGEST));
    }

    private static void writeLeafTotals(long entry, Totals totals) {
        putByte(entry + MEMORY_COUNT, (int) totals.memoryCount());
        putByte(entry + NAMESPACE_COUNT, (int) totals.namespaceCount());
        putShort(entry + TAG_COUNT, (int) totals.tagCount());
        putInt(entry + LOGICAL_BYTES, (int) totals.logicalBytes());
        putLong(entry + DIGEST, totals.digest());
    }

    private static long findFirstLeaf(long tree) {
        long node = tree;
        while (isBranch(node)) {
            node = getChild(node, 0);
        }
        return node;
    }

    /** Returns a reference of the kind of {@code node}. */
    private static long toReference(long node, long address, int entryCount) {
        return (node & BRANCH_FLAG) | ((long) entryCount << COUNT_SHIFT) | address;
    }

    private static long getChild(long branch, int index) {
        return getLong(getEntry(branch, index) + CHILD);
    }

    private static long getEntry(long node, int index) {
        return getAddress(node) + (long) index * getEntryBytes(node);
    }

    private static int getEntryBytes(long node) {
        return isBranch(node) ? BRANCH_ENTRY_BYTES : LEAF_ENTRY_BYTES;
    }

    private static int getEntryCount(long node) {
        return (int) (node >>> COUNT_SHIFT) & 0xFF;
    }

    private static long getAddress(long node) {
        return node & ((1L << COUNT_SHIFT) - 1);
    }

    private static boolean isBranch(long node) {
        return node < 0;
    }
}
