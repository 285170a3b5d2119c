package io.relaymem.server.peer;

import com.google.common.primitives.Bytes;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.relaymem.config.NodeAddress;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.MessageCodec;
import io.relaymem.consensus.recovery.SupersededException;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.security.Revocations;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection of a traffic class to one peer. The node with the higher id dials. A silent connection is
 * replaced only once a new one is authenticated, so a paused peer never looks like a dead one, and a healed partition
 * does not wait for TCP's retransmission backoff.
 *
 * <p>Without a connection, the node with the lower id also dials, but only to exchange hellos. A replaced machine, which
 * nobody dials any more, learns from such a probe that it must stop. A probe becomes the connection if it comes from a
 * replacement that the other node does not know yet, and so cannot dial.
 */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
final class PeerLink {
    static final long TICK_MS = 500;

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
    private static final int MAX_SILENT_TICKS = 3;
    private static final int CONNECT_TIMEOUT_MS = 500;
    private static final long MIN_REDIAL_DELAY_MS = 10;
    private static final long MAX_REDIAL_DELAY_MS = 160;
    private static final long REPLACED_CLOSE_DELAY_MS = 1_000;

    /** The first byte of a frame of revocations. That of a message is its sender's id, which is positive. */
    private static final byte REVOCATIONS_TAG = -1;

    private final PeerTransport transport;
    private final IoLoop loop;
    private PeerHello hello;
    private String host;

    /** Null until the node id has an address. */
    private @Nullable DialTarget target;

    private volatile @Nullable PeerConnection connection;
    private boolean sentSinceTick;
    private int silentTickCount;
    private int sentRevocationCount;
    private long redialDelayMs = MIN_REDIAL_DELAY_MS;

    /** The outgoing channel that is connecting or in its handshake. */
    private @Nullable Channel dialedChannel;

    PeerLink(PeerTransport transport, PeerHello hello, String host, @Nullable DialTarget target) {
        this.transport = transport;
        this.hello = hello;
        this.host = host;
        this.target = target;
        loop = transport.getLoop();
    }

    /** Any thread may call this. */
    boolean isConnected() {
        return connection != null;
    }

    Optional<Channel> findChannel() {
        return Optional.ofNullable(connection).map(PeerConnection::getChannel);
    }

    PeerHello getHello() {
        return hello;
    }

    /** Connects to {@code replacement} from now on. It may have connected before the replica learnt of it. */
    void replacePeer(NodeAddress replacement, DialTarget replacementTarget) {
        if (connection != null && replacement.generation() > hello.receiverGeneration()) {
            connection.close();
        }
        hello = hello.withReceiverGenerationAtLeast(replacement.generation());
        host = replacement.host();
        target = replacementTarget;
    }

    void sendMessage(Envelope envelope) {
        if (connection != null) {
            sentSinceTick = true;
            connection.sendMessage(envelope);
        }
    }

    void flush() {
        if (connection != null) {
            connection.flush();
        }
    }

    /** A part of a frame also ends the silence, because on a slow link one frame can take many ticks. */
    void onBytesReceived() {
        silentTickCount = 0;
    }

    void onPartialFrame() {
        boolean isBulk = hello.trafficClass() == TrafficClass.BULK;
        loop.runGuarded(() -> transport.getListener().onPartialMessage(hello.receiver(), isBulk));
    }

    /** Throws {@link IllegalArgumentException} if {@code frame} is malformed or names another sender. */
    void receiveFrame(ByteBuffer frame) {
        if (!frame.hasRemaining()) {
            return;
        }
        if (frame.get(frame.position()) == REVOCATIONS_TAG) {
            Revocations revocations = Revocations.decode(frame.position(frame.position() + 1));
            loop.runGuarded(() -> transport.getListener().onRevocations(revocations));
            return;
        }
        Envelope envelope = MessageCodec.decode(frame);
        if (envelope.sender() != hello.receiver()) {
            throw new IllegalArgumentException(
                    "node %d sent a message as node %d".formatted(hello.receiver(), envelope.sender()));
        }
        loop.runGuarded(() -> transport.getListener().onMessage(envelope));
    }

    /** Silence is counted in ticks, so that a pause of this process does not count. */
    void handleTick() {
        sendNewRevocations();
        if (connection != null && !sentSinceTick) {
            connection.sendKeepAlive();
        }
        sentSinceTick = false;
        silentTickCount = Math.min(silentTickCount + 1, MAX_SILENT_TICKS);
        // Also without a connection: the redial timer can run before Netty has reported the close.
        dialIfNeeded();
    }

