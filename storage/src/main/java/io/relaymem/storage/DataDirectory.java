package io.relaymem.storage;

import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The names of the files in a node's data directory, and operations on them by name. */
public record DataDirectory(Disk disk, StorageConfig config) {
    public static final String WAL_MANIFEST = "wal.manifest";
    public static final String SNAPSHOT_MANIFEST = "snapshot.manifest";
    static final String LOCK = "lock";
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final int NUMBER_DIGITS = 12;
    private static final Pattern DATA_FILE = Pattern.compile("(wal|snapshot)(\\.manifest(\\.tmp)?|-[0-9]{12})");

    /** A series of numbered files. */
    public enum Series {
        WAL_SEGMENT("wal-"),
        SNAPSHOT_PART("snapshot-");

        private final String prefix;

        Series(String prefix) {
            this.prefix = prefix;
        }

        public String getFileName(long number) {
            String digits = Long.toString(number);
            return prefix + "0".repeat(Math.max(0, NUMBER_DIGITS - digits.length())) + digits;
        }
    }

    public Path resolve(String name) {
        return config.dataDirectory().resolve(name);
    }

    /** Returns the names of the WAL and snapshot files. Storage never touches files with other names. */
    public List<String> listDataFiles() throws IOException {
        return disk.listFiles(config.dataDirectory()).stream()
                .filter(DATA_FILE.asMatchPredicate())
                .toList();
    }

    /** Returns the numbers of the files of {@code series}, in ascending order. */
    public List<Long> listNumbers(Series series) throws IOException {
        return listDataFiles().stream()
                .filter(name -> name.startsWith(series.prefix))
                .map(name -> Long.valueOf(name.substring(series.prefix.length())))
                .toList();
    }

    public DiskFile openFile(String name, OpenMode mode) throws IOException {
        return disk.openFile(resolve(name), mode);
    }

    /** Opens for reading a file whose absence is damage. */
    public DiskFile openRequiredFile(String name) throws IOException {
        return openRequiredFile(name, OpenMode.READ);
    }

    public DiskFile openRequiredFile(String name, OpenMode readMode) throws IOException {
        try {
            return openFile(name, readMode);
        } catch (NoSuchFileException missing) {
            throw new CorruptionException(name + " is missing");
        }
    }

    public long getFileSize(String name) throws IOException {
        try (DiskFile file = openRequiredFile(name)) {
            return file.getSize();
        }
    }

    /** For a file that another thread may delete. */
    public long getFileSizeOrZero(String name) throws IOException {
        try (DiskFile file = openFile(name, OpenMode.READ)) {
            return file.getSize();
        } catch (NoSuchFileException deleted) {
            return 0;
        }
    }

    public void deleteFile(String name) throws IOException {
        disk.deleteIfExists(resolve(name));
    }

    /** Truncates the file first, so that its blocks are freed in steps that do not delay the WAL's fsyncs. */
    public void deleteBulkFile(String name) throws IOException {
        try (DiskFile file = openFile(name, OpenMode.BULK)) {
            file.truncate(0);
        }
        deleteFile(name);
    }

    public void sync() throws IOException {
        disk.syncDirectory(config.dataDirectory());
    }

    public <T> T readManifest(String name, Function<ByteBuffer, T> decoder) throws IOException {
        try (DiskFile file = openRequiredFile(name)) {
            return new MetadataCodec(config).readFile(file, resolve(name), decoder);
        }
    }

    /** Writes the next content of the manifest {@code name} to a temporary file. A failure changes nothing. */
    public void stageManifest(String name, ByteBuffer payload) throws IOException {
        deleteStagedManifest(name);
        try (DiskFile file = openFile(name + TEMPORARY_SUFFIX, OpenMode.READ_WRITE)) {
            file.write(new MetadataCodec(config).encode(payload), 0);
            file.sync();
        }
    }

    public void deleteStagedManifest(String name) throws IOException {
        deleteFile(name + TEMPORARY_SUFFIX);
    }

    /** Atomically and durably replaces the manifest {@code name}. After a failure, either version may survive. */
    public void commitManifest(String name) throws IOException {
        // The files that the manifest names must have durable directory entries before it does.
        sync();
        disk.renameFile(resolve(name + TEMPORARY_SUFFIX), resolve(name));
        sync();
    }
}
