package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a write. A seed, {@code tagMask} or {@code ttlMs} of 0 means that the field is not sent.
 * Only a forget-all has a {@code filter}, which has no time condition.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Mutation(
        Kind kind,
        String id,
        int textSeed,
        int tagMask,
        int vectorSeed,
        int metadataSeed,
        int ttlMs,
        @Nullable Long ifVersion,
        @Nullable Filter filter) {

    /** The operation. */
    public enum Kind {
        REMEMBER,
        UPDATE,
        FORGET,
        FORGET_ALL
    }

    public Mutation(
            Kind kind,
            String id,
            int textSeed,
            int tagMask,
            int vectorSeed,
            int metadataSeed,
            int ttlMs,
            @Nullable Long ifVersion) {
        this(kind, id, textSeed, tagMask, vectorSeed, metadataSeed, ttlMs, ifVersion, null);
    }

    public static Mutation createForget(String id, @Nullable Long ifVersion) {
        return new Mutation(Kind.FORGET, id, 0, 0, 0, 0, 0, ifVersion);
    }

    public static Mutation createForgetAll() {
        return createForgetAll(0, null);
    }

    public static Mutation createForgetAll(int tagMask, @Nullable Filter filter) {
        return new Mutation(Kind.FORGET_ALL, "", 0, tagMask, 0, 0, 0, null, filter);
    }
}
