package io.relaymem.consensus.message;

import io.relaymem.consensus.config.Generations;

/** A message with the node id and the incarnation of the process that sent it, and the generations that it knew. */
public record Envelope(int sender, long incarnation, Generations generations, Message message) {
    /** Creates the envelope of a sender that knows of no replaced machine. */
    public Envelope(int sender, long incarnation, Message message) {
        this(sender, incarnation, Generations.INITIAL, message);
    }

    public Envelope withMessage(Message replacement) {
        return new Envelope(sender, incarnation, generations, replacement);
    }
}
