package io.relaymem.server.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.socket.SocketChannel;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A listener on an ephemeral loopback port that accepts only its own connections. It closes when its loop stops. */
final class PrivateListener {
    private static final InetSocketAddress ANY_LOOPBACK_PORT =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final int TIMEOUT_MS = 30_000;

    private final SocketAddress address;
    private volatile @Nullable SocketAddress ownClientAddress;

    PrivateListener(IoLoop loop, Consumer<SocketChannel> initializer) {
        address = Sockets.bindListener(
                        "warm-up requests",
                        ANY_LOOPBACK_PORT,
                        List.of(loop),
                        channel -> acceptOrClose(channel, initializer))
                .localAddress();
    }

    SocketAddress getAddress() {
        return address;
    }

    /** Sends {@code requests} on a new connection, and discards the replies until the server closes it. */
    void sendRequests(String requests) throws IOException {
        try (Socket socket = new Socket()) {
            socket.bind(ANY_LOOPBACK_PORT);
            socket.setSoTimeout(TIMEOUT_MS);
            ownClientAddress = socket.getLocalSocketAddress();
            try {
                socket.connect(address, TIMEOUT_MS);
                socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } finally {
                // Before the socket closes, after which another process could bind its port.
                ownClientAddress = null;
            }
        }
    }

    private void acceptOrClose(SocketChannel channel, Consumer<SocketChannel> initializer) {
        if (channel.remoteAddress().equals(ownClientAddress)) {
            initializer.accept(channel);
        } else {
            var _ = channel.close();
        }
    }
}
