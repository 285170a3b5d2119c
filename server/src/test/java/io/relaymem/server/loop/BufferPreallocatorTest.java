package io.relaymem.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.BufferUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BufferPreallocatorTest {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int SMALL_LOG_BUFFER_COUNT = BufferPreallocator.MIN_HUGE_PAGE_LOG_BYTES / BUFFER_BYTES;

    private final BufferPreallocator allocator = new BufferPreallocator(BUFFER_BYTES, Runnable::run);

    @AfterEach
    void closeAllocator() {
        allocator.close();
    }

    @Test
    void cutsTheBuffersOfALargeLogFromAlignedHugePages() {
        allocateBuffers(SMALL_LOG_BUFFER_COUNT);

        List<ByteBuffer> buffers = allocateBuffers(16);

        for (int index = 0; index < buffers.size(); index++) {
            assertThat(buffers.get(index).capacity()).isEqualTo(BUFFER_BYTES);
            assertThat(BufferUtil.address(buffers.get(index)) % MappedMemory.HUGE_PAGE_BYTES)
                    .isEqualTo(index % 8L * BUFFER_BYTES);
        }
    }

    @Test
    void unmapsAFreedBufferAndKeepsTheRestOfItsHugePage() throws IOException {
        allocateBuffers(SMALL_LOG_BUFFER_COUNT);
        List<ByteBuffer> buffers = allocateBuffers(3);
        buffers.forEach(buffer -> buffer.putLong(0, 7).putLong(BUFFER_BYTES - Long.BYTES, 8));

        allocator.freeBuffer(buffers.get(1));

        // Another thread may map the freed range again, but not as a part of this mapping.
        assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                .anyMatch(line -> line.startsWith("%x-".formatted(BufferUtil.address(buffers.get(2)))));
        assertThat(buffers.get(0).getLong(BUFFER_BYTES - Long.BYTES)).isEqualTo(8);
        assertThat(buffers.get(2).getLong(0)).isEqualTo(7);
    }

    private List<ByteBuffer> allocateBuffers(int count) {
        return Stream.generate(() -> allocator.allocateBuffer(BUFFER_BYTES))
                .limit(count)
                .toList();
    }
}
