package io.relaymem.server.request;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.query.ListCursor;
import io.relaymem.server.reply.ReplyFormat;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A recall that waits for its read barrier and then for its execution. */
final class PendingRecall extends PendingRequest implements ReadSubmission {
    final RecallRequest request;

    @Nullable
    Refusal refusal;

    /** Whether the recall has passed its barrier and waits only for the execution of its predecessor. */
    boolean deferred;

    private long minIndex;

    PendingRecall(
            ClientConnection connection, RequestKind kind, RecallRequest request, ReplyFormat format, int wireBytes) {
        super(connection, kind, request, format, wireBytes);
        this.request = request;
        this.minIndex = ListCursor.computeMinIndex(request);
    }

    /** Raises {@code min_index} to {@code index}. A linearizable recall includes every answered write without that. */
    void requireIndex(long index) {
        if (minIndex >= 0) {
            minIndex = Math.max(minIndex, index);
        }
    }

    @Override
    public long getMinIndex() {
        return minIndex;
    }

    @Override
    public boolean namesIndex(LongPredicate condition) {
        return ListCursor.namesIndex(request, condition);
    }

    @Override
    public void allow() {
        connection.processor.addCompletion(this);
    }

    @Override
    public void refuse(Refusal reason) {
        refusal = reason;
        connection.processor.addCompletion(this);
    }
}
