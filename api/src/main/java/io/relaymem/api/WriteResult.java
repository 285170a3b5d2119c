package io.relaymem.api;

/** The acknowledgement of a write; {@code count} is the number of memories changed. */
public record WriteResult(long epoch, long index, int count) {}
