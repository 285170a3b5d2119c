package io.relaymem.server.peer;

import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A TCP proxy that can discard all bytes of its open connections while new ones work, limit its rate, or flip a bit. */
final class BlackholeProxy implements AutoCloseable {
    static final int MIN_CORRUPTED_READ_BYTES = 1_000;

    private static final int NO_OFFSET = -1;

    private final AtomicInteger corruptedOffset = new AtomicInteger(NO_OFFSET);
    private final ServerSocket listener =
            new ServerSocket(TestConfigs.findFreePort(), 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final List<Socket> silencedSockets = new CopyOnWriteArrayList<>();
    private volatile long nanosPerByte;

    BlackholeProxy(int targetPort) throws IOException {
        Thread.startVirtualThread(() -> acceptConnections(targetPort));
    }

    int getPort() {
        return listener.getLocalPort();
    }

    void limitRate(int bytesPerSecond) {
        nanosPerByte = 1_000_000_000 / bytesPerSecond;
    }

    /** Flips a bit at {@code offset} in the next read of at least {@link #MIN_CORRUPTED_READ_BYTES}. */
    void corruptNextLargeRead(int offset) {
        corruptedOffset.set(offset);
    }

    void silenceOpenConnections() {
        silencedSockets.addAll(sockets);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnections(int targetPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                sockets.addAll(List.of(client, server));
                Thread.startVirtualThread(() -> copyBytes(client, server));
                Thread.startVirtualThread(() -> copyBytes(server, client));
            }
        } catch (IOException e) {
            // The proxy was closed.
        }
    }

    private void copyBytes(Socket source, Socket target) {
        byte[] buffer = new byte[4_096];
        try {
            InputStream input = source.getInputStream();
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                LockSupport.parkNanos(length * nanosPerByte);
                int offset = length < MIN_CORRUPTED_READ_BYTES ? NO_OFFSET : corruptedOffset.getAndSet(NO_OFFSET);
                if (offset != NO_OFFSET) {
                    buffer[offset] ^= 8;
                }
                if (!silencedSockets.contains(source)) {
                    target.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException e) {
            // One of the sockets was closed.
        }
    }
}
