package io.relaymem.server.loop;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Collects what one iteration sends on a channel in few buffers, so that it leaves in one system call. */
@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to the pipeline.
public final class ChannelOutput {
    private static final int BUFFER_BYTES = 16 << 10;

    private final Channel channel;
    private @Nullable ByteBuf buffer;
    private long submittedBytes;
    private boolean flushed = true;

    public ChannelOutput(Channel channel) {
        this.channel = channel;
    }

    /** Returns the buffer to append to, with at least {@code byteCount} writable bytes. */
    public ByteBuf reserveBytes(int byteCount) {
        if (buffer == null || buffer.writableBytes() < byteCount) {
            submitBuffer();
            // Buffers queue up behind a slow reader, and unused capacity would escape the byte limits.
            boolean hasBacklog =
                    channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark();
            int minimumBytes = hasBacklog && flushed ? 0 : BUFFER_BYTES;
            flushed = false;
            buffer = channel.alloc().directBuffer(Math.max(byteCount, minimumBytes));
        }
        return buffer;
    }

    /** Appends {@code bytes} and takes ownership of them. */
    public void appendBuffer(ByteBuf bytes) {
        if (bytes.readableBytes() <= BUFFER_BYTES) {
            reserveBytes(bytes.readableBytes()).writeBytes(bytes);
            bytes.release();
        } else {
            submitBuffer();
            buffer = bytes;
            submitBuffer();
        }
    }

    public void flush() {
        submitBuffer();
        flushed = true;
        channel.flush();
    }

    /** Returns the bytes that the socket has not taken, ignoring a backlog below the channel's water marks. */
    public long getQueuedBytes() {
        return (buffer == null ? 0 : buffer.readableBytes()) + getBacklogBytes();
    }

    /** Returns a counter that increases whenever the socket takes bytes. */
    public long getSentBytes() {
        return submittedBytes - getBacklogBytes();
    }

    private long getBacklogBytes() {
        long backlogBytes = channel.isWritable() ? 0 : channel.bytesBeforeWritable();
        // Netty returns the maximum once the output is shut down or closed.
        return backlogBytes == Long.MAX_VALUE ? 0 : Math.min(backlogBytes, submittedBytes);
    }

    private void submitBuffer() {
        ByteBuf bytes = buffer;
        if (bytes != null) {
            buffer = null;
            submittedBytes += bytes.readableBytes();
            channel.write(bytes, channel.voidPromise());
        }
    }
}
