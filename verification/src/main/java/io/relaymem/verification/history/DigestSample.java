package io.relaymem.verification.history;

/** The result of one comparison of all nodes' state digests. */
public record DigestSample(long time, int nodeCount, int equalCount, boolean different) implements HistoryRecord {}
