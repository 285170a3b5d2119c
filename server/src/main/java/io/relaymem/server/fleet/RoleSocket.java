package io.relaymem.server.fleet;

import io.netty.util.NetUtil;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.status.StatusSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The UDP socket on which a node exchanges {@link RoleDatagram}s with other clusters. It has the peer port's number. */
final class RoleSocket implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoleSocket.class);

    private final DatagramSocket socket;

    RoleSocket(InetSocketAddress address) {
        try {
            socket = new DatagramSocket(address);
        } catch (IOException e) {
            throw new ConfigException(
                    "cannot listen for fleet queries on UDP %s: %s"
                            .formatted(NetUtil.toSocketAddressString(address), e.getMessage()),
                    e);
        }
    }

    /** Answers the queries for this node from {@code statusSource}, and passes replies to {@code replyHandler}, until the socket closes. */
    void receiveDatagrams(NodeConfig config, StatusSource statusSource, Consumer<RoleDatagram> replyHandler) {
        // One more byte, so that a longer datagram is not truncated to a valid one.
        byte[] buffer = new byte[RoleDatagram.BYTE_COUNT + 1];
        DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
        try {
            while (true) {
                socket.receive(packet);
                RoleDatagram datagram = RoleDatagram.decodeBytes(ByteBuffer.wrap(buffer, 0, packet.getLength()));
                if (datagram != null && datagram.role() == null) {
                    if (datagram.isAddressedTo(config.clusterName(), config.nodeId())) {
                        sendDatagram(
                                datagram.createReply(
                                        statusSource.getView(),
                                        statusSource.getZoneStore().getZones()),
                                packet.getSocketAddress());
                    }
                } else if (datagram != null) {
                    replyHandler.accept(datagram);
                }
            }
        } catch (IOException e) {
            if (!socket.isClosed()) {
                throw new UncheckedIOException("cannot receive fleet queries", e);
            }
        }
    }

    /** A datagram that cannot be sent counts as lost. */
    void sendDatagram(RoleDatagram datagram, SocketAddress target) {
        try {
            socket.send(new DatagramPacket(datagram.encodeBytes().array(), RoleDatagram.BYTE_COUNT, target));
        } catch (IOException e) {
            LOGGER.debug("Cannot send a datagram to {}: {}", target, e.toString());
        }
    }

    @Override
    public void close() {
        socket.close();
    }
}
