package io.relaymem.bench.relaymem;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.OperationJson;
import io.relaymem.client.core.OutputBuffer;
import io.relaymem.client.core.Protocol;
import io.relaymem.client.core.RecallReply;
import io.relaymem.client.core.Refusal;
import java.io.IOException;
import java.net.InetSocketAddress;

/** The HTTP form of the requests that the generator sends, under the Java client's routing and retries. */
final class HttpProtocol implements Protocol {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final RecallReply reply = new RecallReply();
    private final String authorizationHeader;

    HttpProtocol(ClientOptions options) {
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
        OperationJson.putText(json, "namespace", request.namespace());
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
                yield "list";
            }
            case RecallRequest.Search search -> {
                json.put("k", search.k()).putPOJO("vector", search.vector());
                yield "search";
            }
            default -> throw new IllegalArgumentException("the generator does not send " + request.getClass());
        };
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
            JsonNode body = JSON.readTree(ByteBufUtil.getBytes(response.content()));
            long sequence = nextSequence++;
            if (body.has("error")) {
                JsonNode error = body.get("error");
                listener.onRefused(
                        sequence,
                        new Refusal(
                                ErrorCode.valueOf(error.required("code").asText()),
                                error.path("message").asText(),
                                error.path("retry_after_ms").asLong()));
            } else if (body.has("memories")) {
                reply.reset(body.required("index").asLong());
                body.get("memories").forEach(this::addMemory);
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
