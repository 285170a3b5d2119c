package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for each attempt within one cluster. Writes go to the leader. The recalls of a namespace prefer one
 * node, whose CPU caches then hold its data, unless another node has a third fewer unanswered recalls.
 */
final class ClusterRouter {
    private static final long LEADER_SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int AFFINITY_BONUS = 8;
    private static final int SLOW_SCAN_LOAD = 1 << 8;
    private static final int LATE_REPORT_PENALTY = 1 << 8;
    private static final int PREVIOUS_NODE_PENALTY = 1 << 22;
    private static final int SILENCE_PENALTY = 1 << 24;

    private final ClientCore core;
    private final List<Node> nodes = new ArrayList<>();
    private final List<RecallThroughput> throughputs = new ArrayList<>();
    private final ClusterQuota quota = new ClusterQuota();
    private final HedgePolicy hedgePolicy = new HedgePolicy();
    private final ArrayDeque<Call> leaderQueue = new ArrayDeque<>();
    private final ArrayDeque<Call> anyNodeQueue = new ArrayDeque<>();
    private final SlowNamespaces slowNamespaces;
    private final ProbePolicy probePolicy;
    private final ProbeSender probeSender;
    private final RecallConfirmer confirmer;
    private @Nullable Node leader;
    private long nextLeaderSearchNanos;

    ClusterRouter(ClientCore core, long nowNanos) {
        this.core = core;
        slowNamespaces = new SlowNamespaces(
                nodes, hedgePolicy, Math.ceilDiv(core.getOptions().maxPendingRequests(), 2));
        probePolicy = new ProbePolicy(nodes, nowNanos);
        probeSender = new ProbeSender(nodes, probePolicy, hedgePolicy);
        confirmer = new RecallConfirmer(core, probePolicy, hedgePolicy, slowNamespaces);
        nextLeaderSearchNanos = nowNanos;
    }

    /** The first node added is the presumed leader. */
    Node addNode(InetSocketAddress address, long nowNanos) {
        Node node = new Node(core, this, address, nowNanos);
        if (nodes.isEmpty()) {
            leader = node;
        }
        nodes.add(node);
        throughputs.add(node.getThroughput());
        return node;
    }

    /** The attempts on {@code node} are retried when its connections have closed. */
    void removeNode(Node node) {
        nodes.remove(node);
        throughputs.remove(node.getThroughput());
        node.closeConnections();
    }

    ClusterQuota getQuota() {
        return quota;
    }

    RecallConfirmer getConfirmer() {
        return confirmer;
    }

    /** Queues an attempt of {@code call} for the next {@link #flushCalls}. */
    void enqueueCall(Call call) {
        if (call.write && !core.getProtocol().isWriteForwarded()) {
            leaderQueue.addLast(call);
        } else if (!call.scan || !slowNamespaces.tryEnqueueCall(call)) {
            anyNodeQueue.addLast(call);
        }
    }

    /** Sends the queued calls for which a node has capacity. */
    void flushCalls(long nowNanos) {
        if (nodes.isEmpty()) {
            return;
        }
        drainQueue(leaderQueue, call -> selectWriteNode(call, nowNanos), nowNanos);
        if (!anyNodeQueue.isEmpty() || slowNamespaces.hasWaitingCalls()) {
            probePolicy.updateReachability();
            hedgePolicy.setRoundTrip(probePolicy.getRoundTripNanos());
            slowNamespaces.releaseFastCalls(anyNodeQueue::addLast);
            drainQueue(anyNodeQueue, call -> selectServingNode(call, nowNanos), nowNanos);
            slowNamespaces.sendCalls(call -> trySendCall(call, selectNode(call, nowNanos), nowNanos), nowNanos);
            slowNamespaces.removeExcessCalls(call -> core.failCall(call, SlowNamespaces.QUEUED));
            probeSender.sendOpenRound(nowNanos);
        }
        if (core.getProtocol().usesProbes()) {
            probeSender.detectReporters(nowNanos);
        }
        nodes.forEach(Node::flushOutput);
    }

