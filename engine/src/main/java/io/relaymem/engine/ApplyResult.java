package io.relaymem.engine;

/**
 * The result of a write. For a repeated request id, it is that of the first attempt.
 *
 * @param status a {@link WriteStatus} code
 * @param count the number of changes; if a condition failed, the index of its operation; for an expired UUIDv7, its
 *     age in seconds
 */
public record ApplyResult(int status, long epoch, long index, int count) {}
