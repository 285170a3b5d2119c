package io.relaymem.simulator.cluster;

/** What a crash destroys besides the process. */
public enum CrashKind {
    /** Nothing: the page cache and the witness stay. */
    PROCESS,
    /** Unsynced writes are dropped or torn. */
    DEVICE_POWER_LOSS,
    /** Unsynced writes are dropped or torn, and the witness is gone. */
    REBOOT
}
