package io.relaymem.storage.file;

/**
 * How a file is used. In the aligned modes, the offset and length of every write are multiples of the page size, and
 * its buffer comes from {@link Disk#allocateBuffer}.
 */
public enum OpenMode {
    READ,
    /** Small reads and writes at any offset. */
    READ_WRITE,
    /** Aligned writes that a commit waits for. */
    COMMIT,
    /** Aligned background writes, which may be throttled in favour of {@link #COMMIT} writes. */
    BULK
}
