package io.relaymem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.cli.support.ProgramResult;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A write command against a mock node that closes the connection at the first attempt, and refuses the second. */
class UnknownOutcomeTest {
    private final AtomicReference<String> receivedRequestId = new AtomicReference<>();

    @Test
    void errorNamesTheGeneratedRequestId() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> serveConnection(listener));

            ProgramResult result =
                    Commands.runCommand("forget", "u1", "--all", "--address=127.0.0.1:" + listener.getLocalPort());

            Commands.assertOneLineError(result, "may have been applied", "--request-id " + receivedRequestId.get());
        }
    }

    private void serveConnection(ServerSocket listener) {
        try (Socket socket = listener.accept()) {
            Thread.startVirtualThread(() -> serveConnection(listener));
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            String nodeTable = "a 127.0.0.1:" + listener.getLocalPort() + "@0 master - 0 0 1 connected 0-16383\n";
            long sequence = 0;
            for (String line = input.readLine(); line != null && !line.equals("QUIT"); line = input.readLine()) {
                if (line.equals("REQID")) {
                    input.readLine();
                    if (receivedRequestId.getAndSet(input.readLine()) == null) {
                        return;
                    }
                }
                String reply = switch (line) {
                    case "INFO" -> "$0\r\n\r\n";
                    case "NODES" -> "$" + nodeTable.length() + "\r\n" + nodeTable + "\r\n";
                    case "SETINFO", "UNORDERED" -> "+OK\r\n";
                    case "REQID", "MEM.PROBE" -> "*2\r\n:" + sequence++ + "\r\n-ERR FORBIDDEN refused\r\n";
                    default -> "";
                };
                socket.getOutputStream().write(reply.getBytes(UTF_8));
            }
        } catch (IOException _) {
            // The test has closed the listener, or the client its connection.
        }
    }
}
