package io.relaymem.client.core;

import io.netty.channel.ChannelException;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.RecallRequest;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connections to one node and its observed responsiveness. */
final class RemoteNode {
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Applies while other nodes serve. Otherwise all clients would greet a restarted node with TLS handshakes at once. */
    private static final long MAX_RECONNECT_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After this time without a connection, requests stop waiting for it and select another node. */
    private static final long CONNECT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int LIVENESS_CHECK_DELAY_DIVISOR = 4;

    private final ClientCore core;
    private final ClusterRouter router;
    private final InetSocketAddress address;
    private final String name;
    private final RoundTrip roundTrip = new RoundTrip();
    private final NodeHealth health;
    private final Reporter reporter;
    private final ConcurrencyLimit recallLimit;
    private final ConcurrencyLimit writeLimit;

    /** Slow scans leave half of the connections' capacity to the other requests. */
    private final ConcurrencyLimit slowScanLimit;

    private final RecallThroughput throughput = new RecallThroughput();
    private final List<Connection> connections = new ArrayList<>();
    private final NodeOutput output;
    private int readyCount;
    private int inFlightCount;
    private long lastProgressNanos;
    private long nextConnectNanos;
    private long backoffNanos = RECONNECT_DELAY_NANOS;
    private long backoffEndNanos;
    private boolean silent;
    private boolean stalled;
    private boolean livenessCheckRequested;
    private boolean livenessCheckSent;
    private long livenessCheckNanos;
    private boolean down;
    private boolean needed;
    private long neededSinceNanos;
    private Proximity proximity = Proximity.NEAR;

    RemoteNode(ClientCore core, ClusterRouter router, InetSocketAddress address, long nowNanos) {
        this.core = core;
        this.router = router;
        this.address = address;
        name = Addresses.formatAddress(address);
        output = new NodeOutput(core, connections);
        health = new NodeHealth(nowNanos);
        reporter = new Reporter(nowNanos);
        recallLimit = new ConcurrencyLimit(nowNanos);
        writeLimit = new ConcurrencyLimit(nowNanos);
        long capacity = (long) core.getOptions().connectionsPerNode()
                * core.getOptions().pipelineDepth();
        slowScanLimit = ConcurrencyLimit.ofFixed(Math.clamp(capacity / 2, 1, Integer.MAX_VALUE));
        nextConnectNanos = nowNanos;
        backoffEndNanos = nowNanos;
    }

    ClusterRouter getRouter() {
        return router;
    }

    InetSocketAddress getAddress() {
        return address;
    }

    /** Returns the address as {@code host:port}. */
    String getName() {
        return name;
    }

    RoundTrip getRoundTrip() {
        return roundTrip;
    }

    /** Returns {@link RoundTrip#UNKNOWN} before the handshakes have been timed. Probes can only lower the result. */
    long getRoundTripNanos() {
        long handshakeNanos = roundTrip.getNanos();
        return handshakeNanos == RoundTrip.UNKNOWN
                ? handshakeNanos
                : Math.min(handshakeNanos, reporter.getRoundTripNanos());
    }

    Proximity getProximity() {
        return proximity;
    }

    void setProximity(Proximity proximity) {
        this.proximity = proximity;
    }

    NodeHealth getHealth() {
        return health;
    }

    Reporter getReporter() {
        return reporter;
    }

    RecallThroughput getThroughput() {
        return throughput;
    }

    /** Returns the weighted count of unanswered recalls. */
    int getRecallLoad() {
        return throughput.weightCount(recallLimit.getInFlightCount());
    }

    int getUnansweredWriteCount() {
        return writeLimit.getInFlightCount();
    }

    ConcurrencyLimit getLimit(Call call) {
        if (call.write) {
            return writeLimit;
        }
        return call.namespaceScans == null ? recallLimit : slowScanLimit;
    }

    int getSlowScanCount() {
        return slowScanLimit.getInFlightCount();
    }

    /** Returns true if the node has unanswered requests and has sent nothing for a long time, as when paused. */
    boolean isSilent() {
        return silent;
    }

    /** Returns true if a recall is overdue, and the node has answered nothing since that was sent. */
    boolean isStalled() {
        return stalled;
    }

    /** Sends a get at the next timer. If that is overdue too, the node is stalled, and its attempts are hedged again. */
    void requestLivenessCheck() {
        livenessCheckRequested = true;
    }

