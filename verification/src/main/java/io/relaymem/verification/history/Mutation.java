package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/** One operation of a write. A seed, {@code tagMask} or {@code ttlMs} of 0 means that the field is not sent. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Mutation(
        Kind kind,
        String id,
        int textSeed,
        int tagMask,
        int vectorSeed,
        int metadataSeed,
        int ttlMs,
        @Nullable Long ifVersion) {

    /** The operation. */
    public enum Kind {
        REMEMBER,
        UPDATE,
        FORGET,
        FORGET_ALL
    }

    public static Mutation createForget(String id, @Nullable Long ifVersion) {
        return new Mutation(Kind.FORGET, id, 0, 0, 0, 0, 0, ifVersion);
    }

    public static Mutation createForgetAll() {
        return new Mutation(Kind.FORGET_ALL, "", 0, 0, 0, 0, 0, null);
    }
}
