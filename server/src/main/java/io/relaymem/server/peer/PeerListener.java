package io.relaymem.server.peer;

import io.relaymem.consensus.message.Envelope;
import io.relaymem.server.security.Revocations;

/** Receives the events of a {@link PeerTransport} on its loop. */
public interface PeerListener {
    /** The buffers of {@code envelope} are valid only during the call. */
    void onMessage(Envelope envelope);

    /** The established connection to {@code nodeId} was closed, which usually means that its process ended. */
    void onDisconnected(int nodeId);

    /** Returns the revocations that every peer must learn. A later result contains each earlier one. */
    default Revocations getRevocations() {
        return Revocations.NONE;
    }

    /** Receives a peer's revocations. On a new connection, they precede its first message. */
    default void onRevocations(Revocations revocations) {}
}
