package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What came back for an attempt. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Reply.Acknowledged.class, name = "ack"),
    @JsonSubTypes.Type(value = Reply.Recalled.class, name = "result"),
    @JsonSubTypes.Type(value = Reply.Listed.class, name = "names"),
    @JsonSubTypes.Type(value = Reply.Redirected.class, name = "moved"),
    @JsonSubTypes.Type(value = Reply.Failed.class, name = "error"),
    @JsonSubTypes.Type(value = Reply.Malformed.class, name = "malformed"),
    @JsonSubTypes.Type(value = Reply.Missing.class, name = "missing")
})
public sealed interface Reply {
    /** A saved write. */
    record Acknowledged(long epoch, long index, long count) implements Reply {}

    /** The result of a recall in one namespace. A count has no {@code memories}; otherwise {@code count} is their number. */
    record Recalled(long index, @Nullable String cursor, List<ObservedMemory> memories, long count) implements Reply {
        public Recalled(long index, @Nullable String cursor, List<ObservedMemory> memories) {
            this(index, cursor, memories, memories.size());
        }

        public static Recalled ofCount(long index, long count) {
            return new Recalled(index, null, List.of(), count);
        }
    }

    /** A page of namespace names. */
    record Listed(long index, @Nullable String cursor, List<String> names) implements Reply {}

    /** {@code MOVED} to the node {@code target}. */
    record Redirected(int target) implements Reply {
        /** The {@code target} of HTTP's {@code WRONG_CLUSTER}. */
        public static final int OTHER_CLUSTER = 0;
    }

    /** A documented error. */
    record Failed(FailureCode code) implements Reply {}

    /** A reply that the API does not allow for a valid request. */
    record Malformed(String description) implements Reply {}

    /** The connection failed or timed out after the request may have been sent. */
    record Missing(String reason) implements Reply {}

    default boolean hasCode(FailureCode code) {
        return this instanceof Failed failed && failed.code() == code;
    }

    /** Returns whether the node claims that this attempt has no effect, now or later. */
    default boolean isRefusal() {
        return this instanceof Redirected
                || (this instanceof Failed failed && failed.code().isRefusal());
    }

    /** Returns whether this attempt may or may not take effect. */
    default boolean isUnknown() {
        return this instanceof Missing || this instanceof Malformed || hasCode(FailureCode.OUTCOME_UNKNOWN);
    }

    /** Returns whether the node gave neither an answer nor a redirect. */
    default boolean isUnavailable() {
        return !isFinal() && !(this instanceof Redirected);
    }

    /** Returns whether a retry cannot give more information. */
    default boolean isFinal() {
        return !isRefusal() && !isUnknown();
    }

    /** Returns whether this is a write's result, which every repeat of its request id must return. */
    default boolean isWriteResult() {
        return this instanceof Acknowledged || hasCode(FailureCode.NOT_FOUND) || hasCode(FailureCode.VERSION_MISMATCH);
    }
}
