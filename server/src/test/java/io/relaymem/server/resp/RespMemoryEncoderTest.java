package io.relaymem.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.reply.ReplyBuffer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the word-at-a-time encoder with {@link RespWriter}, on fields and numbers of every length. */
final class RespMemoryEncoderTest implements RecallSink {
    private static final int WRITE_COUNT = 1_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ReplyBuffer actual = new ReplyBuffer();
    private final ReplyBuffer expected = new ReplyBuffer();
    private int encodedCount;

    @AutoClose
    private final MemoryEngine engine = new MemoryEngine(EngineOptions.of(2, Long.MAX_VALUE));

    @Test
    void matchesPlainWriterAlsoWhereTheBufferSpills() {
        for (int write = 1; write <= WRITE_COUNT; write++) {
            byte[] namespace = Integer.toString(write).getBytes(ISO_8859_1);
            Operation.Remember memory = nextMemory();
            byte[] command = WriteCodec.encode(new WriteRequest(namespace, namespace, List.of(memory)));
            long index = (long) Math.pow(1.03, write) + write;
            engine.applyWrite(1, index, index - 2, ByteBuffer.wrap(command), 0, command.length);
            engine.recall(new RecallRequest.Get(namespace, memory.id(), 0, true), this);
            engine.recall(new RecallRequest.Search(namespace, nextVector(), 1, List.of(), -2, 0, true), this);
            if (write % 50 == 0) {
                assertThat(drainText(actual)).isEqualTo(drainText(expected));
            }
        }
        assertThat(encodedCount).isGreaterThan(WRITE_COUNT);
    }

    @Override
    public void onHeader(long index, byte[] cursor, int memoryCount) {
        encodedCount += memoryCount;
    }

    @Override
    public void onMemory(MemoryView memory) {
        boolean withVector = random.nextBoolean();
        RespWriter writer = new RespWriter(expected, random.nextBoolean());
        RespMemoryEncoder.encodeMemory(memory, withVector, writer.resp3(), actual);

        writer.writeArrayHeader(withVector ? 10 : 6);
        writer.writeBulk(memory.getId().toByteArray());
        writer.writeInteger(memory.getVersion());
        writer.writeBulk(memory.getText().toByteArray());
        writer.writeArrayHeader(memory.getTagCount());
        for (int tag = 0; tag < memory.getTagCount(); tag++) {
            writer.writeBulk(memory.getTag(tag).toByteArray());
        }
        writer.writeBulk(memory.hasMetadata() ? memory.getMetadata().toByteArray() : null);
        writer.writeBulk(
                memory.hasScore()
                        ? String.format(Locale.ROOT, "%.7f", memory.getScore()).getBytes(ISO_8859_1)
                        : null);
        if (withVector) {
            writer.writeBulk(memory.hasVector() ? memory.getVector().toByteArray() : null);
            writer.writeInteger(memory.getCreatedAtMs());
            writer.writeInteger(memory.getUpdatedAtMs());
            if (memory.hasExpiry()) {
                writer.writeInteger(memory.getExpiresAtMs());
            } else {
                writer.writeNull();
            }
        }
    }

    private Operation.Remember nextMemory() {
        return new Operation.Remember(
                nextBytes(256),
                random.nextInt(10) == 0 ? new byte[0] : nextBytes(Limits.MAX_TEXT_BYTES),
                Stream.generate(() -> nextBytes(256))
                        .limit(random.nextInt(Limits.MAX_TAG_COUNT + 1))
                        .toList(),
                random.nextInt(5) == 0 ? null : nextVector(),
                random.nextBoolean() ? null : nextBytes(Limits.MAX_METADATA_BYTES),
                random.nextBoolean() ? Operation.NO_TTL : Long.MAX_VALUE >>> random.nextInt(Long.SIZE - 1),
                Operation.ANY_VERSION);
    }

    /** Small integers make scores of exactly -1, 0 and 1 common. */
    private float[] nextVector() {
        return new float[] {random.nextBoolean() ? 1 : -1, random.nextInt(-3, 4)};
    }

    private byte[] nextBytes(int maxLength) {
        byte[] bytes = new byte[1 + (random.nextInt(maxLength) >> random.nextInt(12))];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String drainText(ReplyBuffer buffer) {
        ByteBuf content = buffer.detachContent();
        String text = content.toString(ISO_8859_1);
        content.release();
        return text;
    }
}
