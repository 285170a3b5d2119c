package io.relaymem.storage.file;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;

/** A file of the operating system. */
class LocalFile implements DiskFile {
    private final FileChannel channel;

    LocalFile(FileChannel channel) {
        this.channel = channel;
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
        long end = offset + target.remaining();
        while (target.hasRemaining()) {
            if (channel.read(target, end - target.remaining()) < 0) {
                throw new EOFException("the file ends before offset " + end);
            }
        }
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
        long end = offset + source.remaining();
        while (source.hasRemaining()) {
            channel.write(source, end - source.remaining());
        }
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void truncate(long size) throws IOException {
        channel.truncate(size);
    }

    @Override
    public boolean tryLock() throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException lockedByThisProcess) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
