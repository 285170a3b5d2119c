package io.relaymem.client.core;

import io.relaymem.api.probe.ReportHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Groups the linearizable recalls of one event-loop iteration into a round, and sends that round's probes. */
final class ProbeSender {
    private final List<RemoteNode> nodes;
    private final ProbePolicy policy;
    private final HedgePolicy hedgePolicy;
    private final ProbeNamespaces namespaces = new ProbeNamespaces();
    private final OutputBuffer command = new OutputBuffer();

    /** The sent rounds that may still time out, oldest first. */
    private final ArrayDeque<ProbeRound> sentRounds = new ArrayDeque<>();

    /** The rounds whose reports have all arrived, and do not suffice. */
    private final ArrayDeque<ProbeRound> insufficientRounds = new ArrayDeque<>();

    private @Nullable ProbeRound openRound;

    /** The node that serves all recalls of {@link #openRound}; null if several do. */
    private @Nullable RemoteNode recallNode;

    ProbeSender(List<RemoteNode> nodes, ProbePolicy policy, HedgePolicy hedgePolicy) {
        this.nodes = nodes;
        this.policy = policy;
        this.hedgePolicy = hedgePolicy;
    }

    /** Returns the next attempt of {@code call}. A recall that {@code node} and a majority can report on joins the round. */
    Attempt createAttempt(Call call, RemoteNode node, long nowNanos) {
        if (!call.path.usesProbes()) {
            return new Attempt(call, nowNanos);
        }
        Attempt outdated = call.outdatedAttempt;
        call.outdatedAttempt = null;
        if (outdated != null && node.getReporter().isUsable()) {
            return new Attempt(call, nowNanos, outdated.round(), outdated.namespaceIndex());
        }
        if (!policy.isMajorityReachable()
                || policy.isSuspended(nowNanos)
                || !node.getReporter().isUsable()) {
            call.path = RecallPath.BARRIER;
            return new Attempt(call, nowNanos);
        }
        if (namespaces.isFull()) {
            sendOpenRound(nowNanos);
        }
        if (openRound == null) {
            openRound = new ProbeRound(nowNanos, policy.getMode());
            recallNode = node;
        } else if (recallNode != null && !recallNode.equals(node)) {
            recallNode = null;
        }
        return new Attempt(call, nowNanos, openRound, namespaces.addName(call.request.namespace(), call.namespaceHash));
    }

    void sendOpenRound(long nowNanos) {
        ProbeRound round = openRound;
        if (round != null) {
            openRound = null;
            policy.selectTargets(round.pendingNodes, recallNode, hedgePolicy.getDelayNanos(), nowNanos);
            sendRound(round, namespaces.getNames());
            addStandbyNodes(round);
            namespaces.clear();
            sentRounds.addLast(round);
        }
    }

    private void addStandbyNodes(ProbeRound round) {
        if (round.pendingNodes.size() < nodes.size()) {
            List<RemoteNode> standbyNodes = new ArrayList<>(nodes);
            standbyNodes.removeIf(node -> round.pendingNodes.contains(node) || node.equals(recallNode));
            round.setStandbyNodes(standbyNodes, command);
        }
    }

    /** Requires that the connections of the open round's attempts are closed. */
    void discardOpenRound() {
        openRound = null;
        namespaces.clear();
    }

    /** Sends a probe without namespaces to each connected node that is not known to report. */
    void detectReporters(long nowNanos) {
        for (RemoteNode node : nodes) {
            if (node.getReporter().needsDetection(nowNanos) && node.isResponsive()) {
                ProbeRound round = new ProbeRound(nowNanos, ProbeMode.ONCE);
                round.pendingNodes.add(node);
                sendRound(round, List.of());
            }
        }
    }

    private void sendRound(ProbeRound round, List<byte[]> names) {
        round.reserveReports(names.size());
        command.truncate(0);
        RespEncoder.encodeProbe(names, command);
        for (RemoteNode node : round.pendingNodes) {
            node.sendProbe(round, command.getArray(), command.getLength());
        }
    }

    /** Returns true if the next {@link #hedgeInsufficientRounds} asks for further reports that may confirm the result. */
    boolean tryRequestMoreReports(ProbeRound round, ReportHeader resultHeader) {
        return round.tryRequestHedge(resultHeader) && insufficientRounds.add(round);
    }

    /** Passes each round that no further node can report on to {@code action}. */
    void hedgeInsufficientRounds(long nowNanos, Consumer<ProbeRound> action) {
        for (ProbeRound round = insufficientRounds.poll(); round != null; round = insufficientRounds.poll()) {
            sentRounds.remove(round);
            if (round.tryHedge(nowNanos)) {
                sentRounds.addLast(round);
            } else {
                action.accept(round);
            }
        }
    }

    boolean hasInsufficientRounds() {
        return !insufficientRounds.isEmpty();
    }

    /** Hedges each round whose timeout has passed without all replies, or else passes it to {@code action}, once. */
    void removeOverdueRounds(long nowNanos, Consumer<ProbeRound> action) {
        long timeoutNanos = hedgePolicy.getDelayNanos();
        while (!sentRounds.isEmpty()
                && (sentRounds.getFirst().pendingNodes.isEmpty()
                        || nowNanos - sentRounds.getFirst().getLastSentNanos() > timeoutNanos)) {
            ProbeRound round = sentRounds.removeFirst();
            for (RemoteNode node : round.pendingNodes) {
                node.getReporter().recordTimeout();
            }
            if (!round.pendingNodes.isEmpty() && round.tryHedge(nowNanos)) {
                sentRounds.addLast(round);
            } else if (!round.pendingNodes.isEmpty()) {
                action.accept(round);
            }
        }
    }
}
