package io.relaymem.simulator.network;

import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;

/**
 * A message in transit, as the production codec decoded it. {@code sender} and {@code receiver} are the ids of machines,
 * which differ from their node ids once they are replaced. {@code checksum} covers the encoded bytes.
 */
public record Packet(int sender, int receiver, Envelope envelope, int checksum) {
    public Packet withReceiver(int newReceiver) {
        return new Packet(sender, newReceiver, envelope, checksum);
    }

    public Packet withMessage(Message replacement) {
        return withEnvelope(envelope.withMessage(replacement));
    }

    public Packet withEnvelope(Envelope replacement) {
        return new Packet(sender, receiver, replacement, checksum);
    }

    public Message message() {
        return envelope.message();
    }
}
