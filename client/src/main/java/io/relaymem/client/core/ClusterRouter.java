package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Queues the calls of one cluster, and sends each attempt to a node. Writes go to the leader. */
final class ClusterRouter {
    /**
     * The loop reads replies after this many calls of one queue. A thread that sent faster than it read would fill the
     * sockets with replies, whose calls have left the CPU's caches when they are read. See journal/client-overload.md.
     */
    private static final int MAX_FLUSH_COUNT = 512;

    private final ClientCore core;
    private final String key;
    private final List<RemoteNode> nodes = new ArrayList<>();
    private final List<RecallThroughput> throughputs = new ArrayList<>();
    private final ClusterQuota quota = new ClusterQuota();
    private final HedgePolicy hedgePolicy = new HedgePolicy();
    private final ArrayDeque<Call> leaderQueue = new ArrayDeque<>();
    private final ArrayDeque<Call> anyNodeQueue = new ArrayDeque<>();
    private final NodeSelector selector = new NodeSelector(nodes);
    private final NodeRanking ranking;
    private final RecallPlanner planner;
    private final SlowNamespaces slowNamespaces;
    private final ProbePolicy probePolicy;
    private final ProbeSender probeSender;
    private final RecallConfirmer confirmer;
    private final CallBacklog writeBacklog = new CallBacklog(leaderQueue);
    private final CallBacklog recallBacklog = new CallBacklog(anyNodeQueue);
    private final LeaderTracker leaders;
    private @Nullable RemoteNode lastViableLeader;
    private boolean waitsForLeader;

    /** Whether the core flushes this router and runs its timers. */
    boolean active;

    ClusterRouter(ClientCore core, String key, long nowNanos) {
        this.key = key;
        this.core = core;
        ranking = new NodeRanking(core, nodes);
        planner = new RecallPlanner(core, nodes, ranking, nowNanos);
        slowNamespaces = new SlowNamespaces(nodes, hedgePolicy, nowNanos);
        probePolicy = new ProbePolicy(nodes, nowNanos);
        probeSender = new ProbeSender(nodes, probePolicy, hedgePolicy);
        confirmer = new RecallConfirmer(core, probePolicy, probeSender, this);
        leaders = new LeaderTracker(nowNanos);
    }

    /** The first node added is the presumed leader. */
    RemoteNode addNode(InetSocketAddress address, long nowNanos) {
        RemoteNode node = new RemoteNode(core, this, address, nowNanos);
        if (nodes.isEmpty()) {
            leaders.setLeader(node);
        }
        nodes.add(node);
        ranking.markOutdated();
        throughputs.add(node.getThroughput());
        return node;
    }

    /** The attempts on {@code node} are retried when its connections have closed. */
    void removeNode(RemoteNode node) {
        nodes.remove(node);
        ranking.markOutdated();
        leaders.removeNode(node);
        throughputs.remove(node.getThroughput());
        node.closeConnections();
    }

    /** Returns the {@link ClusterLayout#key}. */
    String getKey() {
        return key;
    }

    boolean hasNodes() {
        return !nodes.isEmpty();
    }

    void removeQueuedCalls(Consumer<Call> action) {
        writeBacklog.releaseAllCalls();
        recallBacklog.releaseAllCalls();
        slowNamespaces.removeExcessCalls(0, anyNodeQueue::addLast);
        for (ArrayDeque<Call> queue : List.of(leaderQueue, anyNodeQueue)) {
            queue.forEach(action);
            queue.clear();
        }
    }

    ClusterQuota getQuota() {
        return quota;
    }

    RecallConfirmer getConfirmer() {
        return confirmer;
    }

    void recordRequest(Call call, long nowNanos) {
        planner.recordRequest(call, nowNanos);
    }

    /** Returns whether nothing waits for a flush, a timer or a reply. */
    boolean isIdle() {
        return !hasQueuedCalls()
                && !probeSender.hasInsufficientRounds()
                && nodes.stream()
                        .noneMatch(node -> node.isWaiting() || node.getOutput().hasUnsentBytes());
    }

