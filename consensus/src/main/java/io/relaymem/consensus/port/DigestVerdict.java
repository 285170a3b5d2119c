package io.relaymem.consensus.port;

/** Whether a majority contradicted this disk's state digest in the check at the client-visible {@code index}. */
public record DigestVerdict(long index, boolean different) {
    public static final DigestVerdict NONE = new DigestVerdict(0, false);
}
