package io.relaymem.server.resp;

import io.relaymem.config.SlotRange;
import io.relaymem.engine.MemoryView;
import io.relaymem.server.reply.ReplyFormat;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a recall's result as {@code [index, cursor, [memory, ...]]}, or a count as {@code [index, count]}. */
final class RespRecallEncoder implements ReplyFormat.RecallEncoder {
    private final RespWriter writer;
    private final boolean withVector;
    private @Nullable String coveredSlots;

    RespRecallEncoder(RespWriter writer, boolean withVector) {
        this.writer = writer;
        this.withVector = withVector;
    }

    @Override
    public void onCoveredSlots(BitSet slots) {
        coveredSlots = SlotRange.formatSlots(SlotRange.fromBitSet(slots));
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
        writer.writeArrayHeader(coveredSlots == null ? 3 : 4);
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
        if (coveredSlots != null) {
            writer.writeStrings(coveredSlots);
        }
    }
}
