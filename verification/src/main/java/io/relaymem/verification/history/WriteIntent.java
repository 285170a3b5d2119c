package io.relaymem.verification.history;

/** Recorded before a write is sent, so that a history whose recorder was killed names every write that may exist. */
public record WriteIntent(int node, Protocol protocol, long start, WriteCall call) implements HistoryRecord {}
