package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Limits;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the RESP port. */
class RespProtocolTest extends SingleNodeTestBase {

    private SocketClient client;

    @BeforeEach
    void connectClient() throws IOException {
        client = cluster.connectResp(1);
    }

    @Test
    void encodesEveryFieldOfAMemory() throws IOException {
        byte[] vector = ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putFloat(2)
                .putFloat(0)
                .array();
        Object index = getElement(
                client.callCommand(
                        "mem.remember",
                        "fields",
                        "m",
                        "reqid",
                        "r",
                        "text",
                        "a\r\né",
                        "TAG",
                        "b",
                        "TAG",
                        "a",
                        "VECTOR",
                        vector,
                        "META",
                        "{\"n\": 1.50}",
                        "TTL",
                        600_000),
                1);

        assertThat(getElement(client.callInline("MEM.GET fields m"), 2, 0))
                .isEqualTo(List.of("m", index, "a\r\né", List.of("a", "b"), "{\"n\":1.50}", "$-1"));
        Object full =
                getElement(client.callInline("MEM.SEARCH fields VALUES 2 -3 4 K 1 TAG a FULL MININDEX " + index), 2, 0);
        assertThat(getElement(full, 5)).isEqualTo("-0.6000000");
        assertThat(getElement(full, 6)).isEqualTo(new String(vector, StandardCharsets.UTF_8));
        assertThat(getElement(full, 9)).isEqualTo((Long) getElement(full, 8) + 600_000);
        assertThat(getElement(client.callInline("MEM.SEARCH fields VALUES 2 -3 4 MINSCORE 0"), 2))
                .isEqualTo(List.of());
    }

