package io.relaymem.server.health;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.relaymem.server.loop.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Counters of one TCP connection, which wrap around. Netty reads only the older part of {@code struct tcp_info}.
 *
 * @param sentCount the data segments that were sent
 * @param lostCount the retransmissions, apart from those that the receiver reported as duplicates
 * @param receivedCount the data segments that were received
 * @param outOfOrderCount those among them that followed a gap
 */
record TcpStatistics(int sentCount, int lostCount, int receivedCount, int outOfOrderCount) {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;

    // The layout of struct tcp_info, as of Linux 5.4. An older kernel leaves the last fields 0.
    private static final int INFO_BYTES = 232;
    private static final long TOTAL_RETRANS_OFFSET = 100;
    private static final long DATA_SEGS_IN_OFFSET = 152;
    private static final long DATA_SEGS_OUT_OFFSET = 156;
    private static final long DSACK_DUPS_OFFSET = 216;
    private static final long RCV_OOOPACK_OFFSET = 224;

    private static final MethodHandle GET_SOCKET_OPTION = CLibrary.linkFunction(
            "getsockopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

    /** Initializes this class, which links the native function. */
    static void linkFunction() {
        var _ = readSocketOption(-1, MemorySegment.NULL, MemorySegment.NULL);
    }

    /** Must run on the channel's loop, which alone closes its descriptor. Returns null without epoll, or once it is closed. */
    static @Nullable TcpStatistics readStatistics(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return null;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
            if (readSocketOption(socket.fd().intValue(), info, arena.allocateFrom(JAVA_INT, INFO_BYTES)) != 0) {
                return null;
            }
            return new TcpStatistics(
                    info.get(JAVA_INT, DATA_SEGS_OUT_OFFSET),
                    info.get(JAVA_INT, TOTAL_RETRANS_OFFSET) - info.get(JAVA_INT, DSACK_DUPS_OFFSET),
                    info.get(JAVA_INT, DATA_SEGS_IN_OFFSET),
                    info.get(JAVA_INT, RCV_OOOPACK_OFFSET));
        }
    }

    TcpStatistics subtract(TcpStatistics earlier) {
        return new TcpStatistics(
                sentCount - earlier.sentCount,
                lostCount - earlier.lostCount,
                receivedCount - earlier.receivedCount,
                outOfOrderCount - earlier.outOfOrderCount);
    }

    private static int readSocketOption(int descriptor, MemorySegment value, MemorySegment length) {
        try {
            return (int) GET_SOCKET_OPTION.invokeExact(descriptor, IPPROTO_TCP, TCP_INFO, value, length);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call getsockopt", cause);
        }
    }
}
