package io.relaymem.bench.relaymem;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.FilterJson;
import io.relaymem.bench.spi.Completion;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.AttemptError;
import io.relaymem.client.core.OperationJson;
import io.relaymem.client.core.OutputBuffer;
import io.relaymem.client.core.Protocol;
import io.relaymem.client.core.RecallReply;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The HTTP form of the requests that the generator sends, under the Java client's routing and retries. */
final class HttpProtocol implements Protocol {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** A longer successful reply is a page of memories or namespaces. */
    private static final int MAX_SHORT_REPLY_BYTES = 256;

    private final RecallReply reply = new RecallReply();
    private final String authorizationHeader;
    private final boolean decodeMemories;

    /** Without {@code decodeMemories}, a long reply yields no memories, because parsing it costs more than serving it. */
    HttpProtocol(ClientOptions options, boolean decodeMemories) {
        this.decodeMemories = decodeMemories;
        String token = options.credentials().token();
        authorizationHeader = token == null ? "" : "Authorization: Bearer " + token + "\r\n";
    }

    @Override
    public void initializePipeline(ChannelPipeline pipeline, ReplyListener listener) {
        pipeline.addLast(new HttpResponseDecoder(), new HttpObjectAggregator(MAX_REPLY_BYTES), new Decoder(listener));
    }

    @Override
    public boolean isWriteForwarded() {
        return true;
    }

    @Override
    public void encodeRequest(Request request, InetSocketAddress node, OutputBuffer output) {
        ObjectNode json = JSON.createObjectNode();
        String operation = putFields(request, json);
        byte[] body = json.toString().getBytes(UTF_8);
        String header = "POST /v1/" + operation + " HTTP/1.1\r\n" + authorizationHeader + "Host: "
                + Addresses.formatAddress(node) + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length
                + "\r\n\r\n";
        output.appendBytes(header.getBytes(US_ASCII));
        output.appendBytes(body);
    }

    /** Returns the name of the operation. */
    private static String putFields(Request request, ObjectNode json) {
        OperationJson.putText(
                json, request instanceof RecallRequest.ListNamespaces ? "prefix" : "namespace", request.namespace());
        if (request instanceof RecallRequest recall && recall.withVector()) {
            json.put("with_vector", true);
        }
        return switch (request) {
            case WriteRequest write -> {
                OperationJson.putText(json, "request_id", write.requestId());
                if (write.operations().size() > 1) {
                    json.set("operations", OperationJson.encodeOperations(write.operations()));
                    yield "batch";
                }
                json.setAll(OperationJson.encodeFields(write.operations().getFirst()));
                yield OperationJson.getName(write.operations().getFirst());
            }
            case RecallRequest.Get get -> {
                OperationJson.putText(json, "id", get.id());
                yield "get";
            }
            case RecallRequest.ListByTags list -> {
                json.put("limit", list.limit()).set("tags", OperationJson.encodeTags(list.tags()));
                putFilter(json, list.filter());
                yield "list";
            }
            case RecallRequest.Search search -> {
                json.put("k", search.k()).putPOJO("vector", search.vector());
                if (search.query() != null) {
                    json.put("query", new String(search.query(), UTF_8));
                }
                if (!search.tags().isEmpty()) {
                    json.set("tags", OperationJson.encodeTags(search.tags()));
                }
                putFilter(json, search.filter());
                yield "search";
            }
            case RecallRequest.Count count -> {
                putFilter(json, count.filter());
                yield "count";
            }
            case RecallRequest.AcrossNamespaces _, RecallRequest.ListByTime _ ->
                throw new IllegalArgumentException("no workload recalls across namespaces or by time");
            case RecallRequest.ListNamespaces listing -> {
                json.put("limit", listing.limit());
                yield "namespaces";
            }
        };
    }

    private static void putFilter(ObjectNode json, @Nullable Filter filter) {
        if (filter != null) {
            json.putRawValue("filter", new RawValue(new String(FilterJson.encodeFilter(filter), UTF_8)));
        }
    }

    private static byte[] encodeText(JsonNode text) {
        return text.asText().getBytes(UTF_8);
    }

    /** Decodes the responses of one connection, which arrive in request order. */
    private final class Decoder extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final ReplyListener listener;
        private long nextSequence;

        Decoder(ReplyListener listener) {
            this.listener = listener;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            listener.onReady();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
            long sequence = nextSequence++;
            if (!decodeMemories
                    && response.status().equals(HttpResponseStatus.OK)
                    && response.content().readableBytes() > MAX_SHORT_REPLY_BYTES) {
                reply.reset(Completion.NO_INDEX);
                listener.onRecalled(sequence, reply);
                return;
            }
            JsonNode body = JSON.readTree(ByteBufUtil.getBytes(response.content()));
            if (body.has("error")) {
                JsonNode error = body.get("error");
                listener.onRefused(
                        sequence,
                        new AttemptError(
                                ErrorCode.valueOf(error.required("code").asText()),
                                error.path("message").asText(),
                                error.path("retry_after_ms").asLong()));
            } else if (!body.has("epoch")) {
                reply.reset(body.required("index").asLong());
                body.path("memories").forEach(this::addMemory);
                listener.onRecalled(sequence, reply);
            } else {
                listener.onWritten(
                        sequence,
                        new WriteResult(
                                body.required("epoch").asLong(),
                                body.required("index").asLong(),
                                body.required("count").asInt()));
            }
        }

        private void addMemory(JsonNode memory) {
            reply.addMemory(
                    encodeText(memory.path("id")),
                    memory.path("version").asLong(),
                    encodeText(memory.path("text")),
                    memory.path("tags")
                            .valueStream()
                            .map(HttpProtocol::encodeText)
                            .toList(),
                    memory.path("score").asDouble(Double.NaN));
        }
    }
}
