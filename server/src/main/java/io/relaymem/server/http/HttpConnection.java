package io.relaymem.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.connection.ClientConnection;
import io.relaymem.server.connection.RequestProcessor;
import io.relaymem.server.fleet.FleetRouter;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.ReplyQueue;
import io.relaymem.server.security.ClientIdentity;
import io.relaymem.server.security.ClientSecurity;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One client connection on the HTTP port: checks and routes its requests. */
public final class HttpConnection extends ClientConnection {

    private static final Map<String, RequestKind> DATA_PATHS = Arrays.stream(RequestKind.values())
            .collect(Collectors.toUnmodifiableMap(kind -> "/v1/" + kind.getLabel(), kind -> kind));

    private final NodeConfig config;
    private final EndpointAccess access;
    private final OperatorEndpoints operatorEndpoints;
    private final @Nullable FleetRouter fleet;

    private final HttpRequestReader reader = new HttpRequestReader();
    private String path = "";

    /** Whether {@link #reader} holds a complete operator command, which waits for the earlier requests. */
    private boolean hasWaitingCommand;

    private HttpConnection(
            SocketChannel channel,
            RequestProcessor processor,
            NodeConfig config,
            OperatorEndpoints operatorEndpoints,
            @Nullable FleetRouter fleet,
            ClientIdentity identity) {
        super(channel, processor, identity);
        this.config = config;
        this.operatorEndpoints = operatorEndpoints;
        this.fleet = fleet;
        access = new EndpointAccess(config, identity, operatorEndpoints);
    }

    public static void initializeChannel(
            SocketChannel channel,
            RequestProcessor processor,
            NodeConfig config,
            OperatorEndpoints operatorEndpoints,
            @Nullable FleetRouter fleet,
            ClientSecurity security) {
        ClientIdentity identity = security.acceptClient(channel, processor.getLoop(), new HttpFormat(false, false));
        channel.pipeline().addLast(new HttpConnection(channel, processor, config, operatorEndpoints, fleet, identity));
    }

    @Override
    protected void decodeRequests(ByteBuf input) {
        while (acceptsRequests()) {
            switch (hasWaitingCommand ? HttpRequestReader.Event.REQUEST : reader.readNext(input)) {
                case HEAD -> beginRequest(reader.getHead());
                case BODY_TOO_LARGE -> refuseOversizedBody(reader.getHead());
                case REQUEST -> {
                    hasWaitingCommand = !DATA_PATHS.containsKey(path) && pauseUntilAnswered();
                    if (!hasWaitingCommand) {
                        finishRequest(reader.getHead(), reader.takeBody());
                    }
                }
                case SKIPPED_REQUEST -> recordInputProgress();
                case INCOMPLETE -> {
                    return;
                }
            }
        }
    }

    @Override
    protected boolean hasPartialRequest() {
        return reader.hasPartialRequest();
    }

    @Override
    protected long getPartialRequestBytes() {
        return reader.getBufferedBytes();
    }

    @Override
    protected void discardPartialRequest() {
        reader.discardRequest();
    }

    @Override
    protected ReplyFormat createFinalFormat() {
        return new HttpFormat(false, false);
    }

    private void beginRequest(HttpRequest request) {

        path = new QueryStringDecoder(request.uri()).rawPath();
        try {
            access.checkHeaders(path, request.headers());
        } catch (RequestException e) {
            refuseBeforeBody(request, e);
            return;
        }
        if (HttpUtil.getContentLength(request, 0L) > Limits.MAX_REQUEST_BYTES) {
            refuseOversizedBody(request);
        } else if (HttpUtil.is100ContinueExpected(request)) {
            completeReply(
                    reserveReply(createFormat(request)), buffer -> buffer.writeText("HTTP/1.1 100 Continue\r\n\r\n"));
        }
    }

    private void refuseOversizedBody(HttpRequest request) {
        refuseBeforeBody(request, RequestErrors.createTooLarge("the request body", Limits.MAX_REQUEST_BYTES, "bytes"));
    }

