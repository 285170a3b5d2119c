package io.relaymem.server.warmup;

import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A disk in memory that retains only the start of each file, and reads the rest as zeros. That suffices for a node that
 * is formatted, opened once and takes no snapshot. One thread at a time may use it.
 */
final class DiscardingDisk implements Disk {
    private static final int RETAINED_BYTES = 8 << 10;

    private final Map<Path, File> files = new HashMap<>();

    @Override
    public DiskFile openFile(Path path, OpenMode mode) throws IOException {
        if (mode.isReadOnly() && !files.containsKey(path)) {
            throw new NoSuchFileException(path.toString());
        }
        return files.computeIfAbsent(path, _ -> new File());
    }

    @Override
    public List<String> listFiles(Path directory) {
        return files.keySet().stream()
                .filter(path -> directory.equals(path.getParent()))
                .map(path -> path.getFileName().toString())
                .sorted()
                .toList();
    }

    @Override
    public void createDirectory(Path directory) {}

    @Override
    public void requireExclusiveWriteAccess(Path path) {}

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        File file = files.remove(source);
        if (file == null) {
            throw new NoSuchFileException(source.toString());
        }
        files.put(target, file);
    }

    @Override
    public void deleteIfExists(Path path) {
        files.remove(path);
    }

    @Override
    public void syncDirectory(Path directory) {}

    @Override
    public long getFreeBytes(Path directory) {
        return 0;
    }

    @Override
    public ByteBuffer allocateBuffer(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount);
    }

    private static final class File implements DiskFile {
        private final byte[] content = new byte[RETAINED_BYTES];
        private long size;

        @Override
        public void read(ByteBuffer target, long offset) throws IOException {
            if (offset + target.remaining() > size) {
                throw new EOFException(
                        "cannot read " + target.remaining() + " bytes at offset " + offset + " of " + size);
            }
            int start = limitOffset(offset);
            target.put(Arrays.copyOfRange(content, start, start + target.remaining()));
        }

        @Override
        public void write(ByteBuffer source, long offset) {
            long endOffset = offset + source.remaining();
            source.get(content, limitOffset(offset), limitOffset(endOffset) - limitOffset(offset));
            source.position(source.limit());
            size = Math.max(size, endOffset);
        }

        @Override
        public void sync() {}

        @Override
        public long getSize() {
            return size;
        }

        @Override
        public void truncate(long newSize) {
            size = Math.min(size, newSize);
            Arrays.fill(content, limitOffset(size), RETAINED_BYTES, (byte) 0);
        }

        @Override
        public boolean tryLock() {
            return true;
        }

        @Override
        public void close() {}

        private static int limitOffset(long offset) {
            return (int) Math.min(offset, RETAINED_BYTES);
        }
    }
}
