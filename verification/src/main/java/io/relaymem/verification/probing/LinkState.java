package io.relaymem.verification.probing;

/** The state of the network between one client and one node. */
public enum LinkState {
    OPEN,
    /** Nothing passes, and the delayed bytes arrive once the link is open again, as with TCP's retransmissions. */
    SILENT,
    /** Connections are reset, and new ones are refused. */
    RESET
}
