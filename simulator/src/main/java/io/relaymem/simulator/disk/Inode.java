package io.relaymem.simulator.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** The content of a simulated file, both in the page cache and on the device. */
final class Inode {
    static final int SECTOR_BYTES = SimulatedDisk.TINY_LIMITS.sectorBytes();

    private final BitSet dirtySectors = new BitSet();
    private byte[] cached = new byte[0];
    private byte[] durable = new byte[0];
    private int size;
    private int durableSize;

    int getSize() {
        return size;
    }

    int getDurableSize() {
        return durableSize;
    }

    byte[] copyContent() {
        return Arrays.copyOf(cached, size);
    }

    void read(ByteBuffer target, int offset) {
        target.put(cached, offset, target.remaining());
    }

    void write(ByteBuffer source, int offset, int byteCount) {
        int endSector = Math.ceilDiv(offset + byteCount, SECTOR_BYTES);
        if (endSector * SECTOR_BYTES > cached.length) {
            cached = Arrays.copyOf(cached, Math.max(endSector * SECTOR_BYTES, 2 * cached.length));
            durable = Arrays.copyOf(durable, cached.length);
        }
        source.get(cached, offset, byteCount);
        size = Math.max(size, offset + byteCount);
        dirtySectors.set(offset / SECTOR_BYTES, endSector);
    }

    void truncate(int maxSize) {
        size = Math.min(size, maxSize);
        Arrays.fill(cached, size, cached.length, (byte) 0);
    }

    void sync() {
        writeBack(() -> true);
        durableSize = size;
    }

    /** As Linux after a write-back error: the sectors stay readable, but no later fsync writes them. */
    void markClean() {
        dirtySectors.clear();
    }

    /** Keeps each unsynced sector, and the unsynced size, if {@code survives} says so, and empties the page cache. */
    void losePower(BooleanSupplier survives) {
        writeBack(survives);
        if (size != durableSize && survives.getAsBoolean()) {
            durableSize = size;
        }
        size = durableSize;
        Arrays.fill(durable, size, durable.length, (byte) 0);
        System.arraycopy(durable, 0, cached, 0, cached.length);
    }

    void flipBit(int offset, int bitIndex) {
        cached[offset] = (byte) (cached[offset] ^ (1 << bitIndex));
        durable[offset] = (byte) (durable[offset] ^ (1 << bitIndex));
    }

    private void writeBack(BooleanSupplier survives) {
        for (int sector = dirtySectors.nextSetBit(0); sector >= 0; sector = dirtySectors.nextSetBit(sector + 1)) {
            if (survives.getAsBoolean()) {
                System.arraycopy(cached, sector * SECTOR_BYTES, durable, sector * SECTOR_BYTES, SECTOR_BYTES);
            }
        }
        markClean();
    }
}
