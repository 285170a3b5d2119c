package io.relaymem.verification.workload;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import io.relaymem.verification.probing.ProbingClients;
import io.relaymem.verification.transport.ChannelPool;
import io.relaymem.verification.transport.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Sends a recorded mix of all operations to all nodes, over HTTP, both kinds of RESP connection and probing clients. */
public final class Workload implements AutoCloseable {
    private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(60);
    private static final long IDLE_NANOS = 1_000_000;
    private static final long MAX_BACKLOG_NANOS = 100_000_000;
    private static final int COMPLETION_WINDOW_SIZE = 256;
    private static final double FORWARDED_FRACTION = 0.1;
    private static final int MAX_BURST_LENGTH = 6;
    private static final int FINAL_LISTING_COUNT = 4;

    /** HTTP costs the recorder far more CPU than RESP, so its share falls as the rate grows. */
    private static final double HTTP_REQUESTS_PER_SECOND = 200;

    private final int rate;
    private final double httpFraction;
    private final ChannelPool channels;
    private final ProbingClients probingClients;
    private final Routing routing;
    private final CallGenerator generator;
    private final RetryPool retries = new RetryPool();
    private final WorkloadCounters counters = new WorkloadCounters();
    private final BackgroundLoops load = new BackgroundLoops();
    private final AtomicLong nextSendNanos = new AtomicLong(System.nanoTime());

    /** Starts sampling the nodes; {@link #startLoad} starts the requests. */
    public Workload(List<ClusterNode> nodes, WorkloadOptions options, HistoryWriter history) {
        this(
                new ChannelPool(nodes, history),
                new ProbingClients(nodes, options.probingClientCount(), history),
                channels -> new ClusterMonitor(channels, history),
                options);
    }

    /**
     * Returns a workload without listings for a fleet that changes.
     *
     * @param nodes all that the fleet will ever have, with ids from 1
     * @param nodeIdsByCluster those that exist at the moment
     */
    public static Workload forFleet(
            List<ClusterNode> nodes,
            Supplier<List<List<Integer>>> nodeIdsByCluster,
            ProbingClients clients,
            WorkloadOptions options,
            HistoryWriter history) {
        return new Workload(new ChannelPool(nodes, history), clients, _ -> new FleetRouting(nodeIdsByCluster), options);
    }

    private Workload(
            ChannelPool channels,
            ProbingClients probingClients,
            Function<ChannelPool, Routing> routingFactory,
            WorkloadOptions options) {
        rate = options.rate();
        httpFraction = rate == 0 ? 0.005 : Math.min(0.2, HTTP_REQUESTS_PER_SECOND / rate);
        this.channels = channels;
        this.probingClients = probingClients;
        routing = routingFactory.apply(channels);
        generator = new CallGenerator(options);
    }

    public WorkloadCounters getCounters() {
        return counters;
    }

    public ProbingClients getProbingClients() {
        return probingClients;
    }

    public int getLeaderId() {
        return routing.findLeaderId(generator.getReservedNamespace());
    }

    public String describeLeader() {
        return routing.describeLeader();
    }

    public synchronized List<String> getNamespaceNames() {
        return generator.getNamespaceNames();
    }

    /** Returns a namespace that is read back like the others, but that the load does not write to. */
    public String getReservedNamespace() {
        return generator.getReservedNamespace();
    }

    public void startLoad() {
        nextSendNanos.set(System.nanoTime());
        load.startLoop(() -> {
            long now = System.nanoTime();
            if (nextSendNanos.accumulateAndGet(now - MAX_BACKLOG_NANOS, Math::max) > now || !sendNextCalls()) {
                LockSupport.parkNanos(IDLE_NANOS);
            }
        });
    }

    /** Stops the load, waits for all replies, and retries each write of unknown outcome until it has a result. */
    public void stopLoad() {
        load.close();
        waitUntilIdle();
        completeWrites(retries.getUnknownWrites());
    }

