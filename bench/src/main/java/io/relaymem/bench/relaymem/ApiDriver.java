package io.relaymem.bench.relaymem;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.client.RelaymemClient;
import io.relaymem.client.core.RecallReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Sends the generator's requests as an application does: with strings, builders and futures, to a client that has its own
 * I/O threads. The checker sees only what the public results contain.
 */
final class ApiDriver implements Driver {
    private final EventLoop loop;
    private final RelaymemClient client;
    private final Runnable closeAction;
    private final RecallReply reply = new RecallReply();
    private final List<byte[]> tags = new ArrayList<>();

    ApiDriver(EventLoop loop, RelaymemClient client, Runnable closeAction) {
        this.closeAction = closeAction;
        this.loop = loop;
        this.client = client;
    }

    @Override
    public void submit(Request request, Completion completion) {
        String namespace = decodeText(request.namespace());
        if (request instanceof WriteRequest write) {
            forwardOutcome(
                    client.writeAsync(
                            namespace,
                            decodeText(write.requestId()),
                            createChange(write.operations().getFirst())),
                    completion,
                    result -> completion.onWritten(result.index(), result.count()));
        } else {
            forwardOutcome(
                    client.recallAsync(namespace, createQuery(request)),
                    completion,
                    recall -> completion.onRecalled(convertRecall(recall)));
        }
    }

    private <T> void forwardOutcome(CompletableFuture<T> future, Completion completion, Consumer<T> onSuccess) {
        var _ = future.whenComplete((result, failure) -> loop.execute(() -> {
            if (failure == null) {
                onSuccess.accept(result);
            } else {
                Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                completion.onFailed(
                        cause instanceof RequestException refusal ? refusal.getCode() : ErrorCode.OUTCOME_UNKNOWN,
                        String.valueOf(cause));
            }
        }));
    }

    private static Change createChange(Operation operation) {
        if (operation instanceof Operation.Forget forget) {
            return Change.forget(decodeText(forget.id()));
        }
        Operation.Remember remember = (Operation.Remember) operation;
        Change change = Change.remember(decodeText(remember.id()), decodeText(remember.text()))
                .withTags(decodeTags(remember.tags()));
        if (remember.vector() != null) {
            change = change.withVector(remember.vector());
        }
        return remember.ttlMs() == Operation.NO_TTL ? change : change.withTtl(Duration.ofMillis(remember.ttlMs()));
    }

    private static Query createQuery(Request request) {
        return switch (request) {
            case RecallRequest.Get get -> Query.get(decodeText(get.id()));
            case RecallRequest.ListByTags list ->
                Query.list().withTags(decodeTags(list.tags())).withLimit(list.limit());
            case RecallRequest.Search search -> {
                Query query = search.query() == null
                        ? Query.search(search.vector())
                        : Query.search(new String(search.query(), UTF_8), search.vector());
                query = query.withLimit(search.k());
                yield search.tags().isEmpty() ? query : query.withTags(decodeTags(search.tags()));
            }
            default -> throw new IllegalArgumentException("client=api cannot send " + request);
        };
    }

    /** All written texts are ASCII without a question mark, so any other character still differs. Latin-1 needs no scan. */
    private RecallReply convertRecall(Recall recall) {
        reply.reset(recall.index());
        for (Memory memory : recall.memories()) {
            tags.clear();
            for (String tag : memory.tags()) {
                tags.add(tag.getBytes(ISO_8859_1));
            }
            Double score = memory.score();
            reply.addMemory(
                    memory.id().getBytes(ISO_8859_1),
                    memory.version(),
                    memory.text().getBytes(ISO_8859_1),
                    tags,
                    score == null ? Double.NaN : score);
        }
        return reply;
    }

    private static String[] decodeTags(List<byte[]> encodedTags) {
        String[] names = new String[encodedTags.size()];
        Arrays.setAll(names, index -> decodeText(encodedTags.get(index)));
        return names;
    }

    private static String decodeText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    @Override
    public void close() {
        closeAction.run();
    }
}
