package io.relaymem.verification.history;

/** A recall. It is linearizable if {@code minIndex} is 0. */
public record RecallCall(String namespace, Query query, long minIndex, boolean withVector) implements Call {
    private static final Query ALL_MEMORIES = new Query.ByTags(0, 1000, null);

    /** Returns the linearizable recall of every field of every memory in {@code namespace}. */
    public static RecallCall createReadBack(String namespace) {
        return new RecallCall(namespace, ALL_MEMORIES, 0, true);
    }

    /** Returns a linearizable listing that shows whether {@code namespace} has a memory. */
    public static RecallCall createListing(String namespace) {
        return new RecallCall(namespace, new Query.Namespaces(2, null), 0, false);
    }

    public boolean isReadBack() {
        return equals(createReadBack(namespace));
    }

    public boolean isLinearizable() {
        return minIndex == 0;
    }
}
