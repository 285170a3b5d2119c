package io.relaymem.server.health;

import static io.relaymem.server.testing.Conditions.waitUntil;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.SocketClient;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loses real packets without privileges, by a filter on the receiving socket. */
class UnreachableLeaderTest {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    private static final int FILTER_PROGRAM_BYTES = 16;
    private static final short BPF_RETURN_CONSTANT = 6;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

    @AfterEach
    void stopLoops() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void leaderWhoseRepliesReachNoClientResigns(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 3)) {
            waitUntil(
                    "node 1 knows the leader",
                    () -> cluster.getStatus(1).get("leader").isInt());
            int leaderId = Math.max(1, cluster.getStatus(1).get("leader").asInt());
            cluster.getNode(leaderId).monitorHealth();

            SocketClient monitor = cluster.connectHttp(leaderId);
            // The node probes once after the last request. If it pauses before it replies, that probe finds nothing.
            waitUntil("the node reports the impairment", () -> {
                sendRequestsWithLostReplies(cluster.getAddress(leaderId).respPort());
                for (int pollCount = 0; pollCount < 50; pollCount++) {
                    if (monitor.getPath("/metrics")
                            .body()
                            .contains("relaymem_impairment{impairment=\"unreachable_from_clients\"} 1.0")) {
                        return true;
                    }
                    TimeUnit.MILLISECONDS.sleep(100);
                }
                return false;
            });
            waitUntil(
                    "another node leads",
                    () -> cluster.getStatus(leaderId).get("leader").asInt(leaderId) != leaderId);

            cluster.connectResp(leaderId).callInline("MEM.GET u m");
            waitUntil(
                    "a request ends the impairment",
                    () -> monitor.getPath("/metrics")
                            .body()
                            .contains("relaymem_impairment{impairment=\"unreachable_from_clients\"} 0.0"));
        }
    }

    /** After each timeout at the leader, such a client only asks another node for the topology. */
    @Test
    @ExpectedToFail(
            value = "a follower cannot tell these queries from periodic ones",
            withExceptions = AssertionError.class)
    void stockClientThatCannotReachTheLeaderWritesThroughAFollower(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 3)) {
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                SocketClient client = cluster.connectResp(nodeId);
                for (int refreshCount = 0; refreshCount < 10; refreshCount++) {
                    client.callInline("CLUSTER SLOTS");
                }
                assertThat(client.callInline("MEM.REMEMBER u m REQID r TEXT tea"))
                        .isInstanceOf(List.class);
            }
        }
    }

    @Test
    void keepAliveProbeTellsALostConnectionFromAnIdleOne() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            Channel idle = connectTo(listener.getLocalPort());
            Channel lost = connectTo(listener.getLocalPort());
            dropReceivedPackets(lost);

            waitUntil("a probe is unanswered", () -> {
                Sockets.startKeepAliveProbe(idle);
                Sockets.startKeepAliveProbe(lost);
                TimeUnit.MILLISECONDS.sleep(700);
                assertThat(Sockets.finishKeepAliveProbe(idle)).isFalse();
                return Sockets.finishKeepAliveProbe(lost);
            });
        }
    }

    @Test
    void tcpStatisticsCountRetransmissions() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = connectTo(listener.getLocalPort());
            dropReceivedPackets(channel);

            channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).sync();

            waitUntil(
                    "a segment is sent again",
                    () -> Objects.requireNonNull(TcpStatistics.readStatistics(channel))
                                    .lostCount()
                            > 0);
            TcpStatistics statistics = Objects.requireNonNull(TcpStatistics.readStatistics(channel));
            assertThat(statistics)
                    .isEqualTo(new TcpStatistics(statistics.lostCount() + 1, statistics.lostCount(), 0, 0));
        }
    }

    private void sendRequestsWithLostReplies(int port) throws InterruptedException {
        for (int count = 0; count < 2; count++) {
            Channel client = connectTo(port);
            dropReceivedPackets(client);
            client.writeAndFlush(Unpooled.copiedBuffer("MEM.GET u m\r\n", UTF_8))
                    .sync();
        }
    }

    private Channel connectTo(int port) throws InterruptedException {
        return new Bootstrap()
                .group(loops)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(InetAddress.getLoopbackAddress(), port)
                .sync()
                .channel();
    }

    private static void dropReceivedPackets(Channel channel) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment instruction = arena.allocate(Long.BYTES, Long.BYTES);
            instruction.set(JAVA_SHORT, 0, BPF_RETURN_CONSTANT);
            ByteBuffer program = ByteBuffer.allocate(FILTER_PROGRAM_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, (short) 1)
                    .putLong(Long.BYTES, instruction.address());
            channel.config()
                    .setOption(
                            new RawUnixChannelOption(
                                    "SO_ATTACH_FILTER", SOL_SOCKET, SO_ATTACH_FILTER, FILTER_PROGRAM_BYTES),
                            program);
        }
    }
}
