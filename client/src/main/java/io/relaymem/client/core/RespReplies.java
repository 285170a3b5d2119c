package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;
import io.relaymem.client.core.RecallReply.Field;
import io.relaymem.client.core.RecallReply.IntegerField;
import io.relaymem.client.core.RespReader.IncompleteInputException;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decodes the replies to data commands. The shape of a reply determines its kind. */
final class RespReplies {
    private static final int BRIEF_MEMORY_FIELD_COUNT = 6;
    private static final int COUNT_REPLY_LENGTH = 2;
    private static final Map<String, ErrorCode> CODES_BY_NAME =
            Stream.of(ErrorCode.values()).collect(Collectors.toUnmodifiableMap(ErrorCode::name, code -> code));
    private static final Pattern RETRY_AFTER = Pattern.compile("retry_after_ms=(\\d{1,9})");

    private RespReplies() {}

    /** Calls {@code listener} only after the whole reply has been read. */
    static void decodeReply(RespReader reader, long sequence, RecallReply reply, Protocol.ReplyListener listener)
            throws IncompleteInputException {
        if (reader.peekType() == '-') {
            String line = reader.readLine();
            if (line.startsWith("MOVED ")) {
                listener.onRedirected(sequence, line.substring(line.lastIndexOf(' ') + 1));
            } else {
                listener.onRefused(sequence, parseError(line));
            }
            return;
        }
        int elementCount = reader.readArrayLength();
        long first = reader.readInteger();
        if (elementCount == COUNT_REPLY_LENGTH) {
            reply.reset(first);
            reply.setMatchCount(reader.readInteger());
            listener.onRecalled(sequence, reply);
            return;
        }
        if (reader.peekType() == ':') {
            listener.onWritten(sequence, new WriteResult(first, reader.readInteger(), (int) reader.readInteger()));
            return;
        }
        reply.wrapBytes(reader.getBytes(), first, reader.readBulkText());
        for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
            if (reader.peekType() == '$') {
                reply.addNamespace(Objects.requireNonNull(reader.readBulkText()));
            } else {
                decodeMemory(reader, reply);
            }
        }
        listener.onRecalled(sequence, reply);
    }

    static Refusal parseError(String line) {
        String[] parts = line.split(" ", 3);
        ErrorCode code = parts.length == 3 ? CODES_BY_NAME.get(parts[1]) : null;
        if (code == null) {
            boolean unauthenticated = line.startsWith("NOAUTH") || line.startsWith("WRONGPASS");
            return new Refusal(unauthenticated ? ErrorCode.UNAUTHENTICATED : ErrorCode.INVALID_ARGUMENT, line, 0);
        }
        Matcher hint = RETRY_AFTER.matcher(line);
        return new Refusal(code, parts[2], hint.find() ? Long.parseLong(hint.group(1)) : 0);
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
    }

    private static void decodeField(RespReader reader, RecallReply reply, Field field) throws IncompleteInputException {
        int length = reader.readBulk();
        reply.setField(field, reader.getBulkOffset(), length);
    }
}
