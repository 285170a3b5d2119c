package io.relaymem.verification.history;

/** How an attempt was sent. */
public enum Protocol {
    HTTP,
    RESP_ORDERED,
    RESP_UNORDERED,
    /** Ordered, after {@code CLIENT FORWARD ON}. */
    RESP_FORWARDED,
    /** Through the Java client, which failed or used a node's barrier. */
    CLIENT,
    /** Through the Java client, which confirmed the result by probes. */
    CLIENT_PROBES;

    /** Returns whether a node that does not lead can acknowledge a write. */
    public boolean isForwarded() {
        return this == HTTP || this == RESP_FORWARDED;
    }

    public boolean isOrdered() {
        return this == RESP_ORDERED || this == RESP_FORWARDED;
    }

    public boolean isClient() {
        return this == CLIENT || this == CLIENT_PROBES;
    }
}
