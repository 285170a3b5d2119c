package io.relaymem.consensus.log;

/** The kinds of log entry. The ordinal is part of the WAL and peer formats: add new kinds at the end. */
public enum EntryType {
    /** A leader's first entry. Its payload proposes the settings of a new cluster. */
    LEADER_START,
    /** A client's write. Its key is the namespace hash. */
    WRITE,
    /** Expires the due memories of its {@link ExpirySlots}. It counts as a write to every namespace in them. */
    EXPIRE,
    /** Makes the process whose incarnation is the key current. */
    REJOIN,
    /** Makes every node report its state digest. A payload, of any content, tells that a requested compaction follows. */
    DIGEST_CHECK,
    /** The legacy entry that lets Raft campaign. */
    RAFT_ENABLED,
    MIGRATION_START,
    MIGRATION_ABORT,
    HANDOFF_INTENT,
    /** Its payload holds E and the last legacy position. */
    FENCE,
    MIGRATION_FINALIZE,
    /** Sets the wall offset to its key. It counts as a write to every namespace, whose expiry times it converts. */
    WALL_OFFSET,
    /** Raises the client index and the client epoch, from this entry on. Its payload is an {@code IndexJump}. */
    INDEX_JUMP,
    /** An operator's change of the state machine's settings, which is its payload. */
    SETTINGS_CHANGE,
    /** A Raft entry whose payload tells which nodes have a digest difference that blocks the handoff. */
    DIGEST_VERDICTS,
    /** A Raft entry after the fence, whose {@link MembershipChange} counts from when it is appended. */
    MEMBERSHIP
}
