package io.relaymem.server.peer;

import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.config.DialOverride;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.port.Transport;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.security.CredentialStatus;
import io.relaymem.server.security.NodeTls;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the replica's messages over authenticated TCP connections. It runs on the replica's loop. */
public final class PeerTransport implements Transport {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerTransport.class);
    private static final long REJECTION_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final NodeConfig config;
    private final IoLoop loop;
    private final PeerListener listener;
    private final boolean isEntrySender;
    private final ClusterSecrets secrets;
    private final @Nullable NodeTls tls;
    private final SecureRandom random = new SecureRandom();
    private final InetSocketAddress listenAddress;
    private final List<PeerLink> links = new ArrayList<>();
    private final PendingHandshakes pendingHandshakes = new PendingHandshakes();
    /** The mark in the last message that this node sent. */
    private int diskVersion = NodeVersions.FIRST_VERSION;

    private long nextRejectionLogNanos = MonotonicClock.getNanos();

    public PeerTransport(NodeConfig config, IoLoop loop, PeerListener listener) {
        this(config, loop, listener, /* isEntrySender= */ false);
    }

    /** The transport of an {@link EntrySender} has only links of the class {@link TrafficClass#ENTRIES}, and dials them. */
    PeerTransport(NodeConfig config, IoLoop loop, PeerListener listener, boolean isEntrySender) {
        this.isEntrySender = isEntrySender;
        this.config = config;
        this.loop = loop;
        this.listener = listener;
        secrets = new ClusterSecrets(config.secretFile());
        tls = NodeTls.loadIfConfigured(config, ClientAuth.REQUIRE);
        NodeAddress local = config.getNode(config.nodeId());
        listenAddress = Sockets.resolveAddress(local.host(), local.peerPort());
        for (int peerId = 1; peerId <= ClusterLimits.MAX_NODE_COUNT; peerId++) {
            if (peerId != local.id()) {
                addLinks(peerId);
            }
        }
    }

    /** Listens and starts to dial. It blocks, so it must not be called on the loop. */
    public void start() {
        Sockets.bindListener("peers", listenAddress, List.of(loop), this::initializeAcceptedChannel);
        startDialing();
    }

    void startDialing() {
        loop.execute(() -> links.forEach(PeerLink::dialIfNeeded));
        loop.scheduleRepeatedly(() -> links.forEach(PeerLink::handleTick), PeerLink.TICK_MS);
    }

    @Override
    public void send(int nodeId, Envelope envelope) {
        diskVersion = envelope.versions().diskVersion();
        getLink(nodeId, isEntrySender ? TrafficClass.ENTRIES : TrafficClass.classifyMessage(envelope.message()))
                .sendMessage(envelope);
    }

    /** Writes the messages of this iteration, with one system call per connection. */
    @Override
    public void flush() {
        for (PeerLink link : links) {
            link.flush();
        }
    }

    /** Drops the connections to the old machine of a node id, and connects to {@code replacement}. */
    public void replacePeer(NodeAddress replacement) {
        for (TrafficClass trafficClass : listTrafficClasses()) {
            getLink(replacement.id(), trafficClass).replacePeer(replacement, createDialTarget(replacement));
        }
    }

    /** It blocks, so it must not be called on the loop. */
    public void reloadCredentials() {
        secrets.reloadIfChanged();
        if (tls != null) {
            tls.reloadIfChanged();
        }
    }

    public CredentialStatus getCredentialStatus() {
        return new CredentialStatus(
                tls == null ? null : tls.getExpiry(),
                secrets.hasReloadFailed() || (tls != null && tls.hasReloadFailed()));
    }

    public List<Channel> listControlChannels() {
        return links.stream()
                .filter(link -> link.getHello().trafficClass() == TrafficClass.CONTROL)
                .flatMap(link -> link.findChannel().stream())
                .toList();
    }

    PeerLink getLink(int nodeId, TrafficClass trafficClass) {
        for (PeerLink link : links) {
            if (link.getHello().receiver() == nodeId && link.getHello().trafficClass() == trafficClass) {
                return link;
            }
        }
        throw new IllegalArgumentException("node id " + nodeId + " is not a peer of this node");
    }

    /** With TLS, the peer's certificate must name {@code peerHost}, even if a proxy's address is dialed. */
    void initializeDialedChannel(Channel channel, PeerLink link, String peerHost) {
        if (tls != null) {
            channel.pipeline().addLast(tls.createClientHandler(peerHost));
        }
        channel.pipeline().addLast(new PeerConnection(this, channel, link));
    }

    private void initializeAcceptedChannel(SocketChannel channel) {
        if (tls != null) {
            channel.pipeline().addLast(tls.createServerHandler());
        }
        PeerConnection connection = new PeerConnection(this, channel, null);
        channel.pipeline().addLast(connection);
        // Null if the connection was reset before it was accepted.
        InetSocketAddress remoteAddress = channel.remoteAddress();
        pendingHandshakes.addConnection(
                connection, (remoteAddress == null ? listenAddress : remoteAddress).getAddress());
        var _ = channel.closeFuture().addListener(_ -> pendingHandshakes.removeConnection(connection));
    }

    void onAuthenticated(PeerConnection connection) {
        pendingHandshakes.removeConnection(connection);
    }

    boolean isEntrySender() {
        return isEntrySender;
    }

    int getDiskVersion() {
        return diskVersion;
    }

    IoLoop getLoop() {
        return loop;
    }

    PeerListener getListener() {
        return listener;
    }

    ClusterSecrets getSecrets() {
        return secrets;
    }

    SecureRandom getRandom() {
        return random;
    }

    InetSocketAddress getSourceAddress() {
        return new InetSocketAddress(listenAddress.getAddress(), 0);
    }

    /** Rate-limited, because a misconfigured peer dials several times a second. */
    void logRejection(Channel channel, String reason) {
        long nowNanos = MonotonicClock.getNanos();
        if (nowNanos - nextRejectionLogNanos >= 0) {
            nextRejectionLogNanos = nowNanos + REJECTION_LOG_INTERVAL_NANOS;
            LOGGER.warn("Closed the peer connection with {}: {}", channel.remoteAddress(), reason);
        }
    }

    /** An override stands for the configured address, so it applies to a replacement only if that has the same one. */
    private DialTarget createDialTarget(NodeAddress peer) {
        NodeAddress configured = peer.id() <= config.nodes().size() ? config.getNode(peer.id()) : peer;
        boolean hasConfiguredAddress =
                peer.host().equals(configured.host()) && peer.peerPort() == configured.peerPort();
        DialOverride address = config.dialOverrides().stream()
                .filter(override -> hasConfiguredAddress && override.id() == peer.id())
                .findFirst()
                .orElse(new DialOverride(peer.id(), peer.host(), peer.peerPort()));
        return new DialTarget(loop, address.host(), address.port(), listenAddress.getAddress());
    }

    private List<TrafficClass> listTrafficClasses() {
        return isEntrySender ? List.of(TrafficClass.ENTRIES) : List.of(TrafficClass.values());
    }

    /** An id beyond the configuration may be added later, under a generation above 0. It can connect before this node knows its address. */
    private void addLinks(int peerId) {
        boolean isConfigured = peerId <= config.nodes().size();
        for (TrafficClass trafficClass : listTrafficClasses()) {
            PeerHello hello = new PeerHello(
                    config.clusterId(),
                    config.countInitialNodes(),
                    config.settings().dimension(),
                    config.nodeId(),
                    config.getNode(config.nodeId()).generation(),
                    peerId,
                    isConfigured ? config.getNode(peerId).generation() : 1,
                    trafficClass);
            links.add(
                    isConfigured
                            ? new PeerLink(
                                    this,
                                    hello,
                                    config.getNode(peerId).host(),
                                    createDialTarget(config.getNode(peerId)))
                            : new PeerLink(this, hello, "", null));
        }
    }
}
