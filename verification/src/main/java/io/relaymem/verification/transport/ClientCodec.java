package io.relaymem.verification.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.client.Memory;
import io.relaymem.client.Recall;
import io.relaymem.client.core.RecallReply;
import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates recalls into the Java client's requests, and its outcomes into replies. */
public final class ClientCodec {
    private ClientCodec() {}

    public static RecallRequest createRequest(RecallCall call) {
        byte[] namespace = call.namespace().getBytes(UTF_8);
        long minIndex = call.isLinearizable() ? RecallRequest.LINEARIZABLE : call.minIndex();
        Filter filter = call.query().filter() == null
                ? null
                : JsonRequestParser.parseFilter(
                        JsonCodec.encodeFilter(call.query().filter()).toString().getBytes(UTF_8));
        return switch (call.query()) {
            case Query.ById get ->
                new RecallRequest.Get(namespace, get.id().getBytes(UTF_8), minIndex, call.withVector());
            case Query.ByTags list ->
                new RecallRequest.ListByTags(
                        namespace,
                        encodeTags(list.tagMask()),
                        filter,
                        list.limit(),
                        list.after() == null ? null : list.after().cursor().getBytes(UTF_8),
                        minIndex,
                        call.withVector());
            case Query.ByVector search ->
                new RecallRequest.Search(
                        namespace,
                        Contents.createVector(search.vectorSeed()),
                        search.limit(),
                        encodeTags(search.tagMask()),
                        filter,
                        Objects.requireNonNullElse(search.minScore(), Double.NEGATIVE_INFINITY),
                        minIndex,
                        call.withVector());
            case Query.ByText search ->
                new RecallRequest.Search(
                        namespace,
                        search.text().getBytes(UTF_8),
                        new float[0],
                        search.limit(),
                        encodeTags(search.tagMask()),
                        filter,
                        Double.NEGATIVE_INFINITY,
                        minIndex,
                        call.withVector());
            case Query.Count count -> new RecallRequest.Count(namespace, encodeTags(count.tagMask()), filter, minIndex);
            case Query.Namespaces page ->
                new RecallRequest.ListNamespaces(
                        namespace,
                        page.limit(),
                        page.cursor() == null ? null : page.cursor().getBytes(UTF_8),
                        minIndex);
        };
    }

    private static List<byte[]> encodeTags(int tagMask) {
        return Contents.createTags(tagMask).stream()
                .map(tag -> tag.getBytes(UTF_8))
                .toList();
    }

    public static Reply convertResult(RecallCall call, RecallReply reply) {
        return switch (call.query()) {
            case Query.Count _ -> Reply.Recalled.ofCount(reply.getIndex(), reply.getMatchCount());
            case Query.Namespaces _ -> new Reply.Listed(reply.getIndex(), reply.getCursor(), reply.copyNamespaces());
            default ->
                new Reply.Recalled(
                        reply.getIndex(),
                        reply.getCursor(),
                        Recall.copyOf(reply).memories().stream()
                                .map(ClientCodec::convertMemory)
                                .toList());
        };
    }

    private static ObservedMemory convertMemory(Memory memory) {
        ObservedMemory.Times times = new ObservedMemory.Times(
                toEpochMs(memory.createdAt()), toEpochMs(memory.updatedAt()), toEpochMs(memory.expiresAt()));
        return new ObservedMemory(
                memory.id(),
                memory.version(),
                Contents.hashContent(memory.text(), memory.tags(), memory.metadata()),
                Arrays.hashCode(memory.vector()),
                memory.score(),
                memory.createdAt() == null ? null : times);
    }

    private static long toEpochMs(@Nullable Instant time) {
        return time == null ? 0 : time.toEpochMilli();
    }

    public static Reply convertFailure(ErrorCode code, String message) {
        try {
            return new Reply.Failed(FailureCode.valueOf(code.name()));
        } catch (IllegalArgumentException _) {
            return new Reply.Malformed(code + " " + message);
        }
    }
}