    /** Sends {@code count} new calls to one node over all protocols, even if its windows are full. */
    public synchronized void sendProbes(int nodeId, int count) {
        for (int i = 0; i < count; i++) {
            ActiveNamespace namespace = generator.drawNamespace();
            NodeChannel channel =
                    channels.getChannel(nodeId, ChannelPool.PROTOCOLS.get(i % ChannelPool.PROTOCOLS.size()));
            sendNewCall(channel, namespace, drawCall(namespace));
        }
    }

    /** Repeats a random sample of the writes that have a result. */
    public void repeatEarlierWrites(int count) {
        completeWrites(retries.sampleDecidedWrites(count));
    }

    /** Sends each write to the leader until it gets a final reply. */
    public void completeWrites(List<WriteCall> writes) {
        completeCalls(writes, routing::findLeaderId);
    }

    /** Reads all memories of the namespaces from every node, and lists a few of the names. */
    public void readBack(Collection<String> namespaces) {
        List<RecallCall> calls = Stream.concat(
                        namespaces.stream().map(RecallCall::createReadBack),
                        namespaces.stream()
                                .limit(routing.isOneCluster() ? FINAL_LISTING_COUNT : 0)
                                .map(RecallCall::createListing))
                .toList();
        routing.listNodeIds().forEach(nodeId -> completeCalls(calls, _ -> nodeId));
        waitUntilIdle();
    }

    /** Records the view of each present node. The check then expects the final state from all of them. */
    public void sampleViews() {
        for (int nodeId : routing.listNodeIds()) {
            if (channels.getHttpChannel(nodeId).sampleView(/* health= */ true).isEmpty()) {
                throw new ClusterException("node " + nodeId + " does not answer");
            }
        }
    }

    private Call drawCall(ActiveNamespace namespace) {
        return routing.isOneCluster()
                ? generator.drawCall(namespace, counters.getHighestIndex())
                : Stream.generate(() -> generator.drawCall(namespace, namespace.getHighestIndex()))
                        .filter(call -> !isListing(call))
                        .findFirst()
                        .orElseThrow();
    }

    private static boolean isListing(Call call) {
        return call instanceof RecallCall recall && recall.query() instanceof Query.Namespaces;
    }

    private void waitUntilIdle() {
        Polling.waitUntil(
                "the replies to all requests", COMPLETION_TIMEOUT, () -> probingClients.isIdle() && channels.isIdle());
    }

    private void completeCalls(List<? extends Call> calls, ToIntFunction<String> target) {
        Queue<Call> remaining = new ConcurrentLinkedQueue<>(calls);
        long progressNanos = System.nanoTime();
        while (!remaining.isEmpty()) {
            List<Reply> replies = sendWindow(remaining, target);
            if (replies.stream().anyMatch(Reply::isFinal)) {
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > COMPLETION_TIMEOUT.toNanos()) {
                throw new ClusterException("node %d gave no final reply to %s within %d s; last reply: %s"
                        .formatted(
                                target.applyAsInt(remaining.element().namespace()),
                                remaining.peek(),
                                COMPLETION_TIMEOUT.toSeconds(),
                                replies.getLast()));
            } else {
                Polling.sleepMillis(50);
            }
        }
    }

    /** Sends the first calls of {@code remaining}, waits for their replies, and puts back those that need a retry. */
    private List<Reply> sendWindow(Queue<Call> remaining, ToIntFunction<String> target) {
        List<Call> window = Stream.generate(remaining::poll)
                .limit(COMPLETION_WINDOW_SIZE)
                .takeWhile(Objects::nonNull)
                .toList();
        List<CompletableFuture<Reply>> futures = new ArrayList<>();
        for (Call call : window) {
            CompletableFuture<Reply> future = new CompletableFuture<>();
            futures.add(future);
            sendCall(channels.getChannel(target.applyAsInt(call.namespace()), drawProtocol()), call, reply -> {
                if (!reply.isFinal()) {
                    remaining.add(call);
                }
                future.complete(reply);
            });
        }
        return futures.stream().map(CompletableFuture::join).toList();
    }