    void markStalled() {
        stalled = true;
    }

    boolean isResponsive() {
        return readyCount > 0 && !silent;
    }

    /** Returns whether the node is responsive, or has no connection and no failure yet. */
    boolean isViable(long nowNanos) {
        return readyCount > 0 ? !silent : !down && (!needed || nowNanos - neededSinceNanos < CONNECT_WAIT_NANOS);
    }

    boolean isConnectingFirstTime() {
        return needed && readyCount == 0 && !down;
    }

    boolean isNeeded() {
        return needed;
    }

    /** Connects to the node, and keeps reconnecting. */
    void markNeeded(long nowNanos) {
        if (!needed) {
            needed = true;
            neededSinceNanos = nowNanos;
            openConnections(nowNanos);
        }
    }

    /** Returns whether a command or a handshake is unanswered. */
    boolean isWaiting() {
        return inFlightCount > 0 || reporter.hasPendingProbes() || readyCount < connections.size();
    }

    /** Makes the next {@link #runTimers} offer the overdue attempts for hedging again. */
    void resetHedging() {
        connections.forEach(Connection::resetHedging);
    }

    boolean hasCapacity(Call call) {
        return output.hasAvailableConnection() && getLimit(call).hasCapacity();
    }

    /** Requires {@link #hasCapacity}. */
    void sendAttempt(Attempt attempt) {
        Call call = attempt.call();
        // The open attempt becomes the latest again. Another one would be logged and replicated by a node that is
        // already slow.
        if (call.supersededNodes != null && call.supersededNodes.remove(this)) {
            call.lastNode = this;
            return;
        }
        if (call.write) {
            output.setForwarding(call.forwarded, attempt.sentNanos());
        }
        OutputBuffer buffer = output.getBuffer();
        int start = buffer.getLength();
        if (attempt.round() == null) {
            core.getProtocol().encodeRequest(call.request, address, buffer);
        } else {
            RespEncoder.encodeProbedRecall(
                    (RecallRequest) call.request, attempt.round().getMode(), buffer);
        }
        int size = buffer.getLength() - start;
        if (size > Limits.MAX_REQUEST_BYTES) {
            // The node would close the connection, which other requests share.
            buffer.truncate(start);
            core.onRefused(
                    call,
                    this,
                    new AttemptError(
                            ErrorCode.TOO_LARGE,
                            "request has " + size + " bytes; the limit is " + Limits.MAX_REQUEST_BYTES,
                            0),
                    /* isSlowScan= */ false);
            return;
        }
        if (inFlightCount++ == 0) {
            lastProgressNanos = attempt.sentNanos();
        }
        getLimit(call).addAttempt();
        if (call.namespaceScans != null) {
            call.namespaceScans.addAttempt();
        }
        call.inFlightCount++;
        call.lastNode = this;
        output.addAttempt(attempt, size);
    }

    /** Requires a ready connection. */
    void sendProbe(ProbeRound round, byte[] command, int length) {
        reporter.recordProbe();
        output.addProbe(round, command, length);
    }

    /** Requires a ready connection. Completes {@code replies} with those to CLUSTER INFO and CLUSTER NODES, or with null. */
    void fetchTopology(CompletableFuture<@Nullable String> replies) {
        Connection connection =
                connections.stream().filter(Connection::isReady).findFirst().orElseThrow();
        var _ = connection
                .fetchClusterText("INFO")
                .thenAcceptBoth(
                        connection.fetchClusterText("NODES"),
                        (info, table) ->
                                replies.complete(info == null || table == null ? null : info + "\n" + table + "\r\n"));
    }

    NodeOutput getOutput() {
        return output;
    }

