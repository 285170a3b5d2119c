package io.relaymem.consensus.port;

import io.relaymem.consensus.message.Envelope;

/** Sends messages to peers. It may lose, delay, duplicate or reorder them. */
public interface Transport {
    /** Encodes {@code envelope} during the call, because its entries are borrowed, and does not block. */
    void send(int nodeId, Envelope envelope);

    /** Sends the queued messages now. Otherwise the host does so after the poll. */
    default void flush() {}
}
