package io.relaymem.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.relaymem.api.parse.RequestErrors;
import java.util.HexFormat;

/** Splits a command that was typed as one line, with the quotes and backslash escapes of Redis. */
final class InlineCommandParser {
    private static final int BELL = 0x07;
    private static final int VERTICAL_TAB = 0x0B;

    private InlineCommandParser() {}

    /** Splits {@code line}, which ends with a line feed, into {@code arguments}. */
    static void splitLine(ByteBuf line, RespArguments arguments) {
        ByteBuf unquoted =
                Unpooled.wrappedBuffer(new byte[line.readableBytes()]).clear();
        arguments.reset(unquoted);
        while (line.isReadable()) {
            byte first = line.readByte();
            if (!isWhitespace(first)) {
                int start = unquoted.writerIndex();
                copyArgument(line, first, unquoted);
                arguments.addRange(start, unquoted.writerIndex() - start);
            }
        }
    }

    /** A quote may open inside an argument, but its closing quote must end the argument. */
    private static void copyArgument(ByteBuf line, byte first, ByteBuf unquoted) {
        for (byte value = first; !isSeparator(value); value = line.readByte()) {
            if (value == '"' || value == '\'') {
                if (!copyQuoted(line, value, unquoted) || !isWhitespace(line.readByte())) {
                    throw RequestErrors.createInvalid("protocol error: unbalanced quotes in the inline command");
                }
                return;
            }
            unquoted.writeByte(value);
        }
    }

    /** Returns whether the closing {@code quote} was found. */
    private static boolean copyQuoted(ByteBuf line, byte quote, ByteBuf unquoted) {
        while (line.isReadable()) {
            byte value = line.readByte();
            if (value == quote) {
                return true;
            }
            boolean isEscape = value == '\\' && (quote == '"' || line.getByte(line.readerIndex()) == quote);
            unquoted.writeByte(isEscape ? readEscape(line) : value);
        }
        return false;
    }

    private static int readEscape(ByteBuf line) {
        byte escaped = line.readByte();
        return switch (escaped) {
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'b' -> '\b';
            case 'a' -> BELL;
            case 'x' ->
                hasHexDigit(line, 0) && hasHexDigit(line, 1)
                        ? 16 * HexFormat.fromHexDigit(line.readByte()) + HexFormat.fromHexDigit(line.readByte())
                        : escaped;
            default -> escaped;
        };
    }

    private static boolean hasHexDigit(ByteBuf line, int offset) {
        return HexFormat.isHexDigit(line.getByte(line.readerIndex() + offset));
    }

    /** Redis skips these between arguments, but ends an unquoted argument only at a separator. */
    private static boolean isWhitespace(byte value) {
        return isSeparator(value) || value == '\f' || value == VERTICAL_TAB;
    }

    private static boolean isSeparator(byte value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }
}
