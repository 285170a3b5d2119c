package io.relaymem.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.netty.util.ByteProcessor;
import io.netty.util.ReferenceCountUtil;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the requests of one connection. It calls Netty's decoder itself, because in a pipeline that decoder passes on
 * every request of a read, even after the connection is saturated.
 */
final class HttpRequestReader {
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_HEADER_COUNT = 100;

    /** The decoder keeps a buffer for the longest line that it has seen, so it is replaced after a larger head. */
    private static final int MAX_RETAINED_HEAD_BYTES = 2 << 10;

    private static final byte[] NO_BYTES = new byte[0];
    private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)https?://([^/?]+)/?(.*)");

    private final List<Object> decodedParts = new ArrayList<>();
    private Decoder decoder = new Decoder();
    private State state = State.IDLE;
    private @Nullable HttpRequest head;
    private int headBytes;
    private byte[] body = NO_BYTES;
    private int bodyLength;

    enum Event {
        /** The headers are complete. */
        HEAD,
        /** A chunked body has exceeded the limit, and the caller must skip it. */
        BODY_TOO_LARGE,
        /** The body is complete, and the caller must take it. */
        REQUEST,
        /** A skipped body has ended. */
        SKIPPED_REQUEST,
        INCOMPLETE
    }

    private enum State {
        IDLE,
        HEAD,
        BODY,
        SKIPPED_BODY
    }

    /** Consumes input up to the next event. Throws {@link RequestException} if it cannot be parsed any further. */
    Event readNext(ByteBuf input) {
        while (!decodedParts.isEmpty() || decodeParts(input)) {
            HttpObject part = (HttpObject) decodedParts.removeFirst();
            try {
                Event event = addPart(part);
                if (event != Event.INCOMPLETE) {
                    return event;
                }
            } finally {
                ReferenceCountUtil.release(part);
            }
        }
        return Event.INCOMPLETE;
    }

    HttpRequest getHead() {
        return Objects.requireNonNull(head);
    }

    /** Ends the current request, and returns its body. */
    byte[] takeBody() {
        byte[] content = bodyLength == body.length ? body : Arrays.copyOf(body, bodyLength);
        discardRequest();
        return content;
    }

    /** Discards the current request's body as it arrives. */
    void skipBody() {
        clearBody();
        state = State.SKIPPED_BODY;
    }

    void discardRequest() {
        if (headBytes > MAX_RETAINED_HEAD_BYTES) {
            decoder = new Decoder();
        }
        clearBody();
        decoder.headerCount = 0;
        head = null;
        headBytes = 0;
        state = State.IDLE;
    }

    boolean hasPartialRequest() {
        return state != State.IDLE;
    }

    long getBufferedBytes() {
        return (long) headBytes + body.length;
    }

    private void clearBody() {
        body = NO_BYTES;
        bodyLength = 0;
    }

    /** Returns whether a part was decoded. */
    private boolean decodeParts(ByteBuf input) {
        if (state == State.IDLE && !beginHead(input)) {
            return false;
        }
        int consumedBytes;
        do {
            consumedBytes = decoder.decodeStep(input, decodedParts);
            headBytes += state == State.HEAD ? consumedBytes : 0;
        } while (decodedParts.isEmpty() && consumedBytes > 0);
        return !decodedParts.isEmpty();
    }

    /** Skips the empty lines that some clients send after a body, and returns whether a request follows. */
    private boolean beginHead(ByteBuf input) {
        int startIndex = input.forEachByte(ByteProcessor.FIND_NON_CRLF);
        input.readerIndex(startIndex < 0 ? input.writerIndex() : startIndex);
        state = startIndex < 0 ? State.IDLE : State.HEAD;
        return state == State.HEAD;
    }

    private Event addPart(HttpObject part) {
        if (part.decoderResult().isFailure()) {
            throw createMalformed(part.decoderResult().cause());
        }
        if (part instanceof HttpRequest request) {
            convertAbsoluteTarget(request);
            head = request;
            state = State.BODY;
            return Event.HEAD;
        }
        if (state == State.BODY && !appendToBody(((HttpContent) part).content())) {
            return Event.BODY_TOO_LARGE;
        }
        if (!(part instanceof LastHttpContent)) {
            return Event.INCOMPLETE;
        }
        if (state == State.BODY) {
            return Event.REQUEST;
        }
        discardRequest();
        return Event.SKIPPED_REQUEST;
    }

    /** A server must accept a URL as the target, whose authority then replaces the Host header (RFC 9112, 3.2.2). */
    private static void convertAbsoluteTarget(HttpRequest request) {
        if (request.uri().startsWith("/")) {
            return;
        }
        Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
        if (target.matches()) {
            request.setUri("/" + target.group(2)).headers().set(HttpHeaderNames.HOST, target.group(1));
        }
    }

    /** Grows with the bytes that have arrived, not with the announced length. Returns false at the limit. */
    private boolean appendToBody(ByteBuf content) {
        int newLength = bodyLength + content.readableBytes();
        if (newLength > Limits.MAX_REQUEST_BYTES) {
            return false;
        }
        if (newLength > body.length) {
            body = Arrays.copyOf(body, Math.clamp(2L * body.length, newLength, Limits.MAX_REQUEST_BYTES));
        }
        content.getBytes(content.readerIndex(), body, bodyLength, content.readableBytes());
        bodyLength = newLength;
        return true;
    }

    private static RequestException createMalformed(Throwable cause) {
        ErrorCode code = cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_ARGUMENT;
        return new RequestException(code, "malformed HTTP request: " + cause.getMessage());
    }

    /** Also limits the number of headers, because each occupies far more memory than its bytes. */
    private static final class Decoder extends HttpRequestDecoder {
        private int headerCount;

        Decoder() {
            super(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES).setMaxChunkSize(Limits.MAX_REQUEST_BYTES));
        }

        /** Returns the number of bytes consumed. */
        int decodeStep(ByteBuf input, List<Object> parts) {
            int startIndex = input.readerIndex();
            try {
                if (input.isReadable()) {
                    decode(/* ctx= */ null, input, parts);
                }
            } catch (Exception e) {
                throw createMalformed(e);
            }
            return input.readerIndex() - startIndex;
        }

        @Override
        protected AsciiString splitHeaderName(byte[] line, int start, int length) {
            if (++headerCount > MAX_HEADER_COUNT) {
                throw new TooLongHttpHeaderException("more than " + MAX_HEADER_COUNT + " headers");
            }
            return super.splitHeaderName(line, start, length);
        }
    }
}
