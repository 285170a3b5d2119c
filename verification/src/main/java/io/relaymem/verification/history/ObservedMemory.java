package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/**
 * A memory in a recall's result. {@code contentHash} covers text, tags and metadata; {@code vectorHash} is 0 if no
 * vector came back. {@code times} is null in a RESP reply without {@code FULL}.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ObservedMemory(
        String id,
        long version,
        int contentHash,
        int vectorHash,
        @Nullable Double score,
        @Nullable Times times) {

    /** Unix times of a memory; {@code expiresAtMs} is 0 if it does not expire. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Times(long createdAtMs, long updatedAtMs, long expiresAtMs) {}
}
