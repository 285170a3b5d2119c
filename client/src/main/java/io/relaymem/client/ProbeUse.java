package io.relaymem.client;

/** When a client confirms linearizable recalls with probes, instead of leaving that to a node's barrier. */
public enum ProbeUse {
    NEVER,
    /** At a high request rate, and where the client measures that probes are clearly faster. */
    AUTOMATIC,
    /**
     * Also at a low rate, with connections to all nodes. That saves a round trip to the nearest node and triples the
     * client's packets, so it suits only a few clients. See journal/sparse-clients.md.
     */
    ALWAYS
}
