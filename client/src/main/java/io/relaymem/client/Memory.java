package io.relaymem.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A recalled memory. The vector and the timestamps are null unless the query used {@link Query#withAllFields}.
 *
 * @param version the log index of the write that last changed the memory
 * @param metadata the text of a JSON object
 * @param score the cosine similarity, in the answer to a search
 */
public record Memory(
        String id,
        long version,
        String text,
        List<String> tags,
        @Nullable String metadata,
        @Nullable Double score,
        float @Nullable [] vector,
        @Nullable Instant createdAt,
        @Nullable Instant updatedAt,
        @Nullable Instant expiresAt) {}
