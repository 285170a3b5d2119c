package io.relaymem.server.security;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import io.netty.util.ReferenceCountUtil;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Precedes the TLS handler, and reports a client's {@code close_notify} as the end of its input, so that its open requests
 * are still answered. BoringSSL supports this half-close, but Netty's engine would close its output too.
 */
final class CloseNotifyHandler extends ChannelInboundHandlerAdapter {
    /** While this field is true, the engine does not react to {@code close_notify}. See journal/tls-half-close.md. */
    private static final VarHandle RECEIVED_SHUTDOWN = findReceivedShutdownField();

    private final ReferenceCountedOpenSslEngine engine;
    private boolean inputEnded;

    CloseNotifyHandler(SslHandler tls) {
        engine = (ReferenceCountedOpenSslEngine) tls.engine();
        RECEIVED_SHUTDOWN.set(engine, true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (inputEnded) {
            // The engine consumes nothing after close_notify, so the TLS handler would accumulate these bytes.
            ReferenceCountUtil.release(message);
            return;
        }
        context.fireChannelRead(message);
        if (hasReceivedCloseNotify()) {
            inputEnded = true;
            // As a task, because the TLS handler may have deferred the last plaintext in the same way.
            context.executor().execute(() -> context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE));
        }
    }

    private boolean hasReceivedCloseNotify() {
        // The pointer is 0 once the engine is freed, which happens only on this thread.
        long pointer = engine.sslPointer();
        return pointer != 0 && (SSL.getShutdown(pointer) & SSL.SSL_RECEIVED_SHUTDOWN) != 0;
    }

    private static VarHandle findReceivedShutdownField() {
        try {
            return MethodHandles.privateLookupIn(ReferenceCountedOpenSslEngine.class, MethodHandles.lookup())
                    .findVarHandle(ReferenceCountedOpenSslEngine.class, "receivedShutdown", boolean.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Netty's TLS engine has no accessible field receivedShutdown", e);
        }
    }
}
