package io.relaymem.client.core;

/** A node's rank for the recalls of one client. */
enum Proximity {
    /** The near node that all clients of a zone prefer at a low rate, so that their recalls share its barrier rounds. */
    PRIMARY,
    NEAR,
    FAR,
    DRAINED;

    boolean isNear() {
        return this == PRIMARY || this == NEAR;
    }
}