    private boolean hasQueuedCalls() {
        return !leaderQueue.isEmpty()
                || !writeBacklog.isEmpty()
                || !anyNodeQueue.isEmpty()
                || !recallBacklog.isEmpty()
                || slowNamespaces.hasWaitingCalls();
    }

    /** Queues an attempt of {@code call} for the next {@link #flushCalls}. */
    void enqueueCall(Call call) {
        if (call.write && !core.getProtocol().isWriteForwarded()) {
            if (call.lastNode == null) {
                leaderQueue.addLast(call);
            } else {
                writeBacklog.addCall(call);
            }
        } else if (!call.scan || !slowNamespaces.tryEnqueueCall(call)) {
            if (call.awaitsElection) {
                recallBacklog.addCall(call);
            } else {
                anyNodeQueue.addLast(call);
            }
        }
        call.awaitsElection = false;
    }

    /** Sends the queued calls for which a node has capacity. */
    void flushCalls(long nowNanos) {
        if (nodes.isEmpty()) {
            return;
        }
        RemoteNode leader = leaders.getLeader();
        probeSender.hedgeInsufficientRounds(nowNanos, confirmer::onRoundOverdue);
        if (hasQueuedCalls()) {
            planner.updateRanks(leader, nowNanos);
            planner.requireConnections(leader, nowNanos);
        }
        if (!leaderQueue.isEmpty() || !writeBacklog.isEmpty()) {
            sendWrites(nowNanos);
        }
        if (!recallBacklog.isEmpty()) {
            recallBacklog.releaseCalls(nowNanos);
        }
        if (!anyNodeQueue.isEmpty() || slowNamespaces.hasWaitingCalls()) {
            probePolicy.beginFlush(nowNanos);
            hedgePolicy.setRoundTrip(Math.max(probePolicy.getRoundTripNanos(), ranking.getNearestNanos()));
            slowNamespaces.releaseFastCalls(anyNodeQueue::addLast);
            drainQueue(anyNodeQueue, call -> selectServingNode(call, nowNanos), nowNanos);
            slowNamespaces.sendCalls(call -> trySendSlowScan(call, nowNanos), nowNanos);
            slowNamespaces.removeExcessCalls(
                    Math.ceilDiv(core.getMaxPendingCount(), 2), call -> core.failCall(call, SlowNamespaces.QUEUED));
            probeSender.sendOpenRound(nowNanos);
        }
        if (planner.mayUseProbes()) {
            probeSender.detectReporters(nowNanos);
        }
        if (leader != null) {
            // The earlier the leader reports, the fewer writes it names that the other nodes' results lack.
            leader.getOutput().flush();
        }
        nodes.forEach(node -> node.getOutput().flush());
    }

    private void sendWrites(long nowNanos) {
        RemoteNode leader = leaders.findViableLeader(nowNanos);
        if (leader == null) {
            writeBacklog.releaseAllCalls();
        } else {
            // A slow leader may be silent before each batch of replies, and would never get more than the first window.
            if (waitsForLeader && !leader.equals(lastViableLeader)) {
                writeBacklog.takeQueuedCalls();
            }
            lastViableLeader = leader;
        }
        waitsForLeader = leader == null;
        if (!writeBacklog.isEmpty()) {
            writeBacklog.releaseCalls(nowNanos);
        }
        drainQueue(leaderQueue, call -> selectWriteNode(call, nowNanos), nowNanos);
    }

    /** Discards whatever an incomplete {@link #flushCalls} or {@link #runTimers} has left unsent. */
    void abortOutput() {
        probeSender.discardOpenRound();
        nodes.forEach(RemoteNode::abortOutput);
    }