    void dialIfNeeded() {
        boolean isHealthy = connection != null && silentTickCount < MAX_SILENT_TICKS;
        if (isHealthy || dialedChannel != null) {
            return;
        }
        if (target != null && transport.getListener().needsPeer(hello.receiver()) && (isDialer() || isProbeDue())) {
            InetSocketAddress address = target.findAddress(this::dialIfNeeded);
            if (address != null) {
                dialAddress(address);
            }
        }
    }

    /**
     * Adopts an authenticated connection and returns true, unless it is only a probe or this machine has been replaced.
     *
     * @throws IllegalArgumentException if the remote machine has been replaced
     */
    boolean offerConnection(PeerConnection offered, PeerHello remote, boolean dialed) {
        if (remote.receiverGeneration() > hello.senderGeneration()) {
            loop.runGuarded(() -> {
                throw new SupersededException(hello.sender(), hello.senderGeneration(), remote.receiverGeneration());
            });
            return false;
        }
        if (remote.senderGeneration() < hello.receiverGeneration()) {
            throw new IllegalArgumentException(
                    "the peer is a replaced machine of node %d: its generation is %d, expected %d"
                            .formatted(hello.receiver(), remote.senderGeneration(), hello.receiverGeneration()));
        }
        // Both nodes compare the same two numbers.
        boolean isFromUnknownReplacement = dialed
                ? hello.senderGeneration() > remote.receiverGeneration()
                : remote.senderGeneration() > hello.receiverGeneration();
        if (dialed != isDialer() && !isFromUnknownReplacement) {
            return false;
        }
        hello = hello.withReceiverGenerationAtLeast(remote.senderGeneration());
        adoptConnection(offered);
        return true;
    }

    private void sendNewRevocations() {
        Revocations revocations = transport.getListener().getRevocations();
        if (connection != null
                && hello.trafficClass() == TrafficClass.CONTROL
                && revocations.getCount() > sentRevocationCount) {
            sentRevocationCount = revocations.getCount();
            connection.sendFrame(Bytes.concat(new byte[] {REVOCATIONS_TAG}, revocations.encode()));
        }
    }

    private boolean isDialer() {
        return hello.trafficClass() == TrafficClass.ENTRIES
                ? transport.isEntrySender()
                : hello.sender() > hello.receiver();
    }

    private boolean isProbeDue() {
        return connection == null
                && silentTickCount == MAX_SILENT_TICKS
                && hello.trafficClass() == TrafficClass.CONTROL;
    }

    private void dialAddress(InetSocketAddress address) {
        if (!isDialer()) {
            silentTickCount = 0;
        }
        Channel channel = Sockets.createBootstrap(loop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.SO_REUSEADDR, true)
                .disableResolver()
                .handler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel socket) {
                        transport.initializeDialedChannel(socket, PeerLink.this, host);
                    }
                })
                .connect(address, transport.getSourceAddress())
                .channel();
        dialedChannel = channel;
        channel.closeFuture().addListener(ignored -> loop.runGuarded(() -> scheduleRedial(channel)));
    }

    private void adoptConnection(PeerConnection authenticated) {
        if (connection != null) {
            // The peer may not have switched yet, and would take an immediate close for the end of this process.
            connection.flush();
            loop.scheduleOnce(connection::close, REPLACED_CLOSE_DELAY_MS);
        } else if (hello.trafficClass() == TrafficClass.CONTROL) {
            LOGGER.info("Connected to node {}", hello.receiver());
        }
        connection = authenticated;
        transport.onAuthenticated(authenticated);
        sentRevocationCount = 0;
        sendNewRevocations();
        dialedChannel = null;
        silentTickCount = 0;
        redialDelayMs = MIN_REDIAL_DELAY_MS;
    }

    void onConnectionClosed(PeerConnection closed) {
        if (!closed.equals(connection)) {
            return;
        }
        connection = null;
        if (hello.trafficClass() == TrafficClass.CONTROL) {
            loop.runGuarded(() -> {
                transport.getListener().onDisconnected(hello.receiver());
                LOGGER.info("Lost the connection to node {}", hello.receiver());
            });
        }
    }

    private void scheduleRedial(Channel closed) {
        loop.scheduleOnce(
                () -> {
                    if (closed.equals(dialedChannel)) {
                        dialedChannel = null;
                    }
                    dialIfNeeded();
                },
                redialDelayMs);
        redialDelayMs = Math.min(2 * redialDelayMs, MAX_REDIAL_DELAY_MS);
    }
}
