package io.relaymem.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The measure by which the log is bounded. */
class LogCapacityTest {
    private long allocatedBytes;

    @Test
    void byteCountCoversTheAllocatedBuffers() {
        EntryLog log = new EntryLog(Layer.RAFT, new ChunkPool(LogLimits.DEFAULT.chunkBytes(), byteCount -> {
            allocatedBytes += byteCount;
            return ByteBuffer.allocate(byteCount);
        }));
        for (int i = 0; i < 400; i++) {
            log.append(EntryType.WRITE, 1, 0, 0, new byte[i % 4 == 3 ? 1_500 : 65_300]);
        }
        assertThat(allocatedBytes).isLessThan(log.getBufferByteCount(0, log.getLastIndex()) * 11 / 10);
    }
}
