package io.relaymem.storage.snapshot;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;

/** A snapshot in one file that belongs to no node. All methods block, and throw {@link StorageException}. */
public record BackupFile(Path path) {
    /** Yields the next bytes of a snapshot's stream, at least one. */
    public interface ChunkSource {
        byte[] readChunk(long offset);
    }

    private interface Reader {
        void readBackup(BackupHeader header, BackupInstaller.SnapshotStream stream) throws IOException;
    }

    private static final int CHUNK_BYTES = 1 << 20;
    private static final Disk DISK = new LocalDisk();

    /** Refuses a path that {@link #writeBackup} would refuse, before the work of taking a snapshot. */
    public void requireWritable() {
        if (Files.exists(path)) {
            throw new StorageException(path + " exists; a backup never replaces a file");
        }
        if (!Files.isDirectory(getDirectory()) || !Files.isWritable(getDirectory())) {
            throw new StorageException(getDirectory() + " is not a writable directory");
        }
    }

    /** Creates the file. It appears under its name only once it is complete, durable, read back and verified. */
    public void writeBackup(BackupHeader header, ChunkSource source) {
        try {
            Path temporary = Files.createTempFile(getDirectory(), path.getFileName() + ".", ".partial");
            temporary.toFile().deleteOnExit();
            try {
                writeFile(temporary, header, source);
                new BackupFile(temporary).verifyBackup();
                Files.move(temporary, path);
            } finally {
                Files.deleteIfExists(temporary);
            }
            DISK.syncDirectory(getDirectory());
        } catch (IOException error) {
            throw new StorageException("cannot write the backup " + path, error);
        }
    }

    public BackupHeader readHeader() {
        return openBackup((_, _) -> {});
    }

    /** Verifies every byte against the checksums that the node computed when it encoded its state. */
    public BackupHeader verifyBackup() {
        return readParts(_ -> {});
    }

    /** Makes the verified backup the snapshot of a {@code directory} that has no data files. */
    public void installSnapshot(DataDirectory directory) {
        openBackup((header, stream) -> BackupInstaller.installSnapshot(directory, header.snapshot(), stream));
    }

    /** Like {@link #verifyBackup}, and passes the bytes of all parts to {@code consumer}, which may reject them. */
    public BackupHeader readParts(Consumer<ByteBuffer> consumer) {
        return openBackup((header, stream) -> {
            StreamParser parser = new StreamParser(header.snapshot(), new StreamParser.PartSink() {
                @Override
                public void writeBytes(ByteBuffer bytes) throws CorruptionException {
                    try {
                        consumer.accept(bytes);
                    } catch (IllegalArgumentException malformed) {
                        throw new CorruptionException("its snapshot", malformed);
                    }
                }
            });
            stream.copyTo(parser::parseBytes);
            parser.requireComplete();
        });
    }

    private Path getDirectory() {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static void writeFile(Path target, BackupHeader header, ChunkSource source) throws IOException {
        long byteCount = header.snapshot().byteCount();
        // Throttled, because the file may be on a node's disk.
        try (DiskFile file = DISK.openFile(target, OpenMode.DIRECT_BULK);
                WriteBehindWriter writer = new WriteBehindWriter(DISK, file)) {
            writer.appendBytes(header.encode());
            for (long offset = 0; offset < byteCount; ) {
                byte[] chunk = source.readChunk(offset);
                if (chunk.length == 0) {
                    throw new CorruptionException("the source sent no bytes for offset " + offset);
                }
                writer.appendBytes(ByteBuffer.wrap(chunk));
                offset += chunk.length;
            }
            writer.finishFile();
        }
    }

    private BackupHeader openBackup(Reader reader) {
        try (DiskFile file = DISK.openFile(path, OpenMode.READ)) {
            ByteBuffer prefix = Buffers.allocate((int) Math.min(BackupHeader.MAX_BYTES, file.getSize()));
            file.read(prefix, 0);
            BackupHeader header = BackupHeader.decode(prefix.flip());
            long expectedSize = prefix.position() + header.snapshot().byteCount();
            if (file.getSize() != expectedSize) {
                throw new CorruptionException("it has " + file.getSize() + " bytes, expected " + expectedSize);
            }
            reader.readBackup(header, sink -> copyStream(file, prefix.position(), sink));
            return header;
        } catch (CorruptionException damage) {
            throw new StorageException(path + " is not a valid backup: " + damage.getMessage());
        } catch (IOException error) {
            throw new StorageException("cannot read or restore the backup " + path, error);
        }
    }

    private static void copyStream(DiskFile file, long startOffset, BackupInstaller.ChunkSink sink) throws IOException {
        ByteBuffer buffer = DISK.allocateBuffer(CHUNK_BYTES);
        long size = file.getSize();
        for (long offset = startOffset; offset < size; offset += CHUNK_BYTES) {
            file.read(buffer.clear().limit((int) Math.min(CHUNK_BYTES, size - offset)), offset);
            sink.writeChunk(buffer.flip());
        }
    }
}
