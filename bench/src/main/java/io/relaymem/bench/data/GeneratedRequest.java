package io.relaymem.bench.data;

import io.relaymem.api.Request;

/**
 * A request, with the numbers from which its answer is checked.
 *
 * @param argument the key of a write or get, the tag mask of a list, or the vector seed of a search
 * @param minIndex the highest index acknowledged in {@code namespace} before the request was sent
 * @param createdNanos for a write, a time before its first transmission, which a repeat keeps
 */
public record GeneratedRequest(
        Request request, RequestKind kind, int namespace, long argument, long minIndex, long createdNanos) {
    public int getKey() {
        return (int) argument;
    }
}
