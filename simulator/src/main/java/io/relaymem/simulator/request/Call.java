package io.relaymem.simulator.request;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.request.RecallCondition;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.model.Memory;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request on a {@link SimulatedConnection}. */
public final class Call {
    /** What the client receives. */
    public sealed interface Reply {}

    /** The index of a write, or the index and the memories of a recall. */
    public record Served(long index, List<Memory> memories) implements Reply {}

    /** A write that belongs at the leader. */
    public record Redirected(int leaderId) implements Reply {}

    /** An error. */
    public record Failed(ErrorCode code) implements Reply {}

    final Request request;
    final String namespace;

    long executionNanos = 10 * EventQueue.MICROSECOND;
    int paddingBytes;

    @Nullable
    RecallCondition condition;

    Consumer<Reply> listener = _ -> {};

    /** Whether the condition keeps the request open after the reply that is encoded next. */
    boolean provisional;

    // Both are on the node's clock.
    long sentNanos;
    long answeredNanos;

    @Nullable
    Reply reply;

    public Call(Request request) {
        this.request = request;
        namespace = Memory.toText(request.namespace());
    }

    /** Sets how long this recall occupies its loop. */
    public Call withExecutionTime(long durationNanos) {
        executionNanos = durationNanos;
        return this;
    }

    /** Makes this recall's reply too large and too slow for the loop, if it has a memory. */
    public Call withLargeReply() {
        paddingBytes = 65 << 10;
        return withExecutionTime(300 * EventQueue.MICROSECOND);
    }

    /** Lets {@code recallCondition} decide instead of the replica. {@code replyListener} also receives provisional replies. */
    public Call withCondition(RecallCondition recallCondition, Consumer<Reply> replyListener) {
        condition = recallCondition;
        listener = replyListener;
        return this;
    }

    public boolean isAnswered() {
        return reply != null;
    }

    public Reply getReply() {
        return Objects.requireNonNull(reply);
    }

    public long getLatencyNanos() {
        return answeredNanos - sentNanos;
    }

    RequestKind getKind() {
        return switch (request) {
            case WriteRequest _ -> RequestKind.BATCH;
            case RecallRequest.ListNamespaces _ -> RequestKind.NAMESPACES;
            case RecallRequest _ -> RequestKind.LIST;
        };
    }

    @Override
    public String toString() {
        return getKind() + " on '" + namespace + "', sent at " + sentNanos + " ns";
    }
}