    @Test
    void executesEveryWriteAndPagesAList() throws IOException {
        String operations =
                "[{\"op\":\"remember\",\"id\":\"a\",\"text\":\"1\"},{\"op\":\"remember\",\"id\":\"b\",\"text\":\"2\"}]";
        assertThat(getElement(client.callInline("MEM.BATCH pages REQID r1 '" + operations + "'"), 2))
                .isEqualTo(2L);
        assertThat(getElement(client.callInline("MEM.UPDATE pages b REQID r2 TEXT \"new\\x20text\""), 2))
                .isEqualTo(1L);

        Object firstPage = client.callInline("MEM.LIST pages LIMIT 1");
        assertThat(getElement(firstPage, 2, 0, 2)).isEqualTo("new text");
        assertThat(getElement(client.callCommand("MEM.LIST", "pages", "CURSOR", getElement(firstPage, 1)), 2, 0, 0))
                .isEqualTo("a");

        assertThat(client.callInline("MEM.FORGET pages a REQID r3 IFVERSION 1"))
                .asString()
                .startsWith("-ERR VERSION_MISMATCH");
        assertThat(getElement(client.callInline("MEM.FORGET pages a REQID r4"), 2))
                .isEqualTo(1L);
        assertThat(getElement(client.callInline("MEM.FORGETALL pages REQID r5"), 2))
                .isEqualTo(1L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            MEM.GET                          | namespace is required
            MEM.GET u                        | id is required
            MEM.GET u "\\xff"                | id is not valid UTF-8
            MEM.GET u m "a\\r\\n+OK"         | unknown option 'a  +OK'
            MEM.GET u m K 1                  | k is not allowed
            MEM.LIST u LIMIT                 | LIMIT (limit) needs a value
            MEM.LIST u LIMIT 1 LIMIT 2       | limit is given more than once
            MEM.LIST u LIMIT ten             | limit must be a 64-bit integer, got 'ten'
            MEM.LIST u CURSOR !              | cursor
            MEM.SEARCH u VECTOR abc          | vector must have 2 dimensions
            MEM.SEARCH u VALUES 2 1          | vector must have 2 dimensions, got 1
            MEM.SEARCH u VALUES 2000000000 1 | vector must have 2 dimensions
            MEM.SEARCH u VALUES 2 1 nan      | vector must be a finite number
            MEM.SEARCH u VALUES 2 1 ""       | vector must be a finite number
            MEM.UPDATE u m REQID r META ""   | metadata must be a JSON object
            MEM.BATCH u REQID r              | operations is required
            SELECT 1                         | database index must be 0
            FLUSHALL                         | unknown command 'FLUSHALL'
            """)
    void refusesBadInputAndKeepsTheConnection(String command, String expectedMessage) throws IOException {
        assertThat(client.callInline(command))
                .asString()
                .startsWith("-ERR INVALID_ARGUMENT ")
                .contains(expectedMessage);
        assertThat(client.callInline("PING")).isEqualTo("+PONG");
    }

    @Test
    void discardsAnOversizedCommand() throws IOException {
        assertThat(client.callCommand("MEM.REMEMBER", "u", "m", "TEXT", new byte[5 << 20], "REQID", "r"))
                .asString()
                .startsWith("-ERR TOO_LARGE");
        assertThat(client.callInline("PING")).isEqualTo("+PONG");
    }

    @ParameterizedTest
    @ValueSource(strings = {"*1\r\n:5", "*-3", "*1\r\n$1\r\nabc", "ECHO \"open", "POST / HTTP/1.1", "GET / HTTP/1.1"})
    void closesTheConnectionAfterAProtocolError(String input) throws IOException {
        client.sendLines("PING", input, "MEM.REMEMBER unparsed m REQID r TEXT t");
        assertThat(client.readValue()).isEqualTo("+PONG");
        assertThat(client.readValue()).asString().startsWith("-ERR INVALID_ARGUMENT");
        assertThat(client.isAtEndOfStream()).isTrue();
        assertThat(getElement(cluster.connectResp(1).callInline("MEM.LIST unparsed"), 2))
                .isEqualTo(List.of());
    }

    @Test
    void switchesToResp3InTheMiddleOfAPipeline() throws IOException {
        client.sendLines(
                "MEM.GET u absent",
                "HELLO 4",
                "HELLO 3 AUTH default x SETNAME agent",
                "MEM.GET u absent",
                "CLIENT GETNAME",
                "QUIT");
        assertThat(getElement(client.readValue(), 1)).isEqualTo("$-1");
        assertThat(client.readValue()).asString().startsWith("-NOPROTO");
        assertThat(client.readValue()).asString().contains("proto, 3", "mode, cluster", "role, master");
        assertThat(getElement(client.readValue(), 1)).isEqualTo("_");
        assertThat(client.readValues(2)).containsExactly("agent", "+OK");
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void describesTheKeyPositionsOfItsCommands() throws IOException {
        assertThat(client.callInline("COMMAND"))
                .asString()
                .contains(
                        "[mem.remember, -2, [+write], 1, 1, 1, [], [], [], []]",
                        "[mem.search, -2, [+readonly], 1, 1, 1,",
                        "[ping, -1, [+loading], 0, 0, 0,");
    }

    @Test
    void appliesADeepPipelineInOrderAfterTheClientHalfCloses() throws IOException {
        int roundCount = 200;
        // More replies than a connection may have open wait behind each write, so reading pauses in every round.
        int pingCount = 2_500;
        client.sendLines(IntStream.range(0, roundCount)
                .mapToObj(round -> "MEM.REMEMBER deep m REQID r%d TEXT %d\r\nMEM.GET deep m".formatted(round, round)
                        + "\r\nPING".repeat(pingCount))
                .toArray(String[]::new));
        client.shutDownOutput();
        for (int round = 0; round < roundCount; round++) {
            Object writeIndex = getElement(client.readValue(), 1);
            assertThat(getElement(client.readValue(), 2, 0, 1)).isEqualTo(writeIndex);
            assertThat(client.readValues(pingCount)).containsOnly("+PONG");
        }
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void sendsTheLargestReplyAndBoundsAClientThatNeverReads() throws Exception {
        String text = "t".repeat(Limits.MAX_TEXT_BYTES);
        for (int batch = 0; batch < 50; batch++) {
            String operations = IntStream.range(20 * batch, 20 * batch + 20)
                    .mapToObj(id -> "{\"op\":\"remember\",\"id\":\"" + id + "\",\"text\":\"" + text + "\"}")
                    .collect(Collectors.joining(",", "[", "]"));
            assertThat(getElement(client.callCommand("MEM.BATCH", "large", "REQID", batch, operations), 2))
                    .isEqualTo(20L);
        }
        List<?> memories = (List<?>) getElement(client.callInline("MEM.LIST large LIMIT 1000"), 2);
        assertThat(memories.stream()
                        .filter(memory -> getElement(memory, 2).equals(text))
                        .count())
                .isEqualTo(1_000);

        client.sendText("MEM.LIST large LIMIT 10\r\n".repeat(2_000));
        Conditions.waitUntil("replies are buffered", () -> getBufferedBytes() > 16 << 20);
        assertThat(getElement(cluster.connectResp(1).callInline("MEM.GET large 1"), 2, 0, 0))
                .isEqualTo("1");
        Conditions.waitUntil("the node closes the connection", () -> {
            assertThat(getBufferedBytes()).isLessThan(40 << 20);
            return getBufferedBytes() == 0;
        });
    }

    /** The commands exceed the socket buffers, and their replies the limit on unread ones. */
    @Test
    void answersAPipelineThatIsSentBeforeAnyReplyIsRead() throws Exception {
        int commandCount = 1_100;
        String padding = "t".repeat(60_000);
        for (int number = 0; number < commandCount; number++) {
            client.sendBytes(SocketClient.encodeCommand("ECHO", number + padding));
        }
        client.shutDownOutput();

        for (int number = 0; number < commandCount; number++) {
            assertThat(client.readValue()).isEqualTo(number + padding);
        }
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void halfClosedConnectionDoesNotCountItsSentRepliesAsBuffered() throws Exception {
        String text = "t".repeat(Limits.MAX_TEXT_BYTES);
        for (int count = 0; count < 32; count++) {
            assertThat(client.callCommand("PING", text)).isEqualTo(text);
        }

        assertThat(client.callInline("QUIT")).isEqualTo("+OK");
        assertThat(client.isAtEndOfStream()).isTrue();

        assertThat(getBufferedBytes()).isLessThan(1 << 20);
    }

    private static double getBufferedBytes() throws IOException {
        try (SocketClient http = new SocketClient(cluster.getAddress(1).httpPort())) {
            String prefix = "relaymem_client_buffer_bytes ";
            String metric = http.getPath("/metrics")
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(prefix))
                    .findFirst()
                    .orElseThrow();
            return Double.parseDouble(metric.substring(prefix.length()));
        }
    }
}
