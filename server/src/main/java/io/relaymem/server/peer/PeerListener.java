package io.relaymem.server.peer;

import io.relaymem.consensus.message.Envelope;

/** Receives the events of a {@link PeerTransport} on its loop. */
public interface PeerListener {
    /** The buffers of {@code envelope} are valid only during the call. */
    void onMessage(Envelope envelope);

    /** The established connection to {@code nodeId} was closed, which usually means that its process ended. */
    void onDisconnected(int nodeId);
}
