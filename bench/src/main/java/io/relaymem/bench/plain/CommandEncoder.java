package io.relaymem.bench.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the generator's five kinds of requests as documented RESP commands, whatever the Java client adds to its own. */
final class CommandEncoder {
    private static final int LINE_END = ('\r' << 8) | '\n';

    private final List<byte[]> arguments = new ArrayList<>(16);

    private CommandEncoder() {}

    static ByteBuf encodeRequest(Request request, ByteBuf output) {
        CommandEncoder command = new CommandEncoder();
        command.addRequest(request);
        writeHeader(output, '*', command.arguments.size());
        for (byte[] argument : command.arguments) {
            writeHeader(output, '$', argument.length);
            output.writeBytes(argument).writeShort(LINE_END);
        }
        return output;
    }

    private void addRequest(Request request) {
        switch (request) {
            case WriteRequest write
            when write.operations().getFirst() instanceof Operation.Remember remember -> {
                addWrite("MEM.REMEMBER", write, remember.id());
                addPair("TEXT", remember.text());
                remember.tags().forEach(tag -> addPair("TAG", tag));
                addVector(remember.vector());
                if (remember.ttlMs() != Operation.NO_TTL) {
                    addPair("TTL", encodeDecimal(remember.ttlMs()));
                }
            }
            case WriteRequest write
            when write.operations().getFirst() instanceof Operation.Forget forget ->
                addWrite("MEM.FORGET", write, forget.id());
            case RecallRequest.Get get -> {
                addPair("MEM.GET", get.namespace());
                arguments.add(get.id());
            }
            case RecallRequest.ListByTags list -> {
                addPair("MEM.LIST", list.namespace());
                list.tags().forEach(tag -> addPair("TAG", tag));
                addPair("LIMIT", encodeDecimal(list.limit()));
            }
            case RecallRequest.Search search -> {
                addPair("MEM.SEARCH", search.namespace());
                addPair("K", encodeDecimal(search.k()));
                search.tags().forEach(tag -> addPair("TAG", tag));
                if (search.query() != null) {
                    addPair("QUERY", search.query());
                }
                addVector(search.vector());
            }
            default -> throw new IllegalArgumentException("the plain client cannot encode " + request);
        }
    }

    private void addWrite(String commandName, WriteRequest write, byte[] id) {
        addPair(commandName, write.namespace());
        arguments.add(id);
        addPair("REQID", write.requestId());
    }

    private void addVector(float @Nullable [] vector) {
        if (vector != null) {
            ByteBuffer bytes = ByteBuffer.allocate(vector.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asFloatBuffer().put(vector);
            addPair("VECTOR", bytes.array());
        }
    }

    private void addPair(String name, byte[] value) {
        arguments.add(name.getBytes(US_ASCII));
        arguments.add(value);
    }

    private static void writeHeader(ByteBuf output, char type, int count) {
        output.writeByte(type).writeBytes(encodeDecimal(count)).writeShort(LINE_END);
    }

    private static byte[] encodeDecimal(long value) {
        return Long.toString(value).getBytes(US_ASCII);
    }
}