    /** The connection stays usable only if the client is certain to send the body, which is then discarded. */
    private void refuseBeforeBody(HttpRequest request, RequestException error) {
        reader.skipBody();
        if (HttpUtil.is100ContinueExpected(request)) {
            HttpUtil.setKeepAlive(request, false);
        }
        HttpFormat format = createFormat(request);
        sendError(format, error);
        if (!format.keepAlive()) {
            closeAfterReplies();
        }
    }

    private void finishRequest(HttpRequest request, byte[] content) {
        recordInputProgress();
        HttpFormat format = createFormat(request);
        try {
            routeRequest(request, content, format);
        } catch (RequestException e) {
            sendError(format, e);
        }
        if (!format.keepAlive()) {
            closeAfterReplies();
        }
    }

    private void routeRequest(HttpRequest request, byte[] content, HttpFormat format) {

        RequestKind kind = DATA_PATHS.get(path);
        HttpMethod method = kind != null ? HttpMethod.POST : operatorEndpoints.findMethod(path);
        if (method == null) {
            throw new RequestException(ErrorCode.NOT_FOUND, "unknown path " + RequestErrors.quoteValue(path));
        }
        if (!method.equals(format.headOnly() ? HttpMethod.GET : request.method())) {
            countImmediateReply();
            String error =
                    HttpFormat.formatError(ErrorCode.INVALID_ARGUMENT, "the method for " + path + " must be " + method);
            createExchange(format).sendResponse(405, HttpFormat.JSON_HEADERS + "Allow: " + method + "\r\n", error);
        } else if (method.equals(HttpMethod.POST)
                && !new QueryStringDecoder(request.uri()).rawQuery().isEmpty()) {
            // A condition in the query string would be ignored.
            throw RequestErrors.createInvalid(path + " takes no query string; give every field in the body");
        } else if (kind == null) {
            access.checkOperatorEndpoint(path);
            countImmediateReply();
            HttpExchange exchange = createExchange(format);
            exchange.setBearerToken(EndpointAccess.findBearerToken(request.headers()));
            if (!access.allowsResponseBody(request.headers())) {
                exchange.omitBody();
            }
            operatorEndpoints.handleRequest(path, content, exchange);
            // These replies are large and arrive later, so a pipeline of them would bypass the limit on reply bytes.
            pauseUntilAnswered();
        } else if (content.length > MAX_LOOP_PARSE_BYTES) {
            int wireBytes = content.length;
            parseInBackground(
                    format,
                    wireBytes,
                    () -> parseBody(kind, content),
                    parsed -> submitDataRequest(kind, parsed, format, wireBytes));
        } else {
            submitDataRequest(kind, parseBody(kind, content), format, content.length);
        }
    }

    private Request parseBody(RequestKind kind, byte[] content) {
        return JsonRequestParser.parseRequest(kind, content, config.settings().dimension());
    }

    private void submitDataRequest(RequestKind kind, Request request, HttpFormat format, int wireBytes) {
        identity.checkAccess(request.namespace(), kind.isWrite());
        if (fleet != null && fleet.isForOtherCluster(kind, request.namespace())) {
            var _ = redirectToOwner(reserveReply(format), format, request.namespace());
            return;
        }
        getProcessor().admitRequest(this, kind, request, format, wireBytes);
    }

    @Override
    public boolean redirectToOwner(ReplyQueue.Slot slot, ReplyFormat format, byte[] namespace) {
        if (fleet == null || !(format instanceof HttpFormat httpFormat)) {
            return false;
        }
        fleet.findOwner(namespace, getProcessor().getLoop(), owner -> {
            if (owner == null) {
                completeWithError(slot, format, FleetRouter.SLOT_IN_TRANSIT);
            } else {
                getProcessor().getCounters().countError(ErrorCode.WRONG_CLUSTER);
                completeReply(
                        slot, buffer -> WrongClusterResponse.encodeResponse(buffer, httpFormat, namespace, owner));
            }
        });
        return true;
    }

    private HttpExchange createExchange(HttpFormat format) {
        return new HttpExchange(this, getProcessor().getLoop(), format);
    }

    private static HttpFormat createFormat(HttpRequest request) {
        return new HttpFormat(HttpUtil.isKeepAlive(request), request.method().equals(HttpMethod.HEAD));
    }
}
