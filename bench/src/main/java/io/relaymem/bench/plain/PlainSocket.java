package io.relaymem.bench.plain;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A TCP socket on an epoll event loop, without a Netty channel. With thousands of mostly idle connections, each of a
 * channel's many objects costs a cache miss for every request (journal/plain-clients.md).
 */
abstract class PlainSocket implements EpollIoHandle {
    private final Socket socket = Socket.newSocketStream();
    private final ByteBuf receiveBuffer;
    private @Nullable IoRegistration registration;
    private @Nullable ByteBuf unsentBytes;
    private boolean connected;
    private boolean closed;

    /** All sockets of a loop may share the direct {@code receiveBuffer}. */
    PlainSocket(ByteBuf receiveBuffer) {
        this.receiveBuffer = receiveBuffer;
    }

    abstract void onConnected();

    /** {@code bytes} is valid only during the call. */
    abstract void onReceived(ByteBuf bytes);

    /** Called once, after the socket has closed or has failed to connect. */
    abstract void onClosed(String reason);

    final boolean isClosed() {
        return closed;
    }

    final void connectTo(
            IoEventLoop loop, InetSocketAddress address, @Nullable InetSocketAddress sourceAddress, long timeoutMs) {
        if (closed) {
            return;
        }
        try {
            socket.setTcpNoDelay(true);
            if (sourceAddress != null) {
                socket.bind(sourceAddress);
            }
            socket.connect(address);
            registration = loop.register(this).syncUninterruptibly().getNow();
            registration.submit(EpollIoOps.EPOLLOUT);
            var _ = loop.schedule(this::closeUnlessConnected, timeoutMs, TimeUnit.MILLISECONDS);
        } catch (IOException | RuntimeException e) {
            failSocket(e);
        }
    }

    private void closeUnlessConnected() {
        if (!connected) {
            closeSocket("the connection attempt timed out");
        }
    }

    /** Sends the content of the direct buffer {@code bytes}, and copies what the kernel does not take at once. */
    final void sendBytes(ByteBuf bytes) {
        if (unsentBytes != null) {
            unsentBytes.discardSomeReadBytes().writeBytes(bytes);
        } else if (!closed) {
            try {
                if (!trySendAll(bytes)) {
                    unsentBytes = Unpooled.directBuffer().writeBytes(bytes);
                    Objects.requireNonNull(registration).submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT));
                }
            } catch (IOException e) {
                failSocket(e);
            }
        }
    }

    private boolean trySendAll(ByteBuf bytes) throws IOException {
        ByteBuffer view = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
        return !bytes.skipBytes(socket.send(view, view.position(), view.limit()))
                .isReadable();
    }

    @Override
    public final void handle(IoRegistration source, IoEvent event) {
        if (closed) {
            return;
        }
        try {
            if (!connected) {
                finishConnect(source);
                return;
            }
            if (unsentBytes != null && trySendAll(unsentBytes)) {
                releaseUnsentBytes();
                source.submit(EpollIoOps.EPOLLIN);
            }
            receiveBytes();
        } catch (IOException | RuntimeException e) {
            failSocket(e);
        }
    }

    private void finishConnect(IoRegistration source) throws IOException {
        connected = socket.finishConnect();
        if (connected) {
            source.submit(EpollIoOps.EPOLLIN);
            onConnected();
        }
    }

    /** Reads once. The registration is level-triggered, so further input causes another event. */
    private void receiveBytes() throws IOException {
        ByteBuffer view = receiveBuffer.internalNioBuffer(0, receiveBuffer.capacity());
        int byteCount = socket.recv(view, view.position(), view.limit());
        if (byteCount < 0) {
            close();
        } else if (byteCount > 0) {
            onReceived(receiveBuffer.setIndex(0, byteCount));
        }
    }

    @Override
    public final FileDescriptor fd() {
        return socket;
    }

    @Override
    public final void close() {
        closeSocket("the connection closed");
    }

    private void failSocket(Exception cause) {
        closeSocket("the connection failed: " + cause);
    }

    private void closeSocket(String reason) {
        if (closed) {
            return;
        }
        closed = true;
        releaseUnsentBytes();
        if (registration != null) {
            registration.cancel();
        }
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close " + socket, e);
        } finally {
            onClosed(reason);
        }
    }

    private void releaseUnsentBytes() {
        if (unsentBytes != null) {
            unsentBytes.release();
            unsentBytes = null;
        }
    }
}
