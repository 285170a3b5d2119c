package io.relaymem.server.connection;

import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.request.PreallocatedErrors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parsing and encoding of one large request on another thread. On an event loop, 4 MiB of JSON would take about 40 ms. */
final class BackgroundParse {
    /** After this wait, too little of the request's timeout would remain. */
    private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    final int wireBytes;
    final long receivedNanos;
    private final VectorType vectorType;

    /** Holds the request's bytes until it has run or is cancelled. */
    private volatile @Nullable Supplier<Request> parser;

    private @Nullable Request request;
    private byte @Nullable [] command;
    private RequestException error = PreallocatedErrors.OVERLOADED;

    BackgroundParse(Supplier<Request> parser, int wireBytes, long receivedNanos, VectorType vectorType) {
        this.vectorType = vectorType;
        this.parser = parser;
        this.wireBytes = wireBytes;
        this.receivedNanos = receivedNanos;
    }

    void runParser(long nowNanos) {
        Supplier<Request> currentParser = parser;
        parser = null;
        if (currentParser == null || nowNanos - receivedNanos > MAX_QUEUE_NANOS) {
            return;
        }
        try {
            request = currentParser.get();
            command = request instanceof WriteRequest write ? WriteCodec.encode(write, vectorType) : null;
        } catch (RequestException e) {
            error = e;
        }
    }

    /** Frees the bytes of a queued request, which no budget counts once its connection has closed. */
    void cancel() {
        parser = null;
    }

    /** Returns the encoding of a write, or null for a recall. */
    byte @Nullable [] getCommand() {
        return command;
    }

    /** Returns the result of {@link #runParser}, or throws its {@link RequestException}. */
    Request getRequest() {
        if (request == null) {
            throw error;
        }
        return request;
    }
}
