package io.relaymem.consensus.request;

/** The layout of a submission's namespace hash. Its highest bits are the hash slot, by which expiry entries match it. */
public final class NamespaceHashes {
    private static final int SLOT_BITS = 14;

    public static final int SLOT_COUNT = 1 << SLOT_BITS;

    private static final int SLOT_SHIFT = Long.SIZE - SLOT_BITS;

    private NamespaceHashes() {}

    public static long createHash(long nameHash, int slot) {
        return ((long) slot << SLOT_SHIFT) | (nameHash & (-1L >>> SLOT_BITS));
    }

    public static int getSlot(long namespaceHash) {
        return (int) (namespaceHash >>> SLOT_SHIFT);
    }
}