    private void drainQueue(ArrayDeque<Call> queue, Function<Call, @Nullable RemoteNode> selector, long nowNanos) {
        int remainingCount = MAX_FLUSH_COUNT;
        for (Call call = queue.pollFirst(); call != null; call = queue.pollFirst()) {
            if (!call.finished && !trySendCall(call, selector.apply(call), nowNanos)) {
                queue.addFirst(call);
                return;
            }
            if (--remainingCount == 0) {
                core.scheduleFlushAfterReading();
                return;
            }
        }
    }

    private boolean trySendCall(Call call, @Nullable RemoteNode node, long nowNanos) {
        if (node == null) {
            return false;
        }
        boolean isFirst = call.lastNode == null;
        Attempt attempt = probeSender.createAttempt(call, node, nowNanos);
        if (isFirst) {
            call.firstPath = call.path;
            call.firstProximity = node.getProximity();
        }
        node.sendAttempt(attempt);
        return true;
    }

    private @Nullable RemoteNode selectWriteNode(Call call, long nowNanos) {
        RemoteNode leader = leaders.findViableLeader(nowNanos);
        if (leader != null) {
            call.forwarded = false;
            return leader.hasCapacity(call) ? leader : null;
        }
        boolean searches = leaders.isSearchDue(call, nowNanos);
        RemoteNode candidate = searches || leaders.isForwarding() ? selectNode(call, nowNanos) : null;
        if (candidate != null) {
            call.forwarded = !searches;
            if (searches) {
                leaders.recordSearch(nowNanos);
            }
        }
        return candidate;
    }

    private boolean trySendSlowScan(Call call, long nowNanos) {
        choosePath(call, nowNanos);
        return trySendCall(call, selectNode(call, nowNanos), nowNanos);
    }

    /** Must precede the choice of the node, because only probed recalls gain from the leader. */
    private void choosePath(Call call, long nowNanos) {
        if (call.lastNode == null
                && call.path.usesProbes()
                && !(planner.drawProbes(nowNanos) && probePolicy.allowsProbes())) {
            call.path = RecallPath.BARRIER;
        }
    }

    private @Nullable RemoteNode selectServingNode(Call call, long nowNanos) {
        choosePath(call, nowNanos);
        RemoteNode preferred = probePolicy.selectNode(call, planner.isRateHigh(), nowNanos);
        return preferred != null && NodeSelector.isAvailable(preferred, call, nowNanos)
                ? preferred
                : selectNode(call, nowNanos);
    }

    private @Nullable RemoteNode selectNode(Call call, long nowNanos) {
        return selector.selectNode(call, planner.drawNodes(), nowNanos);
    }

    /** Returns how old a call may become before it needs {@link #runTimers}. */
    long getTimerDelayNanos() {
        return planner.isRateHigh() || hasQueuedCalls() ? 0 : hedgePolicy.getDelayNanos();
    }

    void runTimers(long nowNanos) {
        RecallThroughput.updateWeights(throughputs);
        probeSender.removeOverdueRounds(nowNanos, round -> {
            confirmer.onRoundOverdue(round);
            ranking.requireConnections(nodes.size() / 2 + 2, nowNanos);
        });
        for (RemoteNode node : nodes) {
            node.runTimers(nowNanos, hedgePolicy);
            if (node.isSilent()) {
                ranking.requireConnections(1, nowNanos);
            }
        }
    }

