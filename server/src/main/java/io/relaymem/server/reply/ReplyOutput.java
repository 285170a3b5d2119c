package io.relaymem.server.reply;

import io.netty.buffer.ByteBuf;

/** Takes one connection's replies in the order in which they are sent. */
public interface ReplyOutput {
    /** Takes the content of {@code buffer}, which becomes empty. */
    void appendReply(ReplyBuffer buffer);

    /** Takes ownership of {@code reply}, unless it throws. */
    void appendReply(ByteBuf reply);

    /** Returns the size of the replies that wait for the client to read. */
    long getQueuedBytes();
}
