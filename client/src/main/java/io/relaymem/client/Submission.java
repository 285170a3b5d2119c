package io.relaymem.client;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.client.core.Callback;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.RecallReply;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** One request for the cluster that owns {@code slot}. Its outcome completes {@code future}. */
record Submission<T>(Request request, int slot, CompletableFuture<T> future, Class<T> resultType) implements Callback {
    void submitTo(ClientCore core) {
        try {
            core.submitRequest(request, slot, this);
        } catch (RuntimeException | Error e) {
            // The other requests of the batch must still be submitted. This one may already be queued.
            future.completeExceptionally(
                    request instanceof WriteRequest
                            ? new RequestException(ErrorCode.OUTCOME_UNKNOWN, "the write may have been applied; " + e)
                            : e);
        }
    }

    @Override
    public void onWritten(WriteResult result) {
        future.complete(resultType.cast(result));
    }

    @Override
    public void onRecalled(RecallReply reply) {
        try {
            future.complete(resultType.cast(
                    request.hasSlot()
                            ? copyResult(reply)
                            : new ClusterResult(
                                    copyResult(reply),
                                    reply.getServedSlots(),
                                    Objects.requireNonNull(reply.getSource()))));
        } catch (RuntimeException | Error e) {
            // The call has finished, so no timeout would complete the future.
            future.completeExceptionally(e);
        }
    }

    @Override
    public void onOutOfMemory(OutOfMemoryError error) {
        future.completeExceptionally(error);
    }

    private Object copyResult(RecallReply reply) {
        return switch (request) {
            case RecallRequest.Count _ -> new Count(reply.getIndex(), reply.getMatchCount());
            case RecallRequest.ListNamespaces _ -> new NamespacePage(reply.copyNamespaces(), reply.getCursor());
            case RecallRequest.AcrossNamespaces _ -> PrefixRecall.copyOf(reply);
            default -> Recall.copyLazily(reply);
        };
    }

    @Override
    public void onFailed(ErrorCode code, String message) {
        future.completeExceptionally(new RequestException(code, message));
    }
}
