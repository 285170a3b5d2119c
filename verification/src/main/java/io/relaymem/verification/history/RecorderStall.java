package io.relaymem.verification.history;

/** An interval in which the recording process did not run. It is not counted as a node's response time. */
public record RecorderStall(long start, long end) implements HistoryRecord {}