    /** Discards whatever an incomplete {@link #flushCalls} or {@link #runTimers} has left unsent. */
    void abortOutput() {
        probeSender.discardOpenRound();
        nodes.forEach(Node::abortOutput);
    }

    private void drainQueue(ArrayDeque<Call> queue, Function<Call, @Nullable Node> selector, long nowNanos) {
        for (Call call = queue.pollFirst(); call != null; call = queue.pollFirst()) {
            if (!call.finished && !trySendCall(call, selector.apply(call), nowNanos)) {
                queue.addFirst(call);
                return;
            }
        }
    }

    private boolean trySendCall(Call call, @Nullable Node node, long nowNanos) {
        if (node != null) {
            node.sendAttempt(probeSender.createAttempt(call, node, nowNanos));
        }
        return node != null;
    }

    /**
     * Without a responsive leader, writes stay queued and one at a time goes to another node. That node holds it
     * until the election ends, and its answer releases the queue. Sending every write instead would only multiply the
     * redirects to the failed leader.
     */
    private @Nullable Node selectWriteNode(Call call, long nowNanos) {
        if (leader != null && leader.isResponsive()) {
            return leader.hasCapacity(call) ? leader : null;
        }
        Node candidate = nowNanos - nextLeaderSearchNanos >= 0 ? selectNode(call, nowNanos) : null;
        if (candidate != null) {
            nextLeaderSearchNanos = nowNanos + LEADER_SEARCH_INTERVAL_NANOS;
        }
        return candidate;
    }

    private @Nullable Node selectServingNode(Call call, long nowNanos) {
        Node preferred = probePolicy.selectNode(call, nowNanos);
        boolean available = preferred != null
                && preferred.isResponsive()
                && preferred.hasCapacity(call)
                && preferred.getHealth().getRecentRefusalCount() == 0
                && preferred.getHealth().getOverloadPenalty(nowNanos) == 0
                && preferred.getHealth().drawFailurePenalty(nowNanos) == 0;
        return available ? preferred : selectNode(call, nowNanos);
    }

    private @Nullable Node selectNode(Call call, long nowNanos) {
        Node best = null;
        int lowestCost = Integer.MAX_VALUE;
        boolean hasHealthyNode = false;
        boolean hasHealthyCapacity = false;
        int nodeCount = nodes.size();
        int preferredIndex = choosePreferredIndex(call);
        for (int i = preferredIndex; i < preferredIndex + nodeCount; i++) {
            Node node = nodes.get(i < nodeCount ? i : i - nodeCount);
            int load = call.namespaceScans == null ? node.getRecallLoad() : SLOW_SCAN_LOAD * node.getSlowScanCount();
            int failurePenalty =
                    node.getHealth().drawFailurePenalty(nowNanos) + (node.isResponsive() ? 0 : SILENCE_PENALTY);
            int cost = (i == preferredIndex ? load : load + load / 2 + AFFINITY_BONUS)
                    + node.getHealth().getRecentRefusalCount()
                    + node.getHealth().getOverloadPenalty(nowNanos)
                    + failurePenalty
                    + (node.getReporter().isLate() ? LATE_REPORT_PENALTY : 0)
                    + (node.equals(call.lastNode) ? PREVIOUS_NODE_PENALTY : 0);
            boolean hasCapacity = node.hasCapacity(call);
            hasHealthyNode |= failurePenalty == 0;
            hasHealthyCapacity |= failurePenalty == 0 && hasCapacity;
            if (cost < lowestCost && hasCapacity) {
                best = node;
                lowestCost = cost;
            }
        }
        // While the healthy nodes are full, a recall waits: a recovering node's refusals would use up the budget.
        return call.write || hasHealthyCapacity || !hasHealthyNode ? best : null;
    }

