package io.relaymem.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.relaymem.api.parse.RequestErrors;
import java.util.HexFormat;

/** Splits a command that was typed as one line. Arguments may be quoted; double quotes allow backslash escapes. */
final class InlineCommandParser {
    private InlineCommandParser() {}

    /** Splits {@code line}, which ends with a line feed, into {@code arguments}. */
    static void splitLine(ByteBuf line, RespArguments arguments) {
        ByteBuf unquoted =
                Unpooled.wrappedBuffer(new byte[line.readableBytes()]).clear();
        arguments.reset(unquoted);
        while (line.isReadable()) {
            byte first = line.readByte();
            if (isSeparator(first)) {
                continue;
            }
            int start = unquoted.writerIndex();
            if (first == '"' || first == '\'') {
                copyQuoted(line, first, unquoted);
            } else {
                for (byte value = first; !isSeparator(value); value = line.readByte()) {
                    unquoted.writeByte(value);
                }
            }
            arguments.addRange(start, unquoted.writerIndex() - start);
        }
    }

    private static void copyQuoted(ByteBuf line, byte quote, ByteBuf unquoted) {
        while (line.isReadable()) {
            byte value = line.readByte();
            if (value == quote) {
                return;
            }
            unquoted.writeByte(value == '\\' && quote == '"' ? readEscape(line) : value);
        }
        throw RequestErrors.createInvalid("protocol error: unbalanced quotes in the inline command");
    }

    private static int readEscape(ByteBuf line) {
        byte escaped = line.readByte();
        return switch (escaped) {
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'x' -> 16 * readHexDigit(line) + readHexDigit(line);
            default -> escaped;
        };
    }

    private static int readHexDigit(ByteBuf line) {
        byte digit = line.readByte();
        if (!HexFormat.isHexDigit(digit)) {
            throw RequestErrors.createInvalid("protocol error: \\x needs two hexadecimal digits");
        }
        return HexFormat.fromHexDigit(digit);
    }

    private static boolean isSeparator(byte value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }
}
