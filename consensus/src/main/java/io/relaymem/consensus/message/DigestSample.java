package io.relaymem.consensus.message;

/** The digest that a node's state had at the client-visible {@code index}. */
public record DigestSample(long index, long digest) {
    public static final DigestSample NONE = new DigestSample(0, 0);
}
