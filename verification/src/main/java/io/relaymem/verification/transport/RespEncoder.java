package io.relaymem.verification.transport;

import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.Filter;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.WriteCall;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Builds one RESP command. */
final class RespEncoder {
    private final List<byte[]> arguments = new ArrayList<>();

    static RespEncoder encodeCall(Call call) {
        RespEncoder command = new RespEncoder();
        switch (call) {
            case WriteCall write -> command.addWrite(write);
            case RecallCall recall -> command.addRecall(recall);
        }
        return command;
    }

    void addArguments(Object... values) {
        for (Object value : values) {
            arguments.add(value.toString().getBytes(StandardCharsets.UTF_8));
        }
    }

    void writeTo(OutputStream output) throws IOException {
        output.write(("*" + arguments.size()).getBytes(StandardCharsets.US_ASCII));
        for (byte[] argument : arguments) {
            output.write(("\r\n$" + argument.length + "\r\n").getBytes(StandardCharsets.US_ASCII));
            output.write(argument);
        }
        output.write('\r');
        output.write('\n');
    }

    private void addWrite(WriteCall write) {
        Mutation first = write.mutations().getFirst();
        if (write.mutations().size() > 1) {
            addArguments(
                    "MEM.BATCH",
                    write.namespace(),
                    "REQID",
                    write.requestId(),
                    JsonCodec.encodeBatch(write.mutations()));
        } else if (first.kind() == Mutation.Kind.FORGET_ALL) {
            addArguments("MEM.FORGETALL", write.namespace(), "REQID", write.requestId());
            addFields(first);
        } else {
            addArguments("MEM." + first.kind(), write.namespace(), first.id(), "REQID", write.requestId());
            addFields(first);
        }
    }

    private void addFields(Mutation mutation) {
        if (mutation.textSeed() != 0) {
            addArguments("TEXT", Contents.createText(mutation.textSeed()));
        }
        addTags(mutation.tagMask());
        addVector(mutation.vectorSeed());
        if (mutation.metadataSeed() != 0) {
            addArguments("META", Contents.createMetadata(mutation.metadataSeed()));
        }
        if (mutation.filter() != null) {
            addArguments("FILTER", JsonCodec.encodeFilter(mutation.filter()));
        }
        if (mutation.ttlMs() != 0) {
            addArguments("TTL", mutation.ttlMs());
        }
        if (mutation.ifVersion() != null) {
            addArguments("IFVERSION", mutation.ifVersion());
        }
    }

    private void addRecall(RecallCall recall) {
        switch (recall.query()) {
            case Query.ById get -> addArguments("MEM.GET", recall.namespace(), get.id());
            case Query.ByTags list -> {
                addArguments("MEM.LIST", recall.namespace(), "LIMIT", list.limit());
                addTags(list.tagMask());
                if (list.after() != null) {
                    addArguments("CURSOR", list.after().cursor());
                }
            }
            case Query.ByVector search -> {
                addArguments("MEM.SEARCH", recall.namespace());
                addVector(search.vectorSeed());
                addArguments("K", search.limit());
                addTags(search.tagMask());
                if (search.minScore() != null) {
                    addArguments("MINSCORE", search.minScore());
                }
            }
            case Query.ByText search -> {
                addArguments("MEM.SEARCH", recall.namespace(), "QUERY", search.text(), "K", search.limit());
                addTags(search.tagMask());
            }
            case Query.Count count -> {
                addArguments("MEM.COUNT", recall.namespace());
                addTags(count.tagMask());
            }
            case Query.Namespaces page -> {
                addArguments("MEM.NAMESPACES", recall.namespace(), "LIMIT", page.limit());
                if (page.cursor() != null) {
                    addArguments("CURSOR", page.cursor());
                }
            }
        }
        addRecallOptions(recall);
    }

    private void addRecallOptions(RecallCall recall) {
        Filter filter = recall.query().filter();
        if (filter != null) {
            addArguments("FILTER", JsonCodec.encodeFilter(filter));
        }
        if (recall.withVector()) {
            addArguments("FULL");
        }
        if (!recall.isLinearizable()) {
            addArguments("MININDEX", recall.minIndex());
        }
    }

    private void addTags(int tagMask) {
        Contents.createTags(tagMask).forEach(tag -> addArguments("TAG", tag));
    }

    private void addVector(int vectorSeed) {
        if (vectorSeed != 0) {
            byte[] bytes = new byte[Contents.DIMENSION * Float.BYTES];
            ByteBuffer.wrap(bytes)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer()
                    .put(Contents.createVector(vectorSeed));
            addArguments("VECTOR");
            arguments.add(bytes);
        }
    }
}
