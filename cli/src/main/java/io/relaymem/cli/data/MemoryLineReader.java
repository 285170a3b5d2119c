package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.MemoryLine;
import io.relaymem.api.parse.RequestErrors;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads the memories of a JSON Lines stream. It skips blank lines, and each error names its line. */
final class MemoryLineReader {
    private static final int BUFFER_BYTES = 64 << 10;

    private final InputStream input;
    private final int dimension;
    private final byte @Nullable [] targetNamespace;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int position;
    private int limit;
    private long lineNumber;

    MemoryLineReader(InputStream input, int dimension, @Nullable String targetNamespace) {
        this.input = input;
        this.dimension = dimension;
        this.targetNamespace = targetNamespace == null ? null : targetNamespace.getBytes(UTF_8);
    }

    long getLineNumber() {
        return lineNumber;
    }

    /** Returns the next memory, or null at the end of the stream. */
    @Nullable
    MemoryLine readMemory() throws IOException {
        try {
            for (byte[] line = readLine(); line != null; line = readLine()) {
                if (!isBlank(line)) {
                    checkNotUtf16(line);
                    return MemoryLine.parseLine(line, dimension, targetNamespace);
                }
            }
            return null;
        } catch (RequestException e) {
            // The JSON parser sees each line as a document, so its own line number is always 1.
            throw new RequestException(
                    e.getCode(), "line " + lineNumber + ": " + e.getMessage().replace(" at line: 1, ", " at "));
        }
    }

    private byte @Nullable [] readLine() throws IOException {
        lineNumber++;
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        while (position < limit || fillBuffer()) {
            int end = position;
            while (end < limit && buffer[end] != '\n') {
                end++;
            }
            line.write(buffer, position, end - position);
            position = end + 1;
            if (line.size() > Limits.MAX_REQUEST_BYTES) {
                throw RequestErrors.createTooLarge("the line", Limits.MAX_REQUEST_BYTES, "bytes");
            }
            if (end < limit) {
                return line.toByteArray();
            }
        }
        return line.size() == 0 ? null : line.toByteArray();
    }

    private boolean fillBuffer() throws IOException {
        position = 0;
        limit = input.read(buffer);
        return limit > 0;
    }

    private static boolean isBlank(byte[] line) {
        return line.length == 0
                || (line[0] != '{'
                        && new String(line, UTF_8).replace("\uFEFF", "").isBlank());
    }

    private static void checkNotUtf16(byte[] line) {
        if (line[0] == (byte) 0xFF || line[0] == (byte) 0xFE) {
            throw RequestErrors.createInvalid("the input starts with the byte-order mark of UTF-16; save it as UTF-8");
        }
    }
}
