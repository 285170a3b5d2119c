package io.relaymem.engine.move;

/** What a cluster does with one hash slot. The ordinals are stored in snapshots. */
public enum SlotState {
    /** The cluster stores nothing of the slot. */
    ABSENT,
    /** The cluster serves the slot. No other state allows a write or a recall. */
    OWNED,
    /** The outgoing move has stopped the slot's writes. Its target may already serve the slot. */
    SEALED,
    /** An incoming move is filling the slot. */
    IMPORTING,
    /** The slot's namespaces are being deleted, after a finished outgoing move or an aborted incoming one. */
    PURGING
}
