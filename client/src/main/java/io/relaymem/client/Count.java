package io.relaymem.client;

/** The number of matching memories in the namespace's state at the log index {@code index}. */
public record Count(long index, long count) {}
