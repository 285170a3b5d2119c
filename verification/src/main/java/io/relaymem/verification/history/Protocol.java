package io.relaymem.verification.history;

/** How an attempt was sent. */
public enum Protocol {
    HTTP,
    RESP_ORDERED,
    RESP_UNORDERED
}
