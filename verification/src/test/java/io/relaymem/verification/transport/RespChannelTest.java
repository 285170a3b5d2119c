package io.relaymem.verification.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryFormat;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.WriteCall;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recorded duration of an attempt is the node's, and excludes waits for the history file. */
class RespChannelTest {
    private static final long STALL_MILLIS = 2_000;
    private static final WriteCall WRITE = new WriteCall("user", "request", List.of(Mutation.createForgetAll()));

    @TempDir
    Path directory;

    private ServerSocket listener;
    private HistoryWriter history;
    private RespChannel channel;

    @BeforeEach
    void openChannel() throws IOException {
        listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        history = HistoryWriter.openKillTolerant(directory.resolve("history.jsonl"));
        ClusterNode node = new ClusterNode(1, 0, "127.0.0.1", listener.getLocalPort(), 0, 0, directory);
        channel = new RespChannel(node, Protocol.RESP_ORDERED, new RespDecoder(List.of(node)), history);
    }

    @AfterEach
    void closeChannel() throws IOException {
        channel.close();
        history.close();
        listener.close();
    }

    @Test
    void attemptStartsAfterItsIntentIsWritten() throws IOException {
        long stallEnd = stallHistory(() -> channel.send(WRITE, _ -> {}));
        try (Socket socket = listener.accept()) {
            readCommands(socket, 1);
            sendReplies(socket, 1);

            assertThat(readAttempts()).singleElement().matches(attempt -> attempt.start() >= stallEnd);
        }
    }

    @Test
    void attemptsEndWhileTheHistoryIsBlocked() throws IOException {
        channel.send(WRITE, _ -> {});
        channel.send(WRITE, _ -> {});
        try (Socket socket = listener.accept()) {
            readCommands(socket, 2);
            long stallEnd = stallHistory(() -> sendReplies(socket, 2));

            assertThat(readAttempts()).hasSize(2).allMatch(attempt -> attempt.end() < stallEnd);
        }
    }

    @Test
    void slowReplyKeepsItsDuration() throws IOException {
        channel.send(WRITE, _ -> {});
        try (Socket socket = listener.accept()) {
            readCommands(socket, 1);
            Polling.sleepMillis(300);
            sendReplies(socket, 1);

            assertThat(readAttempts()).singleElement().matches(attempt -> attempt.end() - attempt.start() >= 300_000);
        }
    }

    /** Runs {@code action} while appends are blocked, and returns the time just before they resume. */
    private long stallHistory(Runnable action) {
        return history.readFile(_ -> {
            action.run();
            Polling.sleepMillis(STALL_MILLIS);
            return HistoryClock.getMicros();
        });
    }

    private static void readCommands(Socket socket, int count) throws IOException {
        RespReader reader = new RespReader(socket.getInputStream());
        for (int i = 0; i < count; i++) {
            reader.readValue();
        }
    }

    private static void sendReplies(Socket socket, int count) {
        try {
            socket.getOutputStream()
                    .write("*3\r\n:1\r\n:0\r\n:0\r\n".repeat(count).getBytes(StandardCharsets.US_ASCII));
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private List<Attempt> readAttempts() throws IOException {
        Polling.waitUntil("all replies", Duration.ofSeconds(30), () -> channel.getInFlightCount() == 0);
        try (Stream<String> lines = HistoryFormat.readLines(history.getFile())) {
            return lines.map(HistoryFormat::parseRecord)
                    .filter(Attempt.class::isInstance)
                    .map(Attempt.class::cast)
                    .toList();
        }
    }
}
