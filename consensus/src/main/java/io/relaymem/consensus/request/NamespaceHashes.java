package io.relaymem.consensus.request;

/** The layout of a submission's namespace hash. Its highest bits are the hash slot, by which expiry entries match it. */
public final class NamespaceHashes {
    private static final int SLOT_BITS = 14;

    public static final int SLOT_COUNT = 1 << SLOT_BITS;

    private static final int SLOT_SHIFT = Long.SIZE - SLOT_BITS;

    private NamespaceHashes() {}

    public static long createHash(long nameHash, int slot) {
        long hash = ((long) slot << SLOT_SHIFT) | (nameHash & (-1L >>> SLOT_BITS));
        // Barriers and reports read only the slot and the low 32 bits, so nodes without this rule agree.
        return hash == ReadSubmission.ALL_NAMESPACES ? hash | (1L << Integer.SIZE) : hash;
    }

    public static int getSlot(long namespaceHash) {
        return (int) (namespaceHash >>> SLOT_SHIFT);
    }
}
