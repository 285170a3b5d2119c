package io.relaymem.server.loop;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes a listener accept a batch of waiting connections in each iteration. Netty's epoll transport accepts one, so on
 * a slow loop the last connection of a burst would wait for seconds before its request's timeout starts.
 */
final class AcceptBatchHandle extends RecvByteBufAllocator.DelegatingHandle
        implements RecvByteBufAllocator.ExtendedHandle {
    AcceptBatchHandle(int batchSize) {
        super(new ServerChannelRecvByteBufAllocator()
                .maxMessagesPerRead(batchSize)
                .newHandle());
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
        return ((RecvByteBufAllocator.ExtendedHandle) delegate())
                .continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
    }
}
