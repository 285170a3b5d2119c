package io.relaymem.client.core;

import io.relaymem.api.probe.ProbeQuorum;
import io.relaymem.api.probe.ReportHeader;
import java.util.ArrayDeque;

/** The only place that passes a recall's result to its callback. It holds a probed result until reports confirm it. */
final class RecallConfirmer {
    private static final int MAX_POOLED_COUNT = 256;
    private static final int MAX_POOLED_BYTES = 32 << 10;

    private final ClientCore core;
    private final ProbePolicy policy;
    private final HedgePolicy hedgePolicy;
    private final ProbeQuorum quorum = new ProbeQuorum();
    private final ArrayDeque<RecallReply> replyPool = new ArrayDeque<>();

    RecallConfirmer(ClientCore core, ProbePolicy policy, HedgePolicy hedgePolicy) {
        this.core = core;
        this.policy = policy;
        this.hedgePolicy = hedgePolicy;
    }

    void onResult(Attempt attempt, Node node, RecallReply reply) {
        ProbeRound round = attempt.round();
        if (round == null) {
            deliverResult(attempt, node, reply);
            return;
        }
        policy.recordResult(node, reply.getReportHeader(), core.getNowNanos() - attempt.sentNanos());
        if (!tryResolveResult(round, attempt, node, reply)) {
            RecallReply copy = replyPool.isEmpty() ? new RecallReply() : replyPool.removeLast();
            copy.copyFrom(reply);
            round.heldResults.add(new HeldResult(attempt, node, copy));
        }
    }

    void onReport(ProbeRound round, Node node, ReportHeader header, byte[] input, int offset) {
        // The time of the iteration's first event would understate the round trip.
        node.getReporter().recordReport(header, round, System.nanoTime());
        policy.recordReport(node, header, node.getReporter().getLastLatencyNanos());
        round.pendingNodes.remove(node);
        round.addReport(header, input, offset);
        resolveHeldResults(round);
    }

    void onProbeFailed(ProbeRound round, Node node, Refusal refusal) {
        node.getReporter().recordFailure(refusal.code().isRetryable(), core.getNowNanos());
        round.pendingNodes.remove(node);
        resolveHeldResults(round);
    }

    void onRoundOverdue(ProbeRound round) {
        round.markExpired();
        round.pendingNodes.forEach(node -> node.getReporter().recordTimeout());
        resolveHeldResults(round);
    }

    private void resolveHeldResults(ProbeRound round) {
        for (int remaining = round.heldResults.size(); remaining > 0; remaining--) {
            HeldResult held = round.heldResults.removeFirst();
            if (!tryResolveResult(round, held.attempt(), held.node(), held.reply())) {
                round.heldResults.addLast(held);
            } else if (replyPool.size() < MAX_POOLED_COUNT && held.reply().getBytes().length <= MAX_POOLED_BYTES) {
                replyPool.addLast(held.reply());
            }
        }
    }

    /** Delivers or discards {@code reply}, or returns false if it must wait for further reports. */
    private boolean tryResolveResult(ProbeRound round, Attempt attempt, Node node, RecallReply reply) {
        if (attempt.call().finished) {
            return true;
        }
        if (round.confirmsResult(reply, attempt.namespaceIndex(), quorum)) {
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
            policy.recordConfirmation(/* confirmed= */ false, core.getNowNanos());
            boolean repeatsOnLeader = attempt.call().path == RecallPath.CONFIRMED && policy.findUsableLeader() != null;
            core.repeatRecall(attempt.call(), node, repeatsOnLeader ? RecallPath.REPEATED : RecallPath.BARRIER);
        }
        return true;
    }

    private void deliverResult(Attempt attempt, Node node, RecallReply reply) {
        Call call = attempt.call();
        if (core.finishCall(call)) {
            hedgePolicy.recordLatency(core.getNowNanos() - attempt.sentNanos());
            reply.setPath(call.path);
            reply.setSource(node.getAddress());
            call.callback.onRecalled(reply);
        }
    }
}
