package io.relaymem.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** The file operations that storage needs. The simulator replaces them with an in-memory file system. */
public interface Disk {
    /** Opens a file. A read-only mode throws {@link NoSuchFileException} if it is missing; other modes create it. */
    DiskFile openFile(Path file, OpenMode mode) throws IOException;

    /** Returns the sorted names of the regular files in {@code directory}, or an empty list if it is missing. */
    List<String> listFiles(Path directory) throws IOException;

    /** Durably creates {@code directory} and its parents, accessible only to their owner, unless they exist. */
    void createDirectory(Path directory) throws IOException;

    /** Throws if a user other than this process's and root can change or replace the existing {@code path}. */
    void requireExclusiveWriteAccess(Path path) throws IOException;

    /** Atomically replaces {@code target} with {@code source}. */
    void renameFile(Path source, Path target) throws IOException;

    /** Deletes a file or an empty directory. */
    void deleteIfExists(Path path) throws IOException;

    /** Makes the earlier creations, renames and deletions in {@code directory} durable. */
    void syncDirectory(Path directory) throws IOException;

    /** Returns the bytes that this process can still write to the file system of {@code directory}. */
    long getFreeBytes(Path directory) throws IOException;

    /** Allocates a zeroed buffer that this disk reads and writes without an intermediate copy. */
    ByteBuffer allocateBuffer(int byteCount);
}
