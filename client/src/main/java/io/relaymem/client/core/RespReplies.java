package io.relaymem.client.core;

import io.netty.handler.codec.DecoderException;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;
import io.relaymem.api.probe.ReportHeader;
import io.relaymem.client.core.RecallReply.Field;
import io.relaymem.client.core.RecallReply.IntegerField;
import io.relaymem.client.core.RespReader.IncompleteInputException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the replies to data commands and probes. The shape of a reply determines its kind. */
final class RespReplies {
    private static final int BRIEF_MEMORY_FIELD_COUNT = 6;
    private static final int FULL_MEMORY_FIELD_COUNT = 10;
    private static final int PAGE_REPLY_LENGTH = 3;
    private static final int COUNT_REPLY_LENGTH = 2;
    private static final Map<String, ErrorCode> CODES_BY_NAME =
            Stream.of(ErrorCode.values()).collect(Collectors.toUnmodifiableMap(ErrorCode::name, code -> code));
    private static final Pattern RETRY_AFTER = Pattern.compile("retry_after_ms=(\\d{1,9})");

    private final RecallReply reply = new RecallReply();

    /** Consecutive reports usually have the same header, which is then decoded once. */
    private final byte[] lastHeaderBytes = new byte[ReportHeader.ENCODED_BYTES];

    private @Nullable ReportHeader lastHeader;

    /** Calls {@code listener} only after the whole reply has been read. */
    void decodeReply(RespReader reader, long sequence, Protocol.ReplyListener listener)
            throws IncompleteInputException {
        byte type = reader.peekType();
        if (type == '-') {
            decodeError(reader.readLine(), sequence, listener);
        } else if (type == '+') {
            reader.readLine();
            listener.onAcknowledged(sequence);
        } else if (type == '$' && listener.expectsText(sequence)) {
            listener.onText(sequence, reader.readBulkText());
        } else if (type == '$') {
            int length = reader.readBulk();
            ReportHeader header = decodeHeader(reader, length, ReportHeader.ENCODED_BYTES);
            listener.onReported(sequence, header, reader.getBytes(), reader.getBulkOffset(), length);
        } else {
            decodeArray(reader, sequence, listener);
        }
    }

    private static void decodeError(String line, long sequence, Protocol.ReplyListener listener) {
        if (line.startsWith("MOVED ")) {
            listener.onRedirected(sequence, line.substring(line.lastIndexOf(' ') + 1));
        } else {
            listener.onRefused(sequence, parseError(line));
        }
    }

    private void decodeArray(RespReader reader, long sequence, Protocol.ReplyListener listener)
            throws IncompleteInputException {
        int elementCount = reader.readArrayLength();
        if (reader.peekType() == '$') {
            ReportHeader header = decodeHeader(reader, reader.readBulk(), ReportHeader.computeReportBytes(1));
            reply.setReport(header, ReportHeader.decodeIndex(reader.getBytes(), reader.getBulkOffset(), 0));
            elementCount = reader.readArrayLength();
        } else {
            reply.setReport(null, ReportHeader.NO_INDEX);
        }
        int startOffset = reader.getPosition();
        long first = reader.readInteger();
        if (elementCount == COUNT_REPLY_LENGTH) {
            reply.wrapBytes(reader.getBytes(), first, null);
            reply.setMatchCount(reader.readInteger());
        } else if (reader.peekType() == ':') {
            listener.onWritten(sequence, new WriteResult(first, reader.readInteger(), (int) reader.readInteger()));
            return;
        } else {
            reply.wrapBytes(reader.getBytes(), first, reader.readBulkText());
            decodePage(reader);
            if (elementCount > PAGE_REPLY_LENGTH) {
                reply.setServedSlots(Discovery.parseSlotRanges(Objects.requireNonNull(reader.readBulkText())));
            }
        }
        reply.setByteRange(startOffset, reader.getPosition());
        listener.onRecalled(sequence, reply);
    }

    private void decodePage(RespReader reader) throws IncompleteInputException {
        for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
            if (reader.peekType() == '$') {
                reply.addNamespace(Objects.requireNonNull(reader.readBulkText()));
            } else {
                decodeMemory(reader, reply);
            }
        }
    }

    /** Decodes the header of the bulk string of {@code length} bytes that {@code reader} has just read. */
    private ReportHeader decodeHeader(RespReader reader, int length, int minLength) {
        if (length < minLength) {
            throw new DecoderException("expected a report of at least " + minLength + " bytes, got " + length);
        }
        int offset = reader.getBulkOffset();
        int headerLength = lastHeaderBytes.length;
        if (lastHeader == null
                || !Arrays.equals(lastHeaderBytes, 0, headerLength, reader.getBytes(), offset, offset + headerLength)) {
            lastHeader = ReportHeader.decode(reader.getBytes(), offset);
            System.arraycopy(reader.getBytes(), offset, lastHeaderBytes, 0, headerLength);
        }
        return lastHeader;
    }

    static AttemptError parseError(String line) {
        String[] parts = line.split(" ", 3);
        ErrorCode code = parts.length == 3 ? CODES_BY_NAME.get(parts[1]) : null;
        if (code == null) {
            boolean unauthenticated = line.startsWith("NOAUTH") || line.startsWith("WRONGPASS");
            return new AttemptError(unauthenticated ? ErrorCode.UNAUTHENTICATED : ErrorCode.INVALID_ARGUMENT, line, 0);
        }
        Matcher hint = RETRY_AFTER.matcher(line);
        return new AttemptError(code, parts[2], hint.find() ? Long.parseLong(hint.group(1)) : 0);
    }

    private static void decodeMemory(RespReader reader, RecallReply reply) throws IncompleteInputException {
        int fieldCount = reader.readArrayLength();
        reply.beginMemory();
        decodeField(reader, reply, Field.ID);
        reply.setInteger(IntegerField.VERSION, reader.readInteger());
        decodeField(reader, reply, Field.TEXT);
        for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
            int length = reader.readBulk();
            reply.addTag(reader.getBulkOffset(), length);
        }
        decodeField(reader, reply, Field.METADATA);
        decodeField(reader, reply, Field.SCORE);
        if (fieldCount > BRIEF_MEMORY_FIELD_COUNT) {
            decodeField(reader, reply, Field.VECTOR);
            reply.setInteger(IntegerField.CREATED_AT_MS, reader.readInteger());
            reply.setInteger(IntegerField.UPDATED_AT_MS, reader.readInteger());
            reply.setInteger(
                    IntegerField.EXPIRES_AT_MS, reader.peekType() == ':' ? reader.readInteger() : reader.readBulk());
        }
        if (fieldCount > FULL_MEMORY_FIELD_COUNT) {
            reply.addNamespace(Objects.requireNonNull(reader.readBulkText()));
        }
    }

    private static void decodeField(RespReader reader, RecallReply reply, Field field) throws IncompleteInputException {
        int length = reader.readBulk();
        reply.setField(field, reader.getBulkOffset(), length);
    }
}
