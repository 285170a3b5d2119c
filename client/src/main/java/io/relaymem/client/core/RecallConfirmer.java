package io.relaymem.client.core;

import io.relaymem.api.probe.ProbeQuorum;
import io.relaymem.api.probe.ReportHeader;
import java.util.ArrayDeque;

/** The only place that passes a recall's result to its callback. It holds a probed result until reports confirm it. */
final class RecallConfirmer {
    private static final int MAX_REPEAT_COUNT = 2;
    private static final int MAX_POOLED_COUNT = 256;
    private static final int MAX_POOLED_BYTES = 32 << 10;

    private final ClientCore core;
    private final ProbePolicy policy;
    private final ProbeSender sender;
    private final ClusterRouter router;
    private final ProbeQuorum quorum = new ProbeQuorum();
    private final ArrayDeque<RecallReply> replyPool = new ArrayDeque<>();

    RecallConfirmer(ClientCore core, ProbePolicy policy, ProbeSender sender, ClusterRouter router) {
        this.sender = sender;
        this.core = core;
        this.policy = policy;
        this.router = router;
    }

    void onResult(Attempt attempt, RemoteNode node, RecallReply reply) {
        ProbeRound round = attempt.round();
        if (round == null) {
            deliverResult(attempt, node, reply);
            return;
        }
        long nowNanos = core.getNowNanos();
        policy.recordResult(node, reply.getReportHeader(), nowNanos - attempt.sentNanos(), nowNanos);
        if (!tryResolveResult(round, attempt, node, reply)) {
            RecallReply copy = replyPool.isEmpty() ? new RecallReply() : replyPool.removeLast();
            copy.copyFrom(reply);
            round.heldResults.add(new UnconfirmedResult(attempt, node, copy));
        }
    }

    void onReport(ProbeRound round, RemoteNode node, ReportHeader header, byte[] input, int offset) {
        // The time of the iteration's first event would understate the round trip.
        long nowNanos = core.readClock();
        node.getReporter().recordReport(header, nowNanos - round.getSentNanos(node), round.isOverdue(node), nowNanos);
        policy.recordReport(node, header, node.getReporter().getLastLatencyNanos(), nowNanos);
        round.pendingNodes.remove(node);
        round.addReport(header, input, offset);
        resolveHeldResults(round);
    }

    void onProbeFailed(ProbeRound round, RemoteNode node, AttemptError refusal) {
        node.getReporter().recordFailure(refusal.code().isRetryable(), core.getNowNanos());
        round.pendingNodes.remove(node);
        resolveHeldResults(round);
    }

    void onRoundOverdue(ProbeRound round) {
        round.markExpired();
        resolveHeldResults(round);
    }

    private void resolveHeldResults(ProbeRound round) {
        for (int remaining = round.heldResults.size(); remaining > 0; remaining--) {
            UnconfirmedResult held = round.heldResults.removeFirst();
            if (!tryResolveResult(round, held.attempt(), held.node(), held.reply())) {
                round.heldResults.addLast(held);
            } else if (replyPool.size() < MAX_POOLED_COUNT && held.reply().getBytes().length <= MAX_POOLED_BYTES) {
                replyPool.addLast(held.reply());
            }
        }
    }

    /** Delivers or discards {@code reply}, or returns false if it must wait for further reports. */
    private boolean tryResolveResult(ProbeRound round, Attempt attempt, RemoteNode node, RecallReply reply) {
        if (attempt.call().finished) {
            return true;
        }
        if (round.confirmsResult(reply, attempt, quorum)) {
            policy.recordConfirmation(/* confirmed= */ true, core.getNowNanos());
            deliverResult(attempt, node, reply);
            return true;
        }
        if (round.expectsReports()) {
            return false;
        }
        if (round.hasOtherContext(reply.getReportHeader())) {
            policy.recordContextConflict(core.getNowNanos());
        }
        if (!reply.getReportHeader().provisional()) {
            if (sender.tryRequestMoreReports(round, reply.getReportHeader())) {
                core.scheduleFlush();
                return false;
            }
            attempt.call().earlierReport = reply.getReportHeader();
            attempt.call().earlierReportedIndex = reply.getReportedIndex();
            repeatRecall(attempt, node, round.confirmsNewerResult(reply, attempt, quorum));
        }
        return true;
    }

    /**
     * With sufficient reports, the same node only has to apply the writes that they name, which it has usually done by
     * now. New reports would name newer writes. The leader is next, and then the barrier. Without a leader, the
     * writes may be undecided, and only the barrier waits for the election.
     */
    private void repeatRecall(Attempt attempt, RemoteNode node, boolean hasSufficientReports) {
        Call call = attempt.call();
        if (call.isSuperseded(node)) {
            return;
        }
        policy.recordConfirmation(/* confirmed= */ false, core.getNowNanos());
        call.awaitsElection = policy.findUsableLeader() == null;
        boolean repeats = ++call.repeatCount <= (hasSufficientReports ? MAX_REPEAT_COUNT : 1)
                && call.path.usesProbes()
                && !call.awaitsElection;
        call.path = repeats ? RecallPath.REPEATED : RecallPath.BARRIER;
        call.outdatedAttempt = repeats && hasSufficientReports ? attempt : null;
        core.repeatRecall(call);
    }

    private void deliverResult(Attempt attempt, RemoteNode node, RecallReply reply) {
        Call call = attempt.call();
        if (core.finishCall(call)) {
            router.onRecallDelivered(attempt);
            reply.setPath(call.path);
            reply.setSource(node.getAddress());
            call.callback.onRecalled(reply);
        }
    }
}
