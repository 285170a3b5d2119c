package io.relaymem.verification.history;

/** What the test did to the cluster. Each kind says whether it is recorded before or after the action. */
public enum EventKind {
    /** Before SIGKILL. */
    KILL,
    /** Before SIGTERM. */
    STOP,
    /** After a restarted node answers. */
    START,
    /** Before SIGSTOP. */
    PAUSE,
    /** After SIGCONT. */
    RESUME,
    /** After a minority was cut off from all other nodes. */
    ISOLATE,
    /** After links were cut without isolating a minority. */
    CUT_LINKS,
    /** After a probing client has lost some nodes. */
    CUT_OFF,
    /** Before all links are restored. */
    HEAL,
    /** After the disk or witness of a stopped node was changed. */
    DISK,
    /** Before a migration step is requested, and after it is done. */
    MIGRATION,
    /** Before an operator's action other than a migration step or a stop. */
    MAINTENANCE
}
