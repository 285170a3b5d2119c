package io.relaymem.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log's limits count entry bytes, so the allocated buffers must stay close to that size. */
class ChunkPoolTest {
    private static final int CHUNK_BYTES = LogLimits.DEFAULT.chunkBytes();

    private int allocationCount;
    private final ChunkPool pool = new ChunkPool(CHUNK_BYTES, byteCount -> {
        allocationCount++;
        return ByteBuffer.allocate(byteCount);
    });

    @ParameterizedTest
    @ValueSource(ints = {100, 210_000, 350_000, 530_000, 1_050_000})
    void entriesFillThreeQuartersOfABuffer(int entryBytes) {
        int capacity = pool.acquireBuffer(entryBytes).capacity();

        assertThat(capacity % entryBytes).isLessThan(capacity / 4);
    }

    @Test
    void freesOnlyTheBuffersThatStayUnused() {
        ByteBuffer idle = pool.acquireBuffer(1);
        ByteBuffer busy = pool.acquireBuffer(1);
        pool.releaseBuffer(idle);
        for (int tick = 0; tick < 5_000; tick++) {
            pool.releaseBuffer(busy);
            pool.freeIdleBuffer();
            busy = pool.acquireBuffer(1);
        }
        assertThat(allocationCount).isEqualTo(2);
        pool.acquireBuffer(1);
        assertThat(allocationCount).isEqualTo(3);
    }

    @Test
    void replacesFreeBuffersThatAreTooSmall() {
        ByteBuffer small = pool.acquireBuffer(1);
        pool.releaseBuffer(small);
        assertThat(pool.acquireBuffer(1)).isSameAs(small);

        pool.releaseBuffer(small);
        assertThat(pool.acquireBuffer(CHUNK_BYTES + 1).capacity()).isGreaterThan(CHUNK_BYTES);
        assertThat(pool.acquireBuffer(1)).isNotSameAs(small);
    }
}
