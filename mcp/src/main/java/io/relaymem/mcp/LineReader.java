package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** The current line of an input as a stream, so that a line of any length needs bounded memory. */
final class LineReader extends InputStream {
    /** Exceeds the largest valid tool call, even if all its characters are escaped. */
    static final int MAX_LINE_BYTES = 1 << 20;

    private final InputStream input;
    private boolean isLineEnded = true;
    private boolean isInputEnded;

    LineReader(InputStream input) {
        this.input = new BufferedInputStream(input);
    }

    /** Refuses invalid UTF-8, and drops a byte-order mark. */
    static String decodeLine(byte[] line) throws CharacterCodingException {
        return UTF_8.newDecoder().decode(ByteBuffer.wrap(line)).toString().replaceFirst("^\uFEFF", "");
    }

    /** Skips the rest of the current line. Returns false at the end of the input. */
    boolean startLine() throws IOException {
        transferTo(OutputStream.nullOutputStream());
        isLineEnded = isInputEnded;
        return !isInputEnded;
    }

    /** Returns the whole line, or one byte more than {@link #MAX_LINE_BYTES} of it. */
    byte[] readBoundedLine() throws IOException {
        return readNBytes(MAX_LINE_BYTES + 1);
    }

    @Override
    public int read() throws IOException {
        if (isLineEnded) {
            return -1;
        }
        int value = input.read();
        isInputEnded = value < 0;
        isLineEnded = isInputEnded || value == '\n';
        return isLineEnded ? -1 : value;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        return super.read(target, offset, length);
    }
}
