package io.relaymem.verification.chaos;

/** The faults that a chaos run draws from. */
enum FaultKind {
    KILL,
    KILL_ALL,
    /** Kills all nodes and removes their witnesses. */
    REBOOT_ALL,
    PAUSE,
    ISOLATE_MINORITY,
    /** Two sides that reach each other only through the remaining nodes. */
    PARTIAL_PARTITION,
    CUT_LINK,
    REPLACE_DISK
}
