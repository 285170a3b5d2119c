package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C of a command, which is computed when it is parsed and becomes part of its entry's checksum. */
public final class Checksums {
    private Checksums() {}

    public static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(offset, length));
        return (int) checksum.getValue();
    }

    /** Throws {@link DamagedEntryException} unless {@code command} has {@code expectedChecksum}. */
    public static void requireIntact(byte[] command, int expectedChecksum) {
        if (computeChecksum(command) != expectedChecksum) {
            throw new DamagedEntryException("a command");
        }
    }
}