    /** The namespaces of a failed node are divided among the others, so that each is still cached only once. */
    private int choosePreferredIndex(Call call) {
        long hash = call.namespaceHash;
        int index = Math.floorMod(hash, nodes.size());
        if (nodes.get(index).isResponsive() || nodes.size() == 1) {
            return index;
        }
        return (index + 1 + Math.floorMod(hash >> Integer.SIZE, nodes.size() - 1)) % nodes.size();
    }

    void runTimers(long nowNanos) {
        RecallThroughput.updateWeights(throughputs);
        probeSender.removeOverdueRounds(nowNanos, confirmer::onRoundOverdue);
        for (Node node : nodes) {
            node.runTimers(nowNanos, hedgePolicy.getDelayNanos());
        }
    }

    /**
     * Repeats an overdue call if {@code slowNode} is silent, or if it is a recall and the hedge budget allows. A scan that
     * is slow by itself would be as slow on another node.
     *
     * @param overtaken whether the node has answered a request that was sent later
     */
    void hedgeCall(Call call, Node slowNode, boolean overtaken) {
        boolean isSlowScan = (overtaken && call.isExhaustive()) || slowNamespaces.isSlow(call);
        if (call.isSuperseded(slowNode) || (isSlowScan && !slowNode.isSilent()) || !hasAlternative(slowNode)) {
            return;
        }
        if (!call.write) {
            slowNode.getHealth().recordOverdueRecall(core.getNowNanos());
            probePolicy.recordOverdueRecall(slowNode, core.getNowNanos());
        }
        if (slowNode.isSilent() || (!call.write && call.inFlightCount == 1 && hedgePolicy.tryAcquireToken())) {
            if (call.write) {
                call.addSupersededNode(slowNode);
            }
            enqueueCall(call);
        }
    }

    private boolean hasAlternative(Node excluded) {
        for (Node node : nodes) {
            if (!node.equals(excluded) && node.isResponsive()) {
                return true;
            }
        }
        return false;
    }

    void onWriteAccepted(Node node) {
        if (leader == null || !leader.isResponsive()) {
            leader = node;
        }
    }

    /** A follower's redirect may be outdated, so it does not replace a responsive leader, which redirects by itself. */
    void onRedirected(Node source, Node target) {
        if (leader == null || source.equals(leader) || !leader.isResponsive()) {
            leader = target;
        }
    }

    void onRecallServed(Node node, Attempt attempt) {
        slowNamespaces.recordAttempt(attempt, /* served= */ true, core.getNowNanos());
        node.getThroughput().recordRecall();
        node.getHealth().recordServedRecall();
    }

    /** Returns true if the refusal concerns only the slow scans of one namespace. */
    boolean onRefused(Node node, Attempt attempt, ErrorCode code) {
        boolean isSlowScan = code == ErrorCode.OVERLOADED
                && slowNamespaces.recordAttempt(attempt, /* served= */ false, core.getNowNanos());
        if (code.isRetryable() && !isSlowScan) {
            recordRefusal(node, attempt.call(), code);
        }
        return isSlowScan;
    }

    private void recordRefusal(Node node, Call call, ErrorCode code) {
        node.getHealth().recordRefusal();
        if (code == ErrorCode.OVERLOADED) {
            node.getLimit(call).recordOverload(core.getNowNanos());
            if (!call.write) {
                node.getHealth().recordOverloadedRecall(core.getNowNanos());
            }
            return;
        }
        if (code == ErrorCode.RECOVERING) {
            node.getHealth().beginSlowStart(core.getNowNanos());
        }
        if (!call.write) {
            node.getHealth().beginExclusion(core.getNowNanos());
            if (call.path.usesProbes()) {
                node.getReporter().suspendProbes(core.getNowNanos());
            }
        } else if (node.equals(leader)) {
            leader = null;
        }
    }
}
