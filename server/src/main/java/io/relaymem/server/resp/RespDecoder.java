package io.relaymem.server.resp;

import io.netty.buffer.ByteBuf;
import io.relaymem.api.Limits;
import io.relaymem.api.parse.RequestErrors;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds the commands in one connection's input. An incomplete command stays in the input and is scanned again, which
 * costs little because the contents of arguments are skipped. An oversized command is discarded as it arrives.
 */
final class RespDecoder {
    static final int MAX_ARGUMENT_COUNT = 2 * Limits.MAX_DIMENSION;

    private static final int MAX_INLINE_BYTES = 128 << 10;
    private static final int MAX_LENGTH_DIGITS = 18;
    private static final long INCOMPLETE_LENGTH = -1;

    private final RespArguments arguments = new RespArguments();
    private final UnsafeBuffer view = arguments.getView();
    private int cursor;
    private long argumentsToDiscard;
    private long bytesToDiscard;

    enum Result {
        /** {@link RespDecoder#getArguments} holds a command, possibly an empty one. */
        COMMAND,
        TOO_LARGE,
        INCOMPLETE
    }

    RespArguments getArguments() {
        return arguments;
    }

    boolean isDiscarding() {
        return argumentsToDiscard > 0 || bytesToDiscard > 0;
    }

    /** Consumes the next command. Throws {@link RequestException} if the stream cannot be parsed any further. */
    Result decodeCommand(ByteBuf input) {
        arguments.reset(input);
        if (!discardOversizedCommand(input) || !input.isReadable()) {
            return Result.INCOMPLETE;
        }
        cursor = input.readerIndex();
        return view.getByte(cursor) == '*' ? decodeArray(input) : decodeInline(input);
    }

    private Result decodeArray(ByteBuf input) {
        long argumentCount = readLength(input, '*');
        if (argumentCount == INCOMPLETE_LENGTH) {
            return Result.INCOMPLETE;
        }
        if (argumentCount > MAX_ARGUMENT_COUNT) {
            return startDiscarding(input, argumentCount, 0);
        }
        for (long remaining = argumentCount; remaining > 0; remaining--) {
            long length = readLength(input, '$');
            if (length == INCOMPLETE_LENGTH) {
                return Result.INCOMPLETE;
            }
            if (cursor + length + 2 - input.readerIndex() > Limits.MAX_REQUEST_BYTES) {
                return startDiscarding(input, remaining - 1, length + 2);
            }
            if (cursor + length + 2 > input.writerIndex()) {
                return Result.INCOMPLETE;
            }
            arguments.addRange(cursor, (int) length);
            cursor += (int) length;
            skipLineEnd();
        }
        input.readerIndex(cursor);
        return Result.COMMAND;
    }

    private Result decodeInline(ByteBuf input) {
        int lineLength = input.bytesBefore(Math.min(input.readableBytes(), MAX_INLINE_BYTES), (byte) '\n');
        if (lineLength < 0) {
            if (input.readableBytes() >= MAX_INLINE_BYTES) {
                throw RequestErrors.createTooLarge("the inline command", MAX_INLINE_BYTES, "bytes");
            }
            return Result.INCOMPLETE;
        }
        InlineCommandParser.splitLine(input.readSlice(lineLength + 1), arguments);
        return arguments.getCount() > MAX_ARGUMENT_COUNT ? Result.TOO_LARGE : Result.COMMAND;
    }

    /** Reads a line that consists of {@code marker} and a non-negative integer. */
    private long readLength(ByteBuf input, char marker) {
        int end = input.writerIndex();
        if (cursor < end && view.getByte(cursor) != marker) {
            throw RequestErrors.createInvalid("protocol error: expected '" + marker + "'");
        }
        long length = 0;
        for (int digitCount = 0; ++cursor + 1 < end; digitCount++) {
            int value = view.getByte(cursor);
            if (value == '\r' && digitCount > 0) {
                skipLineEnd();
                return length;
            }
            if (value < '0' || value > '9' || digitCount == MAX_LENGTH_DIGITS) {
                throw RequestErrors.createInvalid("protocol error: expected a length and CRLF after '" + marker + "'");
            }
            length = 10 * length + value - '0';
        }
        return INCOMPLETE_LENGTH;
    }

    private void skipLineEnd() {
        if (view.getShort(cursor, ByteOrder.BIG_ENDIAN) != (('\r' << 8) | '\n')) {
            throw RequestErrors.createInvalid("protocol error: expected CRLF");
        }
        cursor += 2;
    }

    private Result startDiscarding(ByteBuf input, long argumentCount, long byteCount) {
        input.readerIndex(cursor);
        argumentsToDiscard = argumentCount;
        bytesToDiscard = byteCount;
        return Result.TOO_LARGE;
    }

    /** Returns whether the input is at the start of a command. */
    private boolean discardOversizedCommand(ByteBuf input) {
        while (isDiscarding() && input.isReadable()) {
            if (bytesToDiscard > 0) {
                int byteCount = (int) Math.min(bytesToDiscard, input.readableBytes());
                input.skipBytes(byteCount);
                bytesToDiscard -= byteCount;
            } else {
                cursor = input.readerIndex();
                long length = readLength(input, '$');
                if (length == INCOMPLETE_LENGTH) {
                    return false;
                }
                startDiscarding(input, argumentsToDiscard - 1, length + 2);
            }
        }
        return !isDiscarding();
    }
}
