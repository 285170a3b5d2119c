package io.relaymem.server.reply;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.Channel;
import io.relaymem.server.loop.ChannelOutput;
import java.util.Queue;

/**
 * Passes replies to a channel, a bounded number of bytes for each flush. Netty would otherwise encrypt a whole reply, and
 * copy up to 16 socket buffers of it, before the loop serves another client.
 */
public final class PacedOutput implements ReplyOutput {
    /** What a flush takes of the held replies and those of workers, rounded up to a whole buffer. */
    static final int FLUSH_BYTES = 256 << 10;

    private final Channel channel;
    private final ChannelOutput output;
    private final Queue<ByteBuf> backlog = new ShrinkingQueue<>();
    private long backlogBytes;
    private long allowanceBytes = FLUSH_BYTES;

    public PacedOutput(Channel channel) {
        this.channel = channel;
        output = new ChannelOutput(channel);
    }

    /** The time slice already bounds the replies that the loop encodes, so they do not use the allowance. */
    @Override
    public void appendReply(ReplyBuffer buffer) {
        if (backlog.isEmpty()) {
            buffer.transferTo(output);
        } else {
            allowanceBytes += buffer.getByteCount();
            appendToBacklog(buffer.detachContent());
        }
    }

    @Override
    public void appendReply(ByteBuf reply) {
        if (backlog.isEmpty() && reply.readableBytes() <= allowanceBytes) {
            allowanceBytes -= reply.readableBytes();
            output.appendBuffer(reply);
        } else {
            appendToBacklog(reply);
        }
    }

    @Override
    public long getQueuedBytes() {
        return backlogBytes + output.getQueuedBytes();
    }

    /** Returns a counter that increases whenever the socket takes bytes. */
    public long getSentBytes() {
        return output.getSentBytes();
    }

    /** Returns whether some replies need another {@link #flush}, which passes them on only if the channel is writable. */
    public boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    public void flush() {
        boolean wasWritable = hasBacklog() && channel.isWritable();
        while (wasWritable && hasBacklog() && allowanceBytes > 0) {
            int byteCount = backlog.element().readableBytes();
            // If this fails to allocate, the buffer keeps its position.
            output.appendBuffer(backlog.element());
            backlog.remove();
            backlogBytes -= byteCount;
            allowanceBytes -= byteCount;
        }
        allowanceBytes = FLUSH_BYTES;
        output.flush();
    }

    public void discardBacklog() {
        backlog.forEach(ByteBuf::release);
        backlog.clear();
        backlogBytes = 0;
    }

    /** Splits a large reply into its chunks, so that each is freed once it is sent. */
    private void appendToBacklog(ByteBuf reply) {
        backlogBytes += reply.readableBytes();
        if (reply instanceof CompositeByteBuf chunks) {
            chunks.decompose(chunks.readerIndex(), chunks.readableBytes())
                    .forEach(chunk -> backlog.add(chunk.retain()));
            chunks.release();
        } else {
            backlog.add(reply);
        }
    }
}
