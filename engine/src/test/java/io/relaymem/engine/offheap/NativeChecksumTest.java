package io.relaymem.engine.offheap;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import java.util.zip.CRC32C;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;

final class NativeChecksumTest {
    private static final long WINDOW_BYTES = 1L << 30;
    private static final int RANGE_BYTES = 1_000;

    @Test
    void matchesTheChecksumOfAnArray() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment segment = arena.allocate(RANGE_BYTES);
            assertChecksumMatches(segment.address());
        }
    }

    @Test
    void coversRangesAroundAWindowBoundary() {
        // Unlike an arena, this does not clear the memory, so only the pages that the test writes become resident.
        long address = UnsafeApi.allocateMemory(WINDOW_BYTES + 2 * RANGE_BYTES);
        try {
            long boundaryAddress = Math.ceilDiv(address + RANGE_BYTES, WINDOW_BYTES) * WINDOW_BYTES;
            assertChecksumMatches(boundaryAddress - RANGE_BYTES / 2);
            assertChecksumMatches(boundaryAddress);
            assertChecksumMatches(boundaryAddress - RANGE_BYTES);
        } finally {
            UnsafeApi.freeMemory(address);
        }
    }

    private static void assertChecksumMatches(long address) {
        byte[] bytes = new byte[RANGE_BYTES];
        new Random(address).nextBytes(bytes);
        NativeMemory.copyFromArray(bytes, 0, address, bytes.length);
        CRC32C expected = new CRC32C();
        expected.update(bytes);

        assertThat(NativeChecksum.computeChecksum(address, bytes.length)).isEqualTo((int) expected.getValue());
    }
}
