package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.compareBytes;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import io.relaymem.engine.offheap.Prefetcher;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The namespaces of one shard in the order of their names, as a treap whose links are in the namespaces. A priority is a
 * hash of the address, which clients cannot choose, so the depth is logarithmic. Each node
 * stores when the last namespace of its subtree expires. The shard's lock guards the tree.
 */
public final class NamespaceTree {
    private static final int LEFT = 0;
    private static final int RIGHT = 1;

    private long root = NULL;

    /** Receives a namespace and a copy of its name, and returns whether the traversal continues. */
    public interface Visitor {
        boolean visitNamespace(long namespace, byte[] name);
    }

    /**
     * Passes the names from {@code firstName} on to {@code visitor}, in order, until that returns false. It skips each
     * subtree whose namespaces all expire at or before {@code expiryTimeMs}.
     */
    public void visitNames(byte[] firstName, long expiryTimeMs, Visitor visitor) {
        visitSubtree(root, firstName, expiryTimeMs, visitor);
    }

    long getRoot() {
        return root;
    }

    /** Queues what a change at {@code name} reads after {@code node}, and returns the next node on its path, or null. */
    static long prefetchChild(long node, byte[] name, Prefetcher prefetcher) {
        int side = compareBytes(Namespace.getNameAddress(node), Namespace.getNameLength(node), name) > 0 ? LEFT : RIGHT;
        long child = getChild(node, side);
        if (child != NULL) {
            Namespace.prefetchTreeFields(child, prefetcher);
        }
        if (Namespace.getExpiryHeader(node) != NULL) {
            prefetcher.addLine(Namespace.getExpiryHeader(node));
            if (getChild(node, RIGHT - side) != NULL) {
                prefetcher.addLine(getChild(node, RIGHT - side));
            }
        }
        return child;
    }

    void addNamespace(long namespace) {
        setChild(namespace, LEFT, NULL);
        setChild(namespace, RIGHT, NULL);
        root = insertNode(root, namespace);
    }

    void removeNamespace(long namespace) {
        root = removeNode(root, namespace);
    }

    /** Follows a change of the namespace's {@link Expiry#getNamespaceExpiryMs}. */
    void updateExpiry(long namespace) {
        updatePath(root, namespace);
    }

    private static void updatePath(long subtree, long node) {
        if (subtree != node) {
            updatePath(getChild(subtree, selectSide(subtree, node)), node);
        }
        if (Namespace.getSubtreeExpiryMs(subtree) < Expiry.getNamespaceExpiryMs(node)) {
            Namespace.setSubtreeExpiryMs(subtree, Expiry.getNamespaceExpiryMs(node));
        } else {
            updateSubtreeExpiry(subtree);
        }
    }

    /** Reads the children only if the node itself expires. */
    private static void updateSubtreeExpiry(long node) {
        long expiryMs = Expiry.getNamespaceExpiryMs(node);
        for (int side = LEFT; side <= RIGHT && expiryMs != MemoryRecord.NO_EXPIRY; side++) {
            long child = getChild(node, side);
            expiryMs = child == NULL ? expiryMs : Math.max(expiryMs, Namespace.getSubtreeExpiryMs(child));
        }
        Namespace.setSubtreeExpiryMs(node, expiryMs);
    }

    private static boolean visitSubtree(long node, byte[] firstName, long expiryTimeMs, Visitor visitor) {
        if (node == NULL || Namespace.getSubtreeExpiryMs(node) <= expiryTimeMs) {
            return true;
        }
        byte[] name = Namespace.copyName(node);
        boolean continues = Arrays.compareUnsigned(name, firstName) < 0
                || (visitSubtree(getChild(node, LEFT), firstName, expiryTimeMs, visitor)
                        && visitor.visitNamespace(node, name));
        return continues && visitSubtree(getChild(node, RIGHT), firstName, expiryTimeMs, visitor);
    }

    /** Returns the new root of {@code subtree}, as do the next two methods. */
    private static long insertNode(long subtree, long node) {
        if (subtree == NULL) {
            return node;
        }
        int side = selectSide(subtree, node);
        long child = insertNode(getChild(subtree, side), node);
        if (hasHigherPriority(subtree, child)) {
            setChild(subtree, side, child);
            return subtree;
        }
        setChild(subtree, side, getChild(child, RIGHT - side));
        setChild(child, RIGHT - side, subtree);
        return child;
    }

    private static long removeNode(long subtree, long node) {
        if (subtree == node) {
            return mergeSubtrees(getChild(node, LEFT), getChild(node, RIGHT));
        }
        int side = selectSide(subtree, node);
        setChild(subtree, side, removeNode(getChild(subtree, side), node));
        return subtree;
    }

    private static long mergeSubtrees(long left, long right) {
        if (left == NULL || right == NULL) {
            return left == NULL ? right : left;
        }
        if (hasHigherPriority(left, right)) {
            setChild(left, RIGHT, mergeSubtrees(getChild(left, RIGHT), right));
            return left;
        }
        setChild(right, LEFT, mergeSubtrees(left, getChild(right, LEFT)));
        return right;
    }

    private static int selectSide(long parent, long node) {
        int order = compareBytes(
                Namespace.getNameAddress(node),
                Namespace.getNameLength(node),
                Namespace.getNameAddress(parent),
                Namespace.getNameLength(parent));
        return order < 0 ? LEFT : RIGHT;
    }

    private static boolean hasHigherPriority(long node, long other) {
        return HashCommon.murmurHash3(node) > HashCommon.murmurHash3(other);
    }

    private static long getChild(long node, int side) {
        return getLong(Namespace.getTreeLink(node, side));
    }

    private static void setChild(long node, int side, long child) {
        putLong(Namespace.getTreeLink(node, side), child);
        updateSubtreeExpiry(node);
    }
}