    /** Sends a retry, or a burst of calls on one namespace and channel. Returns false if no channel had room. */
    private synchronized boolean sendNextCalls() {
        RandomGenerator random = ThreadLocalRandom.current();
        if (random.nextInt(100) < 15 || retries.isFull()) {
            WriteCall retry = retries.drawRetry(random);
            return retry == null || trySend(retry.namespace(), true, channel -> sendCall(channel, retry, _ -> {}));
        }
        ActiveNamespace namespace = generator.drawNamespace();
        int length = random.nextInt(4) == 0 ? random.nextInt(2, MAX_BURST_LENGTH + 1) : 1;
        List<Call> burst =
                Stream.generate(() -> drawCall(namespace)).limit(length).toList();
        boolean hasWrite = burst.stream().anyMatch(WriteCall.class::isInstance);
        return trySend(
                namespace.getName(), hasWrite, channel -> burst.forEach(call -> sendNewCall(channel, namespace, call)));
    }

    /** Draws a channel with room. Some RESP writes go to any node, to reach followers and replaced leaders. */
    private boolean trySend(String namespace, boolean hasWrite, Consumer<NodeChannel> sender) {
        RandomGenerator random = ThreadLocalRandom.current();
        boolean prefersLeader = hasWrite && random.nextInt(100) < 85;
        for (int drawCount = 0; drawCount < 3; drawCount++) {
            Protocol protocol = drawProtocol();
            int nodeId = prefersLeader && !protocol.isForwarded()
                    ? routing.findLeaderId(namespace)
                    : routing.drawNodeId(namespace);
            NodeChannel channel = channels.getChannel(nodeId, protocol);
            if (channel.hasCapacity()) {
                sender.accept(channel);
                return true;
            }
        }
        return false;
    }

    private Protocol drawProtocol() {
        RandomGenerator random = ThreadLocalRandom.current();
        if (random.nextDouble() < httpFraction) {
            return Protocol.HTTP;
        }
        if (random.nextDouble() < FORWARDED_FRACTION) {
            return Protocol.RESP_FORWARDED;
        }
        return random.nextBoolean() ? Protocol.RESP_ORDERED : Protocol.RESP_UNORDERED;
    }

    private void sendNewCall(NodeChannel channel, ActiveNamespace namespace, Call call) {
        sendCall(channel, call, reply -> {
            if (call instanceof WriteCall write && reply instanceof Reply.Acknowledged acknowledged) {
                namespace.recordWrite(write, acknowledged.index());
            }
            RecallCall followUp = FollowUps.drawFollowUp(call, reply, ThreadLocalRandom.current());
            if (followUp != null && load.isRunning() && (routing.isOneCluster() || !isListing(followUp))) {
                trySend(namespace.getName(), false, next -> sendNewCall(next, namespace, followUp));
            }
        });
        if (call instanceof RecallCall recall) {
            copyToProbingClient(recall);
        }
    }

    /** A copy follows half of the linearizable recalls. Some results are followed by a recall that must not be older. */
    private void copyToProbingClient(RecallCall recall) {
        int clientCount = probingClients.getClientCount();
        if (clientCount == 0
                || !recall.isLinearizable()
                || !load.isRunning()
                || ThreadLocalRandom.current().nextBoolean()) {
            return;
        }
        probingClients.sendRecall(ThreadLocalRandom.current().nextInt(clientCount), recall, reply -> {
            if (reply instanceof Reply.Recalled && ThreadLocalRandom.current().nextInt(4) == 0) {
                copyToProbingClient(recall);
            }
        });
    }

    private void sendCall(NodeChannel channel, Call call, Consumer<Reply> callback) {
        if (rate > 0) {
            nextSendNanos.addAndGet(TimeUnit.SECONDS.toNanos(1) / rate);
        }
        channel.send(call, reply -> {
            routing.recordReply(call, reply);
            if (!reply.equals(NodeChannel.NOT_SENT)) {
                counters.recordReply(reply);
                if (call instanceof WriteCall write) {
                    retries.recordReply(write, reply);
                }
            }
            callback.accept(reply);
        });
    }

    @Override
    public void close() {
        try (probingClients;
                channels;
                routing) {
            load.close();
        }
    }
}
