package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;
import static io.relaymem.engine.offheap.NativeMemory.readBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Blocks do not overlap, and freed memory is reused across sizes and returned. */
final class AllocatorTest {
    private static final int LIVE_BYTES = 8 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> contents = new ArrayList<>();
    private final IdentityHashMap<byte[], Long> addresses = new IdentityHashMap<>();
    private final Map<Long, byte[]> contentsByAddress = new HashMap<>();

    @AutoClose
    private final Allocator allocator = new Allocator();

    @Test
    void reusesMemoryAfterChurnInSizesAndReleasesEmptyChunks() {
        for (int maxLength : new int[] {100, 600, 5_000, 80_000, 300}) {
            for (long allocated = 0; allocated < 3L * LIVE_BYTES; ) {
                allocated += allocateBlock(random.nextInt(maxLength));
                while (allocator.getAllocatedBytes() > LIVE_BYTES) {
                    freeRandomBlock();
                }
            }
            assertThat(allocator.getReservedBytes()).isLessThan(LIVE_BYTES * 14L / 10);
        }
        while (!contents.isEmpty()) {
            freeRandomBlock();
        }
        assertThat(allocator.getAllocatedBytes()).isZero();
        assertThat(allocator.getReservedBytes()).isLessThanOrEqualTo(LIVE_BYTES / 2);
    }

    private int allocateBlock(int length) {
        byte[] content = new byte[length];
        random.nextBytes(content);
        compactBlocks(length);
        long address = allocator.allocate(length);
        copyFromArray(content, 0, address, length);
        contents.add(content);
        registerBlock(address, content);
        return length;
    }

    private void compactBlocks(int length) {
        while (allocator.isFragmented(length)) {
            long block = allocator.advanceCompaction();
            if (block != NULL) {
                registerBlock(allocator.slideBlock(block), contentsByAddress.remove(block));
            }
        }
    }

    private void registerBlock(long address, byte[] content) {
        addresses.put(content, address);
        contentsByAddress.put(address, content);
    }

    private void freeRandomBlock() {
        byte[] content = contents.set(random.nextInt(contents.size()), contents.getLast());
        contents.removeLast();
        long address = addresses.remove(content);
        contentsByAddress.remove(address);
        assertThat(Arrays.mismatch(readBytes(address, content.length), content)).isEqualTo(-1);
        allocator.free(address);
    }
}
