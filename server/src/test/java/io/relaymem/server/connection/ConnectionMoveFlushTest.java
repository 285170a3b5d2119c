package io.relaymem.server.connection;

import static io.relaymem.server.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.WrappedByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.connection.TwoLoopServer.Link;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Netty continues a long write in a task on the channel's loop, which must not run after the channel has left that loop. */
class ConnectionMoveFlushTest {
    private static final int REPLY_COUNT = 200;

    @TempDir
    private Path directory;

    @AutoClose
    private TwoLoopServer server;

    private final AtomicInteger foreignWriteCount = new AtomicInteger();

    /** Counts the buffers that a thread other than the channel's loop has written to the socket. */
    private final class ThreadCheck extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            var _ = context.write(
                    new WrappedByteBuf((ByteBuf) message) {
                        @Override
                        public boolean release() {
                            if (context.channel().isOpen()
                                    && !context.channel().eventLoop().inEventLoop()) {
                                foreignWriteCount.incrementAndGet();
                            }
                            return super.release();
                        }
                    },
                    promise);
        }
    }

    /** A {@code WRITE_SPIN_COUNT} of 1 instead of Netty's 16 makes the continuation frequent. */
    @Test
    void repliesStayIntactIfTheClientReadsDuringAMove() throws Exception {
        server = new TwoLoopServer(directory, false);
        String padding = "x".repeat(100_000);
        long endNanos = System.nanoTime() + 4_000_000_000L;
        int moveCount = 0;
        while (System.nanoTime() < endNanos) {
            Link link = server.connect();
            link.channel().config().setOption(ChannelOption.WRITE_SPIN_COUNT, 1);
            link.channel().pipeline().addFirst(new ThreadCheck());
            for (int index = 0; index < REPLY_COUNT; index++) {
                link.client().sendLines("ECHO " + index + padding);
            }
            waitUntil("the socket is full", () -> !link.channel().isWritable());
            CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> readReplies(link, padding));
            while (!reader.isDone()) {
                int loopIndex = server.findLoopIndex(link);
                beginMove(link);
                LockSupport.parkNanos(100_000);
                moveCount += server.findLoopIndex(link) == loopIndex ? 0 : 1;
            }
            reader.get();
            link.client().close();
        }
        assertThat(foreignWriteCount).hasValue(0);
        assertThat(moveCount).isPositive();
    }

    private static void readReplies(Link link, String padding) {
        for (int index = 0; index < REPLY_COUNT; index++) {
            try {
                assertThat((index + padding).equals(link.client().readValue()))
                        .as("reply %d equals its request", index)
                        .isTrue();
            } catch (Exception e) {
                throw new AssertionError("reply " + index + " is unreadable", e);
            }
        }
    }

    private void beginMove(Link link) throws Exception {
        EventLoop loop = link.channel().eventLoop();
        RequestProcessor target = server.processors.get(1 - server.findLoopIndex(link));
        loop.submit(() -> {
                    if (link.channel().eventLoop().inEventLoop()
                            && link.channel().isRegistered()
                            && !link.connection().getProcessor().equals(target)
                            && link.connection().move.canBegin(Long.MAX_VALUE / 2 + MonotonicClock.getNanos())) {
                        link.connection().move.beginMove(target, false, MonotonicClock.getNanos());
                    }
                })
                .get();
    }
}