    /** Opens missing connections, closes broken ones and hedges overdue attempts. */
    void runTimers(long nowNanos, HedgePolicy hedgePolicy) {
        openConnections(nowNanos);
        health.decayRefusals(nowNanos);
        if (!isWaiting()) {
            return;
        }
        for (Connection connection : connections) {
            if (connection.isTransferDelayingReplies(nowNanos)) {
                lastProgressNanos = nowNanos;
            }
        }
        long silenceNanos = inFlightCount > 0 ? nowNanos - lastProgressNanos : 0;
        long hedgeDelayNanos = hedgePolicy.getDelayNanos();
        long maxSilenceNanos = writeLimit.getInFlightCount() == inFlightCount
                ? hedgePolicy.getMaxWriteSilenceNanos()
                : hedgePolicy.getMaxSilenceNanos();
        if ((livenessCheckRequested || silenceNanos > maxSilenceNanos / LIVENESS_CHECK_DELAY_DIVISOR)
                && !livenessCheckSent) {
            sendLivenessCheck(nowNanos);
        }
        boolean becameSilent = !silent && silenceNanos > maxSilenceNanos;
        if (becameSilent) {
            silent = true;
            router.onNodeChanged();
        }
        if (livenessCheckRequested && nowNanos - livenessCheckNanos > hedgeDelayNanos) {
            livenessCheckRequested = false;
            stalled = true;
            resetHedging();
        }
        for (Connection connection : connections) {
            if (becameSilent) {
                connection.resetHedging();
            }
            if (!connection.isTransferDelayingReplies(nowNanos)) {
                connection.hedgeOverdueCalls(nowNanos - hedgeDelayNanos);
            }
            if (core.getProtocol().cancelsRecalls()) {
                connection.cancelAbandonedScans(nowNanos);
            }
            connection.checkTimeout(nowNanos);
        }
    }

    /** A long scan looks like a paused node, and would be repeated on every other one. A reply to a get tells them apart. */
    private void sendLivenessCheck(long nowNanos) {
        livenessCheckSent = true;
        livenessCheckNanos = nowNanos;
        connections.stream()
                .flatMap(connection -> connection.findOldestCall().flatMap(Call::createLivenessCheck).stream())
                .findFirst()
                .filter(this::hasCapacity)
                .ifPresent(check -> sendAttempt(new Attempt(check, nowNanos)));
    }

    /** A node that is down gets one connection attempt at a time. */
    private void openConnections(long nowNanos) {
        int targetCount = down ? 1 : core.getOptions().connectionsPerNode();
        if (needed
                && connections.size() < targetCount
                && nowNanos - nextConnectNanos >= 0
                && (nowNanos - backoffEndNanos >= 0 || !router.canSpareNode(this))) {
            try {
                connections.add(core.getConnector().openConnection(this, nowNanos));
            } catch (ChannelException _) {
                // The process has no free file descriptor. The pending calls must still reach their timeouts.
                nextConnectNanos = nowNanos + RECONNECT_DELAY_NANOS;
            }
        }
    }

    void closeConnections() {
        connections.forEach(connection -> connection.close("was closed by the client"));
    }

    /** Discards the unsent bytes, and closes the connections, whose sequence numbers may already count them. */
    void abortOutput() {
        output.removeAllConnections();
        closeConnections();
    }

    void onConnectionReady(Connection connection) {
        backoffNanos = RECONNECT_DELAY_NANOS;
        backoffEndNanos = core.getNowNanos();
        if (down) {
            down = false;
            health.beginSlowStart(core.getNowNanos());
        }
        if (readyCount++ == 0) {
            router.onNodeConnected();
        }
        onReply();
        output.addConnection(connection);
    }

    void onConnectionClosed(Connection connection, boolean wasReady) {
        output.removeConnection(connection);
        connections.remove(connection);
        readyCount -= wasReady ? 1 : 0;
        down = readyCount == 0;
        router.onNodeChanged();
        nextConnectNanos = core.getNowNanos() + RECONNECT_DELAY_NANOS;
        if (!wasReady && down) {
            backoffNanos = Math.min(2 * backoffNanos, MAX_RECONNECT_BACKOFF_NANOS);
            backoffEndNanos = core.getNowNanos() + ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos);
        }
        // The node's other connections are probably closing too.
        health.beginExclusion(core.getNowNanos());
        if (wasReady) {
            router.onConnectionLost(core.getNowNanos());
            reporter.suspendProbes(core.getNowNanos());
        }
    }

    void onReply() {
        lastProgressNanos = core.getNowNanos();
        livenessCheckRequested = false;
        livenessCheckSent = false;
        stalled = false;
        if (silent) {
            silent = false;
            router.onNodeChanged();
            health.beginCatchUp(lastProgressNanos);
        }
    }

    void onAttemptEnded(Call call) {
        inFlightCount--;
        getLimit(call).removeAttempt();
        if (call.namespaceScans != null) {
            call.namespaceScans.removeAttempt();
        }
        call.inFlightCount--;
        if (call.supersededNodes != null) {
            call.supersededNodes.remove(this);
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
