package io.relaymem.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.LockSupport;

/**
 * A file for background writes. It syncs in small steps, so that a WAL fsync never queues behind a large write-back, and
 * leaves the device idle after each step for as long as the step took. See journal/storage-io.md.
 */
final class ThrottledFile extends LocalFile {
    private static final int SYNC_INTERVAL_BYTES = 1 << 20;
    private static final long MAX_PAUSE_NANOS = 10_000_000;

    private long unsyncedBytes;

    ThrottledFile(FileChannel channel) {
        super(channel);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
        unsyncedBytes += source.remaining();
        super.write(source, offset);
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
            unsyncedBytes = 0;
            long startNanos = System.nanoTime();
            sync();
            LockSupport.parkNanos(Math.min(MAX_PAUSE_NANOS, System.nanoTime() - startNanos));
        }
    }
}
