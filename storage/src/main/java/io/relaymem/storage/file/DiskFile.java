package io.relaymem.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file, used by one thread at a time, except that reads may be concurrent. */
public interface DiskFile extends Closeable {
    /** Fills the remainder of {@code target} from {@code offset}. Fails if the file ends first. */
    void read(ByteBuffer target, long offset) throws IOException;

    /** Writes the remainder of {@code source} at {@code offset}. */
    void write(ByteBuffer source, long offset) throws IOException;

    /** Makes the content and size durable, but not the directory entry. */
    void sync() throws IOException;

    long getSize() throws IOException;

    /** Shortens the file to {@code size} bytes if it is longer. */
    void truncate(long size) throws IOException;

    /** Takes an exclusive lock until the file is closed. Returns false if the file is already locked. */
    boolean tryLock() throws IOException;
}
