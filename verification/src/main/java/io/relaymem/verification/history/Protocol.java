package io.relaymem.verification.history;

/** How an attempt was sent. */
public enum Protocol {
    HTTP,
    RESP_ORDERED,
    RESP_UNORDERED,
    /** Through the Java client, which failed or used a node's barrier. */
    CLIENT,
    /** Through the Java client, which confirmed the result by probes. */
    CLIENT_PROBES;

    public boolean isClient() {
        return this == CLIENT || this == CLIENT_PROBES;
    }
}
