package io.relaymem.consensus.message;

/** A message with the node id and the incarnation of the process that sent it. */
public record Envelope(int sender, long incarnation, Message message) {
    public Envelope withMessage(Message replacement) {
        return new Envelope(sender, incarnation, replacement);
    }
}
