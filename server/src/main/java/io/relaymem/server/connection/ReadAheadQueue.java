package io.relaymem.server.connection;

import io.netty.buffer.ByteBuf;
import io.relaymem.server.reply.ShrinkingQueue;
import java.util.Queue;

/**
 * The unparsed input of a client that does not read its replies. Many Redis clients send a whole pipeline first, and would
 * deadlock with a node that stops reading. Commands are much smaller than their replies, so the node keeps the commands.
 */
final class ReadAheadQueue {
    private final Queue<ByteBuf> buffers = new ShrinkingQueue<>();
    private long capacityBytes;

    boolean isEmpty() {
        return buffers.isEmpty();
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    /** Takes ownership of {@code buffer}. */
    void addBuffer(ByteBuf buffer) {
        buffers.add(buffer);
        capacityBytes += buffer.capacity();
    }

    ByteBuf removeBuffer() {
        ByteBuf buffer = buffers.remove();
        capacityBytes -= buffer.capacity();
        return buffer;
    }

    void releaseBuffers() {
        while (!isEmpty()) {
            removeBuffer().release();
        }
    }
}
