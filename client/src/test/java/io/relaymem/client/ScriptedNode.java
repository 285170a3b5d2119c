package io.relaymem.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A RESP server on loopback whose reply to data commands a test chooses. */
final class ScriptedNode implements AutoCloseable {
    private static final int CHUNK_BYTES = 50_000;

    static final String NO_REPLY = "no reply";
    static final String DISCONNECT = "disconnect";

    /** Precedes a reply that waits for {@link #sendDeferredReplies}, while later commands are answered. */
    static final String DEFERRED = "deferred ";

    /** Separates several replies to one command. */
    static final String NEXT_REPLY = "next reply";

    final Deque<List<String>> dataCommands = new ConcurrentLinkedDeque<>();
    final Deque<Closeable> dataSockets = new ConcurrentLinkedDeque<>();
    volatile Supplier<String> replies = () -> NO_REPLY;
    final Deque<List<String>> probeCommands = new ConcurrentLinkedDeque<>();
    volatile Function<List<String>, String> probeReplies = _ -> "-ERR INVALID_ARGUMENT unknown command\r\n";

    /** Replaces {@link #replies} after {@code CLIENT FORWARD ON}, unless it is null. */
    volatile String forwardedReply;

    volatile String nodeTable = "";
    volatile String clusterInfo = "";

    /** The delay for each {@link #CHUNK_BYTES} of a command or a reply. */
    volatile Duration chunkDelay = Duration.ZERO;

    final Deque<List<String>> cancellations = new ConcurrentLinkedDeque<>();
    final AtomicInteger handshakeCount = new AtomicInteger();
    final Semaphore discoveries = new Semaphore(0);

    private final Deque<Map.Entry<Socket, String>> deferredReplies = new ConcurrentLinkedDeque<>();
    private final ServerSocket listener;
    private final Deque<Closeable> sockets = new ConcurrentLinkedDeque<>();

    ScriptedNode() throws IOException {
        this(InetAddress.getLoopbackAddress(), 0);
    }

    ScriptedNode(InetAddress host, int port) throws IOException {
        listener = new ServerSocket(port, 64, host);
        Thread.startVirtualThread(this::serveConnection);
    }

    String getAddress() {
        return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    int getPort() {
        return listener.getLocalPort();
    }

    void setReply(String reply) {
        replies = () -> reply;
    }

    void sendDeferredReplies() {
        for (var reply = deferredReplies.poll(); reply != null; reply = deferredReplies.poll()) {
            try {
                writeReply(reply.getKey(), reply.getValue().getBytes(ISO_8859_1));
            } catch (IOException _) {
                // The client has closed the connection.
            }
        }
    }

    static String formatBulk(String content) {
        return "$" + content.length() + "\r\n" + content + "\r\n";
    }

    private void serveConnection() {
        try (Socket socket = listener.accept()) {
            Thread.startVirtualThread(this::serveConnection);
            sockets.add(socket);
            if (listener.isClosed()) {
                // The port stays open until the thread that was blocked in accept has run.
                return;
            }
            socket.setTcpNoDelay(true);
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            Session session = new Session(socket);
            for (String reply = session.answerNextCommand(input);
                    reply != null;
                    reply = session.answerNextCommand(input)) {
                if (reply.equals(DISCONNECT)) {
                    return;
                } else if (reply.startsWith(DEFERRED)) {
                    deferredReplies.add(Map.entry(socket, reply.substring(DEFERRED.length())));
                } else if (!reply.equals(NO_REPLY)) {
                    writeReply(socket, reply.getBytes(ISO_8859_1));
                }
            }
        } catch (IOException _) {
            // The test has closed the listener, or the client its connection.
        }
    }

    /** Starts a connection without a socket. The node closes {@code connection} when it stops. */
    Session openSession(Closeable connection) {
        sockets.add(connection);
        return new Session(connection);
    }

    /** The state of one connection. */
    final class Session {
        private final Closeable connection;
        private boolean unordered;
        private boolean forwards;
        private long sequence;

        private Session(Closeable connection) {
            this.connection = connection;
        }

        /** Returns the reply with its sequence numbers, or one of the special replies. Returns null at the end of {@code input}. */
        @Nullable
        String answerNextCommand(BufferedReader input) throws IOException {
            String header = input.readLine();
            if (header == null) {
                return null;
            }
            List<String> command = readCommand(input, Integer.parseInt(header.substring(1)));
            forwards = command.contains("FORWARD") ? command.contains("ON") : forwards;
            String reply = createReply(command, connection, forwards);
            String prefix = unordered ? "*2\r\n:" + sequence++ + "\r\n" : "";
            unordered |= command.contains("UNORDERED");
            if (reply.equals(DISCONNECT) || reply.equals(NO_REPLY)) {
                return reply;
            }
            return reply.startsWith(DEFERRED)
                    ? DEFERRED + prefix + reply.substring(DEFERRED.length())
                    : prefix + reply.replace(NEXT_REPLY, prefix);
        }
    }

    private String createReply(List<String> command, Closeable socket, boolean forwards) {
        return switch (command.getFirst()) {
            case "CLUSTER" -> formatBulk(command.contains("INFO") ? clusterInfo : nodeTable);
            case "CLIENT", "PING" -> {
                if (command.contains("CANCEL")) {
                    cancellations.add(command);
                    yield "-ERR INVALID_ARGUMENT unknown subcommand\r\n";
                }
                handshakeCount.addAndGet(command.contains("SETINFO") ? 0 : 1);
                yield "+OK\r\n";
            }
            case "QUIT" -> {
                discoveries.release();
                yield DISCONNECT;
            }
            case "MEM.PROBE", "MEM.PROBED" -> {
                probeCommands.add(command);
                yield probeReplies.apply(command);
            }
            default -> {
                dataCommands.add(command);
                dataSockets.add(socket);
                yield forwards && forwardedReply != null ? forwardedReply : replies.get();
            }
        };
    }

    private void writeReply(Socket socket, byte[] reply) throws IOException {
        for (int offset = 0; offset < reply.length; offset += CHUNK_BYTES) {
            LockSupport.parkNanos(offset == 0 ? 0 : chunkDelay.toNanos());
            socket.getOutputStream().write(reply, offset, Math.min(CHUNK_BYTES, reply.length - offset));
        }
    }

    private List<String> readCommand(BufferedReader input, int argumentCount) throws IOException {
        List<String> command = new ArrayList<>();
        while (command.size() < argumentCount) {
            StringBuilder argument = new StringBuilder();
            for (int remaining = Integer.parseInt(input.readLine().substring(1)); remaining > 0; remaining--) {
                argument.append((char) input.read());
                if (remaining % CHUNK_BYTES == 0) {
                    LockSupport.parkNanos(chunkDelay.toNanos());
                }
            }
            input.readLine();
            command.add(argument.toString());
        }
        return command;
    }

    @Override
    public void close() throws IOException {
        stopServer();
    }

    boolean isStopped() {
        return listener.isClosed();
    }

    void stopServer() throws IOException {
        listener.close();
        closeConnections();
    }

    void closeConnections() throws IOException {
        for (Closeable socket : sockets) {
            socket.close();
        }
    }
}
