package io.relaymem.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.LockSupport;

/**
 * A file for background work. It reaches the device in small steps, so that a WAL fsync never queues behind a large
 * write-back, and leaves the device idle after each step for as long as the step took. See journal/storage-io.md.
 */
final class ThrottledFile extends LocalFile {
    private static final int BUFFERED_SYNC_INTERVAL_BYTES = 1 << 20;

    /** A direct write leaves data only in the device's cache. */
    private static final int DIRECT_SYNC_INTERVAL_BYTES = 32 << 20;

    /** A file system can discard the freed blocks at once, which takes up to 20 ms for 16 MiB. */
    private static final int TRUNCATION_STEP_BYTES = 1 << 20;

    private static final long MAX_PAUSE_NANOS = 10_000_000;

    private final boolean direct;
    private long unsyncedBytes;

    ThrottledFile(FileChannel channel, boolean direct) {
        super(channel);
        this.direct = direct;
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
        unsyncedBytes += source.remaining();
        long writeNanos = System.nanoTime();
        super.write(source, offset);
        if (direct) {
            pauseAfterStep(writeNanos);
        }
        if (unsyncedBytes >= (direct ? DIRECT_SYNC_INTERVAL_BYTES : BUFFERED_SYNC_INTERVAL_BYTES)) {
            unsyncedBytes = 0;
            long syncNanos = System.nanoTime();
            sync();
            pauseAfterStep(syncNanos);
        }
    }

    @Override
    public void truncate(long size) throws IOException {
        for (long remainingBytes = getSize(); remainingBytes > size; ) {
            remainingBytes = Math.max(size, remainingBytes - TRUNCATION_STEP_BYTES);
            long startNanos = System.nanoTime();
            super.truncate(remainingBytes);
            pauseAfterStep(startNanos);
        }
    }

    private static void pauseAfterStep(long startNanos) {
        LockSupport.parkNanos(Math.min(MAX_PAUSE_NANOS, System.nanoTime() - startNanos));
    }
}
