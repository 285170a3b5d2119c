package io.relaymem.bench.relaymem;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.bench.BenchException;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.apache.commons.io.IOUtils;

/** Sends each kind of bad input to one node, so that a run shows what that costs the other clients. */
final class BadClients {
    private static final int SLOW_CONNECTION_COUNT = 400;
    private static final int UNREAD_REQUEST_COUNT = 20_000;
    private static final int SOCKET_TIMEOUT_MS = 5_000;
    private static final Duration CASE_INTERVAL = Duration.ofMillis(500);

    /** Values of a batch's operations: oversized, nested, truncated, wrongly typed and invalid UTF-8. */
    private static final List<String> BAD_OPERATIONS = List.of(
            " ".repeat(Limits.MAX_REQUEST_BYTES + 1),
            "[{\"text\":\"" + "t".repeat(3 << 20) + "\"}]",
            "[{\"vector\":[" + "1,".repeat(1 << 20) + "1]}]",
            "[{\"metadata\":" + "{\"a\":".repeat(500_000),
            "[{\"op\":",
            "[{\"tags\":7}]",
            "[{\"text\":\"\300\257\"}]");

    private final ClusterNode node;
    private final List<Closeable> openSockets = new ArrayList<>();
    private final LongSummaryStatistics refusalNanos = new LongSummaryStatistics();

    BadClients(ClusterNode node) {
        this.node = node;
    }

    /** Takes about 10 s, and returns a summary. */
    String sendBadInput() {
        try {
            for (ClientProtocol protocol : ClientProtocol.values()) {
                openSlowConnections(protocol);
                sendWithoutReading(protocol);
                for (String operations : BAD_OPERATIONS) {
                    Thread.sleep(CASE_INTERVAL);
                    measureRefusal(protocol, operations);
                }
            }
        } catch (IOException e) {
            throw new BenchException("cannot send bad input to node " + node.id() + ": " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchException("sending bad input was interrupted", e);
        } finally {
            IOUtils.closeQuietly(openSockets);
        }
        return "node %d refused %d bad requests within %d ms each, beside slow clients and clients that never read"
                .formatted(node.id(), refusalNanos.getCount(), Math.ceilDiv(refusalNanos.getMax(), 1_000_000));
    }

    private void openSlowConnections(ClientProtocol protocol) throws IOException, InterruptedException {
        byte[] request = encodeBatch(protocol, "[]");
        for (int index = 0; index < SLOW_CONNECTION_COUNT; index++) {
            openChannel(protocol).write(ByteBuffer.wrap(request, 0, 1 + index % (request.length - 1)));
            Thread.sleep(1);
        }
    }

    /** Sends as much of a long pipeline as the socket takes without blocking. */
    private void sendWithoutReading(ClientProtocol protocol) throws IOException {
        String request = protocol == ClientProtocol.RESP ? "COMMAND\r\n" : "GET / HTTP/1.1\r\n\r\n";
        SocketChannel channel = openChannel(protocol);
        channel.configureBlocking(false);
        channel.write(US_ASCII.encode(request.repeat(UNREAD_REQUEST_COUNT)));
    }

    private void measureRefusal(ClientProtocol protocol, String operations) throws IOException {
        byte[] request = encodeBatch(protocol, operations);
        Socket socket = openChannel(protocol).socket();
        socket.setSoTimeout(SOCKET_TIMEOUT_MS);
        long startNanos = System.nanoTime();
        socket.getOutputStream().write(request);
        socket.shutdownOutput();
        String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
        refusalNanos.accept(System.nanoTime() - startNanos);
        if (!reply.contains(ErrorCode.INVALID_ARGUMENT.name()) && !reply.contains(ErrorCode.TOO_LARGE.name())) {
            throw new BenchException("expected the refusal of a bad request, got: " + reply);
        }
    }

    private SocketChannel openChannel(ClientProtocol protocol) throws IOException {
        SocketChannel channel =
                SocketChannel.open(protocol == ClientProtocol.RESP ? node.getRespAddress() : node.getHttpAddress());
        openSockets.add(channel);
        return channel;
    }

    /** Each character of {@code operations} becomes one byte. */
    private static byte[] encodeBatch(ClientProtocol protocol, String operations) {
        String body = "{\"namespace\":\"u\",\"request_id\":\"r\",\"operations\":" + operations + "}";
        String request = protocol == ClientProtocol.RESP
                ? "*5\r\n$9\r\nMEM.BATCH\r\n$1\r\nu\r\n$5\r\nREQID\r\n$1\r\nr\r\n$" + operations.length() + "\r\n"
                        + operations + "\r\n"
                : "POST /v1/batch HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        return request.getBytes(ISO_8859_1);
    }
}
