package io.relaymem.server.health;

/** A fault of this node's machine or network that makes it a bad leader, although its peers still hear it. */
public enum Impairment {
    CPU_STARVATION,
    PACKET_LOSS,
    UNREACHABLE_FROM_CLIENTS
}
