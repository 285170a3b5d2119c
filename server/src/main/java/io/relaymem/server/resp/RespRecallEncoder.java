package io.relaymem.server.resp;

import io.relaymem.engine.MemoryView;
import io.relaymem.server.reply.ReplyFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a recall's result as {@code [index, cursor, [memory, ...]]}, or a count as {@code [index, count]}. */
record RespRecallEncoder(RespWriter writer, boolean withVector) implements ReplyFormat.RecallEncoder {

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
        writer.writeArrayHeader(3);
        writer.writeInteger(index);
        writer.writeBulk(cursor);
        writer.writeArrayHeader(memoryCount);
    }

    @Override
    public void onMemory(MemoryView memory) {
        RespMemoryEncoder.encodeMemory(memory, withVector, writer.resp3(), writer.buffer());
        if (memory.getNamespace() != null) {
            writer.writeBulk(memory.getNamespace());
        }
    }

    @Override
    public void onCount(long index, long memoryCount) {
        writer.writeArrayHeader(2);
        writer.writeInteger(index);
        writer.writeInteger(memoryCount);
    }

    @Override
    public void onNamespaces(long index, byte @Nullable [] cursor, List<byte[]> names) {
        onHeader(index, cursor, names.size());
        names.forEach(writer::writeBulk);
    }

    @Override
    public void finishReply() {
        // RESP arrays have no terminator.
    }
}
