package io.relaymem.storage.file;

/** How a file is used. */
public enum OpenMode {
    READ,
    /** Small reads and writes at any offset. */
    READ_WRITE,
    /** Writes that a commit waits for. */
    COMMIT,
    /** Background writes, which may be throttled in favour of {@link #COMMIT} writes. */
    BULK
}
