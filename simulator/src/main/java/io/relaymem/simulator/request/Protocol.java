package io.relaymem.simulator.request;

/** How a {@link SimulatedConnection} orders its requests and routes its writes. */
public enum Protocol {
    RESP_ORDERED,
    RESP_UNORDERED,
    /** Ordered, and a follower forwards its writes. */
    HTTP
}
