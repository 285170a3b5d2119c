package io.relaymem.engine.store;

/**
 * The stored result of the first write with a repeated request id.
 *
 * @param hasSameContent whether the repeat has the contents of that write
 */
public record FirstResult(boolean hasSameContent, int status, long epoch, long index, int count) {}
