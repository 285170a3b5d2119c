package io.relaymem.mcp;

import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.TypeRef;
import io.modelcontextprotocol.server.transport.StdioServerTransportProvider;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import io.modelcontextprotocol.spec.McpServerSession;
import io.modelcontextprotocol.spec.McpServerTransport;
import java.util.concurrent.CountDownLatch;
import reactor.core.publisher.Mono;

/** The SDK's transport on standard input and output, with a way to wait for its end, so that the process can exit. */
final class StdioSession extends StdioServerTransportProvider {
    private final CountDownLatch closed = new CountDownLatch(1);
    private final MessageFilter filter;

    StdioSession(McpJsonMapper mapper) {
        this(mapper, new MessageFilter(mapper, System.in, System.out));
    }

    private StdioSession(McpJsonMapper mapper, MessageFilter input) {
        super(mapper, input, System.out);
        filter = input;
    }

    @Override
    public void setSessionFactory(McpServerSession.Factory factory) {
        super.setSessionFactory(
                transport -> factory.create(new ObservedTransport(transport, filter, closed::countDown)));
    }

    void waitUntilClosed() throws InterruptedException {
        closed.await();
        if (!filter.isDrained()) {
            throw new IllegalStateException("the session ended with unanswered requests");
        }
    }

    private record ObservedTransport(McpServerTransport delegate, MessageFilter filter, Runnable onClosed)
            implements McpServerTransport {
        @Override
        public Mono<Void> closeGracefully() {
            return delegate.closeGracefully().doFinally(_ -> onClosed.run());
        }

        @Override
        public Mono<Void> sendMessage(JSONRPCMessage message) {
            return Mono.fromCallable(() -> {
                        filter.writeMessage(message);
                        return message;
                    })
                    .then();
        }

        @Override
        public <T> T unmarshalFrom(Object data, TypeRef<T> type) {
            return delegate.unmarshalFrom(data, type);
        }
    }
}
