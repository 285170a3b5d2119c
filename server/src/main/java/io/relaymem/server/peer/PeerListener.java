package io.relaymem.server.peer;

import io.relaymem.consensus.message.Envelope;
import io.relaymem.server.security.Revocations;

/** Receives the events of a {@link PeerTransport} on its loop. */
public interface PeerListener {
    /** The shortest time between two calls of {@link #onPartialMessage} for one connection. */
    long PARTIAL_MESSAGE_INTERVAL_NANOS = 20_000_000;

    /** The buffers of {@code envelope} are valid only during the call. */
    void onMessage(Envelope envelope);

    /** More bytes of an incomplete message have arrived, on the connection for fetches and snapshots if {@code isBulk}. */
    default void onPartialMessage(int nodeId, boolean isBulk) {}

    /** The established connection to {@code nodeId} was closed, which usually means that its process ended. */
    void onDisconnected(int nodeId);

    /** Returns false for a removed node, which is then not dialed. */
    default boolean needsPeer(int nodeId) {
        return true;
    }

    /** Returns the revocations that every peer must learn. A later result contains each earlier one. */
    default Revocations getRevocations() {
        return Revocations.NONE;
    }

    /** Receives a peer's revocations. On a new connection, they precede its first message. */
    default void onRevocations(Revocations revocations) {}
}
