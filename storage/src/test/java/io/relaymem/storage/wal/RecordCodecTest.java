package io.relaymem.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.WalRecordSink;
import io.relaymem.storage.Buffers;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The record parser on bytes that no checksum has filtered. */
class RecordCodecTest {
    @Test
    void decodingAndEncodingAgainYieldsTheSameBytes() {
        assertThat(transcodeRecords(createRecords())).isEqualTo(createRecords());
    }

    @Test
    void fuzzedRecordsAreDecodedWholeOrRejected() {
        RandomGenerator random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            ByteBuffer input = createRecords();
            input.put(random.nextInt(input.limit()), (byte) random.nextInt());
            input.limit(attempt % 4 == 0 ? random.nextInt(input.limit()) : input.limit());
            try {
                assertThat(transcodeRecords(input).limit()).isEqualTo(input.limit());
            } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException rejection) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(5000, 15_000);
    }

    private static ByteBuffer createRecords() {
        ByteBuffer output = Buffers.allocate(256);
        RecordCodec.encodeHardState(
                HardState.INITIAL.withEpoch(Layer.RAFT, 4).withVote(2, 99).withSeal(), output);
        RecordCodec.encodeEntries(
                new Position(Layer.RAFT, 4, 17), 15, new EntryBatch(2, ByteBuffer.wrap(new byte[] {1, 2, 3})), output);
        RecordCodec.encodeEntries(Position.ORIGIN, 0, EntryBatch.EMPTY, output);
        return output.flip();
    }

    private static ByteBuffer transcodeRecords(ByteBuffer input) {
        ByteBuffer output = Buffers.allocate(input.capacity());
        RecordCodec.decodeRecords(input, new WalRecordSink() {
            @Override
            public void appendHardState(HardState hardState) {
                RecordCodec.encodeHardState(hardState, output);
            }

            @Override
            public void appendEntries(Position previous, long commitIndex, EntryBatch entries) {
                RecordCodec.encodeEntries(previous, commitIndex, entries, output);
            }
        });
        return output.flip();
    }
}
