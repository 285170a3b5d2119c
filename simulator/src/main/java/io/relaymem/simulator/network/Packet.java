package io.relaymem.simulator.network;

import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;

/** A message in transit, as the production codec decoded it. {@code checksum} covers its encoded bytes. */
public record Packet(int receiver, Envelope envelope, int checksum) {
    public int sender() {
        return envelope.sender();
    }

    public Message message() {
        return envelope.message();
    }
}
