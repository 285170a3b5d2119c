package io.relaymem.server.resp;

import io.relaymem.engine.ByteView;
import io.relaymem.engine.MemoryView;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.Scores;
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
        writer.writeArrayHeader(withVector ? 10 : 6);
        writer.writeBulk(memory.getId());
        writer.writeInteger(memory.getVersion());
        writer.writeBulk(memory.getText());
        int tagCount = memory.getTagCount();
        writer.writeArrayHeader(tagCount);
        for (int index = 0; index < tagCount; index++) {
            writer.writeBulk(memory.getTag(index));
        }
        writeOptional(memory.hasMetadata() ? memory.getMetadata() : null);
        if (memory.hasScore()) {
            writeScore(memory.getScore());
        } else {
            writer.writeNull();
        }
        if (withVector) {
            writeFullFields(memory);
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

    private void writeFullFields(MemoryView memory) {
        writeOptional(memory.hasVector() ? memory.getVector() : null);
        writer.writeInteger(memory.getCreatedAtMs());
        writer.writeInteger(memory.getUpdatedAtMs());
        if (memory.hasExpiry()) {
            writer.writeInteger(memory.getExpiresAtMs());
        } else {
            writer.writeNull();
        }
    }

    private void writeOptional(@Nullable ByteView bytes) {
        if (bytes == null) {
            writer.writeNull();
        } else {
            writer.writeBulk(bytes);
        }
    }

    private void writeScore(double score) {
        writer.writeBulkHeader(Scores.countBytes(score));
        Scores.writeScore(writer.buffer(), score);
        writer.buffer().writeLineEnd();
    }
}
