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

    StdioSession(McpJsonMapper mapper) {
        super(mapper, new MessageFilter(mapper, System.in, System.out), System.out);
    }

    @Override
    public void setSessionFactory(McpServerSession.Factory factory) {
        super.setSessionFactory(transport -> factory.create(new ObservedTransport(transport, closed::countDown)));
    }

    void waitUntilClosed() throws InterruptedException {
        closed.await();
    }

    private record ObservedTransport(McpServerTransport delegate, Runnable onClosed) implements McpServerTransport {
        @Override
        public Mono<Void> closeGracefully() {
            return delegate.closeGracefully().doFinally(_ -> onClosed.run());
        }

        @Override
        public Mono<Void> sendMessage(JSONRPCMessage message) {
            return delegate.sendMessage(message);
        }

        @Override
        public <T> T unmarshalFrom(Object data, TypeRef<T> type) {
            return delegate.unmarshalFrom(data, type);
        }
    }
}
