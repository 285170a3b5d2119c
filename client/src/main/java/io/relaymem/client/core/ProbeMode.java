package io.relaymem.client.core;

/** The argument of {@code MEM.PROBED}. */
enum ProbeMode {
    ONCE,
    /** A node that has to wait for a write also sends provisional results. */
    REPEAT
}
