package io.relaymem.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import io.relaymem.client.core.KnownClusters;
import io.relaymem.client.core.LayoutRefresher;
import io.relaymem.client.core.RespProtocol;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Connects clients to scripted nodes in simulated time, on the calling thread. No pause of that thread can change a latency or
 * cause a timeout. Only a client's first discovery uses a socket.
 */
final class SimulatedNetwork implements AutoCloseable {
    private static final Duration DEFAULT_ROUND_TRIP = Duration.ofNanos(200_000);
    private static final Duration MAX_SIMULATED_TIME = Duration.ofMinutes(2);

    private final MockTicker ticker = Ticker.newMockTicker();
    private final SteppedLoop loop = new SteppedLoop();
    private final Map<SocketAddress, ScriptedNode> nodesByAddress = new HashMap<>();
    private final Map<ScriptedNode, Duration> roundTrips = new HashMap<>();
    private final List<Client> clients = new ArrayList<>();
    private long replyDelayNanos;
    private long queueingNanos;

    /** Creates a node, which {@link #close} stops. */
    ScriptedNode addNode() throws IOException {
        ScriptedNode node = new ScriptedNode();
        nodesByAddress.put(Addresses.parseAddress(node.getAddress()), node);
        return node;
    }

    void setRoundTrip(ScriptedNode node, Duration roundTrip) {
        roundTrips.put(node, roundTrip);
    }

    /** Called while a node answers a command, delays that reply and all later ones of its connection. */
    void delayReply(Duration delay) {
        replyDelayNanos += delay.toNanos();
    }

    /** Delays all later replies, without limiting their rate. */
    void setQueueingDelay(Duration delay) {
        queueingNanos = delay.toNanos();
    }

    Duration getElapsedTime() {
        return Duration.ofNanos(ticker.nanoTime());
    }

    void advanceTime(Duration duration) {
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        scheduleTask(duration.toNanos(), () -> end.complete(true));
        waitForResult(end);
    }

    <T> T waitForResult(CompletableFuture<T> future) {
        while (!future.isDone()) {
            loop.runStep();
        }
        return future.join();
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        var _ = loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    Client connectClient(ClientOptions options, ScriptedNode seed) {
        List<InetSocketAddress> seeds = List.of(Addresses.parseAddress(seed.getAddress()));
        KnownClusters knownClusters = new KnownClusters();
        List<ClusterLayout> clusters = Discovery.discoverClusters(seeds, options, knownClusters);
        LayoutRefresher refresher = LayoutRefresher.startRefresher(seeds, clusters, options, knownClusters);
        // Its thread follows the real time.
        refresher.close();
        ClientCore core = new ClientCore(
                loop, this::createChannel, new RespProtocol(options), clusters, options, ticker::nanoTime);
        core.followLayout(refresher);
        clients.add(new Client(core));
        return clients.getLast();
    }

    private Channel createChannel() {
        Channel channel = new LocalChannel();
        channel.pipeline().addLast(new Link());
        return channel;
    }

    @Override
    public void close() throws IOException {
        clients.forEach(client -> client.core.close());
        for (ScriptedNode node : nodesByAddress.values()) {
            node.close();
        }
        loop.runNow();
    }

    /** Requests that are submitted without a wait in between share one iteration of the event loop. */
    final class Client {
        private final ClientCore core;

        private Client(ClientCore core) {
            this.core = core;
        }

        CompletableFuture<Recall> recallAsync(String namespace, Query query) {
            return submitRequest(query.toRequest(namespace.getBytes(UTF_8)), Recall.class);
        }

        Recall recall(String namespace, Query query) {
            return waitForResult(recallAsync(namespace, query));
        }

        WriteResult write(String namespace, Change change) {
            return waitForResult(writeAsync(namespace, change));
        }

        CompletableFuture<WriteResult> writeAsync(String namespace, Change change) {
            Request request =
                    new WriteRequest(namespace.getBytes(UTF_8), new byte[] {'r'}, List.of(change.toOperation()));
            return submitRequest(request, WriteResult.class);
        }

        private <T> CompletableFuture<T> submitRequest(Request request, Class<T> resultType) {
            CompletableFuture<T> future = new CompletableFuture<>();
            new Submission<>(request, ClientCore.SLOT_OF_NAMESPACE, future, resultType).submitTo(core);
            return future;
        }
    }

    private final class SteppedLoop extends ManualIoEventLoop {
        SteppedLoop() {
            super(/* parent= */ null, Thread.currentThread(), LocalIoHandler.newFactory(), ticker);
        }

        /** Runs the due tasks, or else advances the time to the next. */
        void runStep() {
            if (runNow() == 0) {
                assertThat(nextScheduledTaskNano()).as("time to the next task").isNotNegative();
                ticker.advance(nextScheduledTaskNano(), TimeUnit.NANOSECONDS);
                assertThat(getElapsedTime()).isLessThan(MAX_SIMULATED_TIME);
            }
        }
    }

    /** Replaces the transport of one channel. */
    private final class Link extends ChannelOutboundHandlerAdapter {
        private ScriptedNode node;
        private ScriptedNode.Session session;
        private long oneWayNanos;
        private long busyUntilNanos;

        @Override
        public void connect(
                ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
            node = nodesByAddress.get(remote);
            oneWayNanos = roundTrips.getOrDefault(node, DEFAULT_ROUND_TRIP).toNanos() / 2;
            scheduleTask(2 * oneWayNanos, () -> {
                if (node.isStopped()) {
                    promise.tryFailure(new ConnectException("the node is stopped"));
                } else if (promise.trySuccess()) {
                    session = node.openSession(() -> closeAfter(oneWayNanos, context));
                    context.fireChannelActive();
                }
            });
        }

        private void closeAfter(long delayNanos, ChannelHandlerContext context) {
            scheduleTask(delayNanos, () -> {
                var _ = context.close();
            });
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ByteBuf bytes = (ByteBuf) message;
            String commands = bytes.toString(ISO_8859_1);
            bytes.release();
            promise.trySuccess();
            scheduleTask(oneWayNanos, () -> {
                try {
                    answerCommands(context, new BufferedReader(new StringReader(commands)));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }

        private void answerCommands(ChannelHandlerContext context, BufferedReader input) throws IOException {
            while (!node.isStopped() && context.channel().isOpen()) {
                replyDelayNanos = 0;
                String reply = session.answerNextCommand(input);
                if (reply == null) {
                    return;
                }
                busyUntilNanos = Math.max(busyUntilNanos, ticker.nanoTime()) + replyDelayNanos;
                long delayNanos = busyUntilNanos - ticker.nanoTime() + queueingNanos + oneWayNanos;
                if (reply.equals(ScriptedNode.DISCONNECT)) {
                    closeAfter(delayNanos, context);
                    return;
                } else if (!reply.equals(ScriptedNode.NO_REPLY)) {
                    scheduleTask(delayNanos, () -> deliverReply(context, reply));
                }
            }
        }

        private static void deliverReply(ChannelHandlerContext context, String reply) {
            if (context.channel().isOpen()) {
                context.fireChannelRead(Unpooled.copiedBuffer(reply, ISO_8859_1));
            }
        }

        @Override
        public void flush(ChannelHandlerContext context) {}
    }
}
