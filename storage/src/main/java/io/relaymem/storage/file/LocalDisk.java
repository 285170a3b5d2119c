package io.relaymem.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The file system of the operating system. Files and directories are created accessible only to their owner. */
public final class LocalDisk implements Disk {
    /** The unit of the page cache. */
    public static final int PAGE_BYTES = 4096;

    private static final FileAttribute<?> FILE_PERMISSIONS =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    private static final FileAttribute<?> DIRECTORY_PERMISSIONS =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    private static final Set<OpenOption> WRITE_OPTIONS = Set.of(
            StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE, LinkOption.NOFOLLOW_LINKS);

    /**
     * Whether the direct modes bypass the page cache, which saves most of a snapshot's CPU time and a second copy in
     * RAM. Turn it off only on a file system without O_DIRECT. See journal/large-nodes.md.
     */
    public static final String DIRECT_IO_PROPERTY = "relaymem.directIo";

    private static final boolean DIRECT_IO = Boolean.parseBoolean(System.getProperty(DIRECT_IO_PROPERTY, "true"));
    private static final Set<OpenOption> DIRECT_READ_OPTIONS = addDirectOption(Set.of(StandardOpenOption.READ));
    private static final Set<OpenOption> DIRECT_WRITE_OPTIONS = addDirectOption(WRITE_OPTIONS);

    /** The device and inode of each directory at the last {@link #createDirectory} call for it. */
    private final Map<Path, Object> directoryKeys = new ConcurrentHashMap<>();

    @Override
    public DiskFile openFile(Path file, OpenMode mode) throws IOException {
        requireSameParent(file);
        return switch (mode) {
            case READ -> new LocalFile(FileChannel.open(file));
            case READ_WRITE, COMMIT -> new LocalFile(FileChannel.open(file, WRITE_OPTIONS, FILE_PERMISSIONS));
            case BULK ->
                new ThrottledFile(FileChannel.open(file, WRITE_OPTIONS, FILE_PERMISSIONS), /* direct= */ false);
            case DIRECT_READ -> new LocalFile(FileChannel.open(file, DIRECT_READ_OPTIONS));
            case DIRECT_WRITE -> new LocalFile(FileChannel.open(file, DIRECT_WRITE_OPTIONS, FILE_PERMISSIONS));
            case DIRECT_BULK ->
                new ThrottledFile(FileChannel.open(file, DIRECT_WRITE_OPTIONS, FILE_PERMISSIONS), DIRECT_IO);
        };
    }

    @Override
    public List<String> listFiles(Path directory) throws IOException {
        if (Files.notExists(directory)) {
            return List.of();
        }
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, LocalDisk::isRegularFile)) {
            paths.forEach(path -> names.add(path.getFileName().toString()));
        } catch (DirectoryIteratorException error) {
            throw error.getCause();
        }
        return names.stream().sorted().toList();
    }

    @Override
    public void createDirectory(Path directory) throws IOException {
        createMissingDirectories(directory);
        directoryKeys.put(directory, readFileKey(directory));
    }

    @Override
    public void requireExclusiveWriteAccess(Path path) throws IOException {
        WriteAccess.requireExclusive(path.toAbsolutePath());
        WriteAccess.requireExclusive(path.toRealPath());
    }

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        requireSameParent(source);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        requireSameParent(path);
        Files.deleteIfExists(path);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    @Override
    public long getFreeBytes(Path directory) {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public ByteBuffer allocateBuffer(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount + 2 * PAGE_BYTES)
                .alignedSlice(PAGE_BYTES)
                .slice(0, byteCount);
    }

    private void createMissingDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createMissingDirectories(parent);
            Files.createDirectories(directory, DIRECTORY_PERMISSIONS);
            syncDirectory(parent);
        }
    }

    /** Protects a volume that is mounted over the directory in which a node has already started. */
    public void requireSameParent(Path file) throws IOException {
        Path directory = file.getParent();
        if (directory != null
                && directoryKeys.containsKey(directory)
                && !readFileKey(directory).equals(directoryKeys.get(directory))) {
            throw new IOException(directory + " was replaced or mounted over while the node ran; restart the node");
        }
    }

    /** Unlike {@link Files#isRegularFile}, this never reports an I/O error as an absent file. */
    private static boolean isRegularFile(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
        } catch (NoSuchFileException deletedConcurrently) {
            return false;
        }
    }

    private static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    /** Uses reflection, because naming the option's class causes a compiler warning that cannot be suppressed. */
    private static Set<OpenOption> addDirectOption(Set<OpenOption> options) {
        Set<OpenOption> extended = new HashSet<>(options);
        try {
            extended.add((OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null));
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("the Java runtime lacks the module jdk.unsupported", error);
        }
        return DIRECT_IO ? extended : options;
    }
}
