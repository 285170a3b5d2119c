package io.relaymem.engine.copy;

/** The frames of a chunk. Each is its type's ordinal, a 32-bit length, and that many bytes. The ordinals are stored in logs. */
enum ExportFrameType {
    /** The name of the namespace that the following frames change. */
    NAMESPACE,
    /** Deletes all memories of the namespace. */
    RESET,
    /** The id of a memory to delete. */
    DELETION,
    /** The image of a record. */
    RECORD,
    /** The ordinal of a request id's kind, and its entry. */
    REQUEST_ID,
    /** Request ids of release 0.1.0, which every partition reads. It is the only frame of its chunk. */
    VERSION_2_IDS
}
