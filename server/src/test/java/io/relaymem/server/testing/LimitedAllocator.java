package io.relaymem.server.testing;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Fails to allocate a direct buffer above {@code maxBytes}, as the JVM does near its limit on direct memory. */
public final class LimitedAllocator extends AbstractByteBufAllocator {
    private final int maxBytes;

    public LimitedAllocator(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        if (initialCapacity > maxBytes) {
            throw new OutOfMemoryError("initialCapacity is " + initialCapacity + ", but maxBytes is " + maxBytes);
        }
        return Unpooled.directBuffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return Unpooled.buffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }
}
