package io.relaymem.server.resp;

import io.relaymem.server.reply.ReplyBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Writes RESP values. {@code resp3} affects only nulls and maps. */
record RespWriter(ReplyBuffer buffer, boolean resp3) {
    void writeArrayHeader(int elementCount) {
        writeNumberLine('*', elementCount);
    }

    void writeMapHeader(int entryCount) {
        writeNumberLine(resp3 ? '%' : '*', resp3 ? entryCount : 2L * entryCount);
    }

    /** Writes the non-negative {@code value}. */
    void writeInteger(long value) {
        writeNumberLine(':', value);
    }

    void writeBulkHeader(int length) {
        writeNumberLine('$', length);
    }

    void writeBulk(byte @Nullable [] bytes) {
        if (bytes == null) {
            writeNull();
            return;
        }
        writeBulkHeader(bytes.length);
        buffer.write(bytes);
        buffer.writeLineEnd();
    }

    void writeStrings(String... texts) {
        for (String text : texts) {
            writeBulk(text.getBytes(StandardCharsets.UTF_8));
        }
    }

    void writeNull() {
        if (resp3) {
            buffer.write('_');
        } else {
            buffer.write('$');
            buffer.write('-');
            buffer.write('1');
        }
        buffer.writeLineEnd();
    }

    void writeOk() {
        writeSimpleString("OK");
    }

    void writeSimpleString(String text) {
        writeTextLine('+', text);
    }

    void writeError(String text) {
        writeTextLine('-', text);
    }

    /** Replaces control characters, because a client's value quoted in an error must not end the line. */
    private void writeTextLine(char marker, String text) {
        buffer.write(marker);
        for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
            buffer.write(value >= 0 && value < ' ' ? ' ' : value);
        }
        buffer.writeLineEnd();
    }

    private void writeNumberLine(char marker, long value) {
        buffer.write(marker);
        buffer.writeDecimal(value, 1);
        buffer.writeLineEnd();
    }
}
