package io.relaymem.consensus.message;

/**
 * The digest that a node's state had at the client-visible {@code index}. In a report, a negated index marks a digest of the
 * memories alone, which release 1da26b19 therefore compares with none of its own.
 */
public record DigestSample(long index, long digest) {
    public static final DigestSample NONE = new DigestSample(0, 0);
}
