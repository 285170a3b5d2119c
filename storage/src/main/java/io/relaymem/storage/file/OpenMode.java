package io.relaymem.storage.file;

/** How a file is used. In the direct modes, buffers come from {@link Disk#allocateBuffer} and hold whole pages. */
public enum OpenMode {
    READ,
    /** Small reads and writes at any offset. */
    READ_WRITE,
    /** Writes that a commit waits for. */
    COMMIT,
    /** Background writes, which may be throttled in favour of {@link #COMMIT} writes. */
    BULK,
    /** Large reads that bypass the page cache. */
    DIRECT_READ,
    /** Large writes that bypass the page cache. */
    DIRECT_WRITE,
    /** Both {@link #BULK} and {@link #DIRECT_WRITE}. */
    DIRECT_BULK;

    public boolean isReadOnly() {
        return this == READ || this == DIRECT_READ;
    }
}
