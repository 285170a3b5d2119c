package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;

import io.relaymem.engine.offheap.Allocator;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Operations on off-heap treaps that map a time to the {@link Totals} that expire at it. A node stores the sum of its
 * subtree, so removing all times up to a limit takes logarithmic time. A tree is the address of its root, or null; each
 * change returns the new root.
 */
final class TotalsTree {
    private static final int LEFT = 0;
    private static final int RIGHT = 1;

    private static final int LINK_BYTES = 6;
    private static final int TIME = 0;
    private static final int SUM = TIME + Long.BYTES;
    private static final int LINKS = SUM + Totals.BYTES;
    private static final int NODE_BYTES = LINKS + 2 * LINK_BYTES;

    /** Freeing a node takes up to two steps on average, so detached nodes are freed faster than nodes are created. */
    private static final int FREE_STEPS_PER_CREATION = 4;

    private final Allocator allocator;

    /** A binary tree of the nodes that {@link #removeThrough} detached. Its times and sums have no meaning. */
    private long detachedRoot = NULL;

    TotalsTree(Allocator allocator) {
        this.allocator = allocator;
    }

    static Totals getSum(long tree) {
        return tree == NULL ? Totals.ZERO : Totals.readFrom(tree + SUM);
    }

    /** Returns the earliest time, or {@link MemoryRecord#NO_EXPIRY} if the tree is empty. */
    static long findFirstTimeMs(long tree) {
        return tree == NULL ? MemoryRecord.NO_EXPIRY : findOutermostTimeMs(tree, LEFT);
    }

    /** Returns the latest time of a tree that is not empty. */
    static long findLastTimeMs(long tree) {
        return findOutermostTimeMs(tree, RIGHT);
    }

    /** Adds {@code change} at {@code timeMs}. A negative change reverts an earlier one at the same time. */
    long addTotals(long tree, long timeMs, Totals change) {
        if (tree == NULL) {
            return createNode(timeMs, change);
        }
        addToSum(tree, change);
        if (timeMs == getLong(tree + TIME)) {
            return removeRootIfEmpty(tree);
        }
        int side = timeMs < getLong(tree + TIME) ? LEFT : RIGHT;
        long child = addTotals(getChild(tree, side), timeMs, change);
        setChild(tree, side, child);
        return child != NULL && hasHigherPriority(child, tree) ? rotateChildUp(tree, side) : tree;
    }

    /** Removes all times up to and including {@code timeMs}, and leaves their nodes to {@link #freeDetachedNodes}. */
    long removeThrough(long tree, long timeMs) {
        long root = tree;
        while (root != NULL && getLong(root + TIME) <= timeMs) {
            long right = getChild(root, RIGHT);
            setChild(root, RIGHT, detachedRoot);
            detachedRoot = root;
            root = right;
        }
        if (root != NULL) {
            Totals previousLeftSum = getSum(getChild(root, LEFT));
            long left = removeThrough(getChild(root, LEFT), timeMs);
            setChild(root, LEFT, left);
            addToSum(root, getSum(left).minus(previousLeftSum));
        }
        return root;
    }

    boolean hasDetachedNodes() {
        return detachedRoot != NULL;
    }

    /** Runs up to {@code maxStepCount} steps, each of which frees a node or rotates one, so that no stack is needed. */
    void freeDetachedNodes(long maxStepCount) {
        for (long step = 0; step < maxStepCount && detachedRoot != NULL; step++) {
            long root = detachedRoot;
            long left = getChild(root, LEFT);
            if (left == NULL) {
                detachedRoot = getChild(root, RIGHT);
                allocator.free(root);
            } else {
                setChild(root, LEFT, getChild(left, RIGHT));
                setChild(left, RIGHT, root);
                detachedRoot = left;
            }
        }
    }

    private long createNode(long timeMs, Totals totals) {
        freeDetachedNodes(FREE_STEPS_PER_CREATION);
        long node = allocator.allocateZeroed(NODE_BYTES);
        putLong(node + TIME, timeMs);
        totals.writeTo(node + SUM);
        return node;
    }

    private long removeRootIfEmpty(long root) {
        long left = getChild(root, LEFT);
        long right = getChild(root, RIGHT);
        if (!getSum(root).minus(getSum(left)).minus(getSum(right)).isEmpty()) {
            return root;
        }
        allocator.free(root);
        return mergeTrees(left, right);
    }

    private static long mergeTrees(long left, long right) {
        if (left == NULL || right == NULL) {
            return left == NULL ? right : left;
        }
        if (hasHigherPriority(left, right)) {
            addToSum(left, getSum(right));
            setChild(left, RIGHT, mergeTrees(getChild(left, RIGHT), right));
            return left;
        }
        addToSum(right, getSum(left));
        setChild(right, LEFT, mergeTrees(left, getChild(right, LEFT)));
        return right;
    }

    private static long rotateChildUp(long parent, int side) {
        long child = getChild(parent, side);
        long grandchild = getChild(child, RIGHT - side);
        Totals sum = getSum(parent);
        addToSum(parent, getSum(grandchild).minus(getSum(child)));
        sum.writeTo(child + SUM);
        setChild(parent, side, grandchild);
        setChild(child, RIGHT - side, parent);
        return child;
    }

    private static long findOutermostTimeMs(long tree, int side) {
        long node = tree;
        while (getChild(node, side) != NULL) {
            node = getChild(node, side);
        }
        return getLong(node + TIME);
    }

    private static void addToSum(long node, Totals change) {
        Totals.readFrom(node + SUM).plus(change).writeTo(node + SUM);
    }

    /** A priority is a hash of the address, which clients cannot choose, so the depth is logarithmic. */
    private static boolean hasHigherPriority(long node, long other) {
        return HashCommon.murmurHash3(node) > HashCommon.murmurHash3(other);
    }

    private static long getChild(long node, int side) {
        return getUnsigned48(node + LINKS + (long) side * LINK_BYTES);
    }

    private static void setChild(long node, int side, long child) {
        putUnsigned48(node + LINKS + (long) side * LINK_BYTES, child);
    }
}