    /**
     * Repeats an overdue call if {@code slowNode} is silent, or if it is a recall and the hedge budget allows. A scan that
     * is slow by itself would be as slow on another node.
     *
     * @param overtaken whether the node has answered a request that was sent later
     */
    void hedgeCall(Call call, RemoteNode slowNode, boolean overtaken) {
        boolean isSlowScan = (overtaken && call.isExhaustive()) || slowNamespaces.isSlow(call);
        if (call.isSuperseded(slowNode) || (isSlowScan && !slowNode.isSilent())) {
            return;
        }
        if (call.isExhaustive() && !slowNode.isStalled() && !slowNode.isSilent()) {
            slowNode.requestLivenessCheck();
            return;
        }
        if (!call.write && !overtaken) {
            slowNode.markStalled();
        }
        if (!hasAlternative(slowNode)) {
            if (!call.write && !slowNode.isSilent()) {
                ranking.requireConnections(2, core.getNowNanos());
            }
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

    /** Returns whether the requests can do without a connection to {@code node}. */
    boolean canSpareNode(RemoteNode node) {
        return !node.equals(leaders.getLeader()) && hasAlternative(node);
    }

    private boolean hasAlternative(RemoteNode excluded) {
        for (RemoteNode node : nodes) {
            if (!node.equals(excluded)
                    && node.isResponsive()
                    && (node.getProximity() != Proximity.DRAINED || excluded.isSilent())) {
                return true;
            }
        }
        return false;
    }

    /** The new connection may be the first to which the overdue attempts can be hedged. */
    void onNodeConnected() {
        ranking.markOutdated();
        if (nodes.stream().filter(RemoteNode::isResponsive).count() <= 2) {
            nodes.forEach(RemoteNode::resetHedging);
        }
    }

    void onConnectionLost(long nowNanos) {
        slowNamespaces.recordConnectionLoss(nowNanos);
    }

    /** A node has failed, or has ended its silence. */
    void onNodeChanged() {
        ranking.markOutdated();
    }

    void onRecallDelivered(Attempt attempt) {
        Call call = attempt.call();
        if (!slowNamespaces.isSlow(call)) {
            long nowNanos = core.getNowNanos();
            hedgePolicy.recordLatency(nowNanos - attempt.sentNanos(), nowNanos);
            planner.recordLatency(call, nowNanos - core.getSubmissionNanos(call), nowNanos);
        }
    }

    void onWriteAccepted(RemoteNode node, Attempt attempt) {
        hedgePolicy.recordWriteLatency(core.getNowNanos() - attempt.sentNanos());
        leaders.onWriteAccepted(attempt.call(), node);
    }

    LeaderTracker getLeaders() {
        return leaders;
    }

    void onRecallServed(RemoteNode node, Attempt attempt, long overtakingNanos) {
        slowNamespaces.recordAttempt(attempt, overtakingNanos, /* served= */ true, core.getNowNanos());
        node.getThroughput().recordRecall();
        node.getHealth().recordServedRecall();
    }

    /** Returns true if the refusal concerns only the slow scans of one namespace. */
    boolean onRefused(RemoteNode node, Attempt attempt, long overtakingNanos, ErrorCode code) {
        if (attempt.call().finished && attempt.call().scan && code == ErrorCode.OVERLOADED) {
            // The client may have cancelled it.
            return true;
        }
        if (code == ErrorCode.OUTCOME_UNKNOWN) {
            hedgePolicy.recordWriteLatency(core.getNowNanos() - attempt.sentNanos());
        }
        boolean isSlowScan = code == ErrorCode.OVERLOADED
                && slowNamespaces.recordAttempt(attempt, overtakingNanos, /* served= */ false, core.getNowNanos());
        if (code.isRetryable() && !isSlowScan) {
            recordRefusal(node, attempt.call(), code);
        }
        return isSlowScan;
    }

    private void recordRefusal(RemoteNode node, Call call, ErrorCode code) {
        node.getHealth().recordRefusal();
        if (code == ErrorCode.OVERLOADED) {
            node.getLimit(call).recordOverload(core.getNowNanos());
            if (!call.write) {
                boolean wasAvoided = node.getHealth().getOverloadPenalty(core.getNowNanos()) > 0;
                node.getHealth().recordOverloadedRecall(core.getNowNanos());
                if (!wasAvoided && node.getHealth().getOverloadPenalty(core.getNowNanos()) > 0) {
                    ranking.markOutdated();
                }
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
        } else {
            leaders.removeNode(node);
        }
    }
}
