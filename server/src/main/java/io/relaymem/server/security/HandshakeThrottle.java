package io.relaymem.server.security;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.relaymem.server.loop.IoLoop;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Precedes the TLS handler, and makes each step of its handshake a deferred task, so that a burst delays nobody else. */
final class HandshakeThrottle extends ChannelDuplexHandler implements Runnable {
    private final IoLoop loop;
    private final SslHandler tls;
    private final HandshakeQueue queue;
    private final ArrayDeque<Object> heldInput = new ArrayDeque<>(2);
    private @Nullable ChannelHandlerContext inputContext;
    private boolean hasStarted;

    HandshakeThrottle(IoLoop loop, HandshakeQueue queue, SslHandler tls) {
        this.loop = loop;
        this.queue = queue;
        this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (tls.handshakeFuture().isDone()) {
            context.pipeline().remove(this);
            context.fireChannelRead(message);
            return;
        }
        if (heldInput.isEmpty()) {
            context.channel().config().setAutoRead(false);
            inputContext = context;
            if (hasStarted) {
                loop.deferTask(this);
            } else {
                queue.addHandshake(this);
            }
        }
        heldInput.add(message);
    }

    /** During a handshake, the TLS handler would answer this event with another read. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (heldInput.isEmpty()) {
            context.fireChannelReadComplete();
        }
    }

    /** The end of the input must not overtake a request that came with the handshake's last message. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (heldInput.isEmpty()) {
            context.fireUserEventTriggered(event);
        } else if (!hasStarted && queue.hasBacklog() && event instanceof ChannelInputShutdownEvent) {
            // The client has given up, because it cannot finish the handshake without sending.
            queue.removeHandshake(this);
            loop.deferTask(() -> {
                var _ = context.close();
            });
        } else {
            queue.removeHandshake(this);
            loop.deferTask(this);
            loop.deferTask(() -> context.fireUserEventTriggered(event));
        }
    }

    /** After the end of the input, the epoll transport fails an attempt to read. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!((SocketChannel) context.channel()).isInputShutdown()) {
            context.read();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        queue.removeHandshake(this);
        heldInput.forEach(ReferenceCountUtil::release);
        heldInput.clear();
    }

    /** Passes the held input to the TLS handler. */
    @Override
    public void run() {
        ChannelHandlerContext context = Objects.requireNonNull(inputContext);
        hasStarted = true;
        if (heldInput.isEmpty() || !context.channel().isActive()) {
            return;
        }
        // First, because a request in the input may pause the connection again.
        context.channel().config().setAutoRead(true);
        while (!heldInput.isEmpty()) {
            context.fireChannelRead(heldInput.remove());
        }
        context.fireChannelReadComplete();
    }
}
