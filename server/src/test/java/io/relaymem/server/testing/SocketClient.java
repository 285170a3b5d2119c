package io.relaymem.server.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** A blocking client that sends exact bytes and reads RESP values or HTTP responses. */
public final class SocketClient implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Socket socket;
    private final InputStream input;
    private Charset bulkCharset = UTF_8;

    /** An HTTP response. */
    public record Response(int status, String headers, String body) {
        public JsonNode parseJson() throws IOException {
            return MAPPER.readTree(body);
        }
    }

    public SocketClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** Encodes a RESP command. An argument is a byte array, or is converted to text. */
    public static byte[] encodeCommand(Object... arguments) {
        ByteArrayOutputStream command = new ByteArrayOutputStream();
        command.writeBytes(("*" + arguments.length + "\r\n").getBytes(UTF_8));
        for (Object argument : arguments) {
            byte[] bytes =
                    argument instanceof byte[] raw ? raw : argument.toString().getBytes(UTF_8);
            command.writeBytes(("$" + bytes.length + "\r\n").getBytes(UTF_8));
            command.writeBytes(bytes);
            command.writeBytes("\r\n".getBytes(UTF_8));
        }
        return command.toByteArray();
    }

    /** Formats a POST whose {@code json} is written with single quotes. */
    public static String formatPost(String path, String json, String... headers) {
        return "POST " + path + " HTTP/1.1\r\nContent-Length: " + json.getBytes(UTF_8).length + "\r\n"
                + Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining())
                + "\r\n" + json.replace('\'', '"');
    }

    public void setBulkCharset(Charset charset) {
        bulkCharset = charset;
    }

    public void sendText(String text) throws IOException {
        sendBytes(text.getBytes(UTF_8));
    }

    public void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Sends inline commands in one write. */
    public void sendLines(String... lines) throws IOException {
        sendText(String.join("\r\n", lines) + "\r\n");
    }

    public Object callInline(String line) throws IOException {
        sendLines(line);
        return readValue();
    }

    public Object callCommand(Object... arguments) throws IOException {
        socket.getOutputStream().write(encodeCommand(arguments));
        return readValue();
    }

    public Response postJson(String path, String json, String... headers) throws IOException {
        sendText(formatPost(path, json, headers));
        return readResponse();
    }

    public Response getPath(String path) throws IOException {
        sendText("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
        return readResponse();
    }

    /** Reads a Long, the text of a bulk string, a List (also for a map), or the whole line of any other value. */
    public Object readValue() throws IOException {
        String line = readLine();
        return switch (line.charAt(0)) {
            case ':' -> Long.valueOf(line.substring(1));
            case '*' -> readValues(Integer.parseInt(line.substring(1)));
            case '%' -> readValues(2 * Integer.parseInt(line.substring(1)));
            case '$' ->
                line.equals("$-1")
                        ? line
                        : new String(input.readNBytes(Integer.parseInt(line.substring(1))), bulkCharset) + readLine();
            default -> line;
        };
    }

    public List<Object> readValues(int count) throws IOException {
        List<Object> values = new ArrayList<>();
        while (values.size() < count) {
            values.add(readValue());
        }
        return values;
    }

    /** Returns the element of nested lists at {@code path}. */
    public static Object getElement(Object value, int... path) {
        Object element = value;
        for (int index : path) {
            if (!(element instanceof List<?> list)) {
                throw new AssertionError("expected an array, got " + element);
            }
            element = list.get(index);
        }
        return element;
    }

    public Response readResponse() throws IOException {
        int status = Integer.parseInt(readLine().substring(9, 12));
        StringBuilder headers = new StringBuilder();
        int length = 0;
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            headers.append(line).append('\n');
            if (line.startsWith("Content-Length: ")) {
                length = Integer.parseInt(line.substring(16));
            }
        }
        return new Response(status, headers.toString(), new String(input.readNBytes(length), UTF_8));
    }

    public byte[] readRemainingBytes() throws IOException {
        return input.readAllBytes();
    }

    public boolean hasInput() throws IOException {
        return input.available() > 0;
    }

    public boolean isAtEndOfStream() throws IOException {
        return input.read() < 0;
    }

    public void shutDownOutput() throws IOException {
        socket.shutdownOutput();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String readLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int value = input.read(); value != '\n'; value = input.read()) {
            if (value < 0) {
                throw new EOFException();
            }
            line.write(value);
        }
        return new String(line.toByteArray(), 0, line.size() - 1, UTF_8);
    }
}
