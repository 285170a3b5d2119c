package io.relaymem.server.peer;

import io.relaymem.consensus.message.Message;

/** Each pair of nodes has one connection per class, so that bulk data never queues ahead of a heartbeat or barrier. The ordinal is part of the hello. */
public enum TrafficClass {
    CONTROL,
    BULK,
    /** A connection in one direction, which an {@link EntrySender} dials. */
    ENTRIES;

    /** Appends are not bulk: they must stay in order with heartbeats, and the replica bounds their bytes in flight. */
    public static TrafficClass classifyMessage(Message message) {
        return message instanceof Message.ChunkReply || message instanceof Message.FetchReply ? BULK : CONTROL;
    }
}
