package io.relaymem.verification.history;

/** A thread of {@code node} was runnable from {@code start} to {@code end}, but the kernel gave it no CPU. */
public record NodeStall(int node, long start, long end) implements HistoryRecord {}
