package io.relaymem.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.LockSupport;

/** A file for background writes, which leaves the device idle between them. */
final class ThrottledFile extends LocalFile {
    private static final int PAUSE_FACTOR = Integer.getInteger("relaymem.bulkPauseFactor", 0);
    private static final long SYNC_BYTES = Long.getLong("relaymem.bulkSyncBytes", Long.MAX_VALUE);

    private long unsyncedBytes;

    ThrottledFile(FileChannel channel) {
        super(channel);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
        long startNanos = System.nanoTime();
        unsyncedBytes += source.remaining();
        super.write(source, offset);
        if (unsyncedBytes >= SYNC_BYTES) {
            unsyncedBytes = 0;
            sync();
        }
        LockSupport.parkNanos(Math.min(10_000_000, PAUSE_FACTOR * (System.nanoTime() - startNanos)));
    }
}
