package io.relaymem.verification.probing;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.ProbeUse;
import io.relaymem.client.core.Callback;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import io.relaymem.client.core.KnownClusters;
import io.relaymem.client.core.LayoutRefresher;
import io.relaymem.client.core.RecallReply;
import io.relaymem.client.core.RespProtocol;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.transport.ClientCodec;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Instances of the Java client, numbered from 0, whose recalls are recorded and whose links can be cut. Thread-safe. */
public final class ProbingClients implements AutoCloseable {
    /** The short timeout lets recalls both start and end within one partition. */
    private static final ClientOptions OPTIONS =
            ClientOptions.DEFAULTS.withTimeout(Duration.ofMillis(1500)).withMaxPendingRequests(512);

    /** One recall in this many is also sent through a client with the default use of probes. */
    private static final int DEFAULT_CLIENT_PERIOD = 3;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("probing-clients", true), NioIoHandler.newFactory());
    private final EventLoop loop = group.next();
    private final List<ClusterNode> nodes;
    private final HistoryWriter history;
    private final List<ClientLinks> links;
    private final List<ClientCore> clients;

    /** One for each of {@link #clients}, on the same links. At a low rate it connects on demand and prefers the barrier. */
    private final List<ClientCore> defaultClients;

    private final List<LayoutRefresher> refreshers = new ArrayList<>();
    private final AtomicInteger inFlightCount = new AtomicInteger();

    public ProbingClients(List<ClusterNode> nodes, int clientCount, HistoryWriter history) {
        this.nodes = nodes;
        this.history = history;
        List<ClusterLayout> layout = List.of(ClusterLayout.ofAllSlots(
                nodes.stream().map(ClusterNode::getRespAddress).toList()));
        links = Stream.generate(ClientLinks::new).limit(clientCount).toList();
        clients = createClients(layout, OPTIONS.withProbes(ProbeUse.ALWAYS));
        defaultClients = createClients(layout, OPTIONS);
    }

    /** Connects one client of each kind for each of {@code zones}, and one without a zone. They follow the fleet of {@code seeds}. */
    public ProbingClients(List<InetSocketAddress> seeds, List<String> zones, HistoryWriter history) {
        this.nodes = List.of();
        this.history = history;
        List<ClientOptions> options = Stream.concat(
                        Stream.of(OPTIONS), zones.stream().map(OPTIONS::withZone))
                .toList();
        links = List.of();
        clients = options.stream()
                .map(each -> followFleet(seeds, each.withProbes(ProbeUse.ALWAYS)))
                .toList();
        defaultClients = options.stream().map(each -> followFleet(seeds, each)).toList();
    }

    private ClientCore followFleet(List<InetSocketAddress> seeds, ClientOptions options) {
        KnownClusters knownClusters = new KnownClusters();
        List<ClusterLayout> layout = Discovery.discoverClusters(seeds, options, knownClusters);
        ClientCore core = new ClientCore(loop, new ClientLinks(), new RespProtocol(options), layout, options);
        refreshers.add(LayoutRefresher.startRefresher(seeds, layout, options, knownClusters));
        core.followLayout(refreshers.getLast());
        return core;
    }

    private List<ClientCore> createClients(List<ClusterLayout> layout, ClientOptions options) {
        return links.stream()
                .map(channels -> new ClientCore(loop, channels, new RespProtocol(options), layout, options))
                .toList();
    }

    public int getClientCount() {
        return clients.size();
    }

    /** Sends {@code call} without blocking; {@code callback} runs once, on another thread. */
    public void sendRecall(int client, RecallCall call, Consumer<Reply> callback) {
        submitRecall(clients, client, call, callback);
        if (ThreadLocalRandom.current().nextInt(DEFAULT_CLIENT_PERIOD) == 0) {
            submitRecall(defaultClients, client, call, _ -> {});
        }
    }

    private void submitRecall(List<ClientCore> cores, int client, RecallCall call, Consumer<Reply> callback) {
        RecallRequest request = ClientCodec.createRequest(call);
        inFlightCount.incrementAndGet();
        loop.execute(() -> cores.get(client).submitRequest(request, new Recorder(client, call, callback)));
    }

    /** Returns once the links between {@code client} and the nodes {@code nodeIds} have {@code state}. */
    public void setLinks(int client, Collection<Integer> nodeIds, LinkState state) {
        var _ = loop.submit(() -> nodes.stream()
                        .filter(node -> nodeIds.contains(node.id()))
                        .forEach(node -> links.get(client).setState(node.getRespAddress(), state)))
                .syncUninterruptibly();
    }

    public boolean isIdle() {
        return inFlightCount.get() == 0;
    }

    @Override
    public void close() {
        refreshers.forEach(LayoutRefresher::close);
        var _ = loop.submit(() ->
                        Stream.concat(clients.stream(), defaultClients.stream()).forEach(ClientCore::close))
                .syncUninterruptibly();
        var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Records one recall, with all the client's retries, as one attempt. */
    private final class Recorder implements Callback {
        private final long start = HistoryClock.getMicros();
        private final int client;
        private final RecallCall call;
        private final Consumer<Reply> callback;

        Recorder(int client, RecallCall call, Consumer<Reply> callback) {
            this.client = client;
            this.call = call;
            this.callback = callback;
        }

        @Override
        public void onRecalled(RecallReply reply) {
            recordAttempt(
                    reply.getPath().usesProbes() ? Protocol.CLIENT_PROBES : Protocol.CLIENT,
                    ClientCodec.convertResult(call, reply));
        }

        @Override
        public void onFailed(ErrorCode code, String message) {
            recordAttempt(Protocol.CLIENT, ClientCodec.convertFailure(code, message));
        }

        @Override
        public void onWritten(WriteResult result) {
            recordAttempt(Protocol.CLIENT, new Reply.Malformed("a recall returned " + result));
        }

        private void recordAttempt(Protocol protocol, Reply reply) {
            history.append(
                    new Attempt(Attempt.ANY_NODE, protocol, client, 0, start, HistoryClock.getMicros(), call, reply));
            callback.accept(reply);
            inFlightCount.decrementAndGet();
        }
    }
}
