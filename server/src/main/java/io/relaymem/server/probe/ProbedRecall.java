package io.relaymem.server.probe;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.api.probe.ReportHeader;
import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.server.request.BarrierKeys;
import io.relaymem.server.request.PreallocatedErrors;
import io.relaymem.server.request.RecallCondition;
import java.util.concurrent.TimeUnit;

/**
 * The report of one recall that its client confirms, and the decision when to execute it. Safety does not depend on that
 * time: waiting only makes it likely that the other nodes' reports confirm the result.
 */
public final class ProbedRecall implements RecallCondition {
    private static final int MAX_PROVISIONAL_COUNT = 3;
    private static final long APPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A commit that the leader can report to this recall's probe arrives within half a round trip, plus jitter. */
    private static final int COMMIT_TIMEOUT_ROUND_TRIP_PERCENT = 55;

    private static final long COMMIT_TIMEOUT_MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

    /**
     * Replaces that margin on a fast network, where the jitter is a busy node's queueing, and a repeat costs more than the
     * wait. See journal/client-batches.md.
     */
    private static final long SINGLE_ANSWER_MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(2_500);

    /** The round trip includes queueing, so this exceeds the client's threshold for a slow network. */
    private static final long SLOW_ROUND_TRIP_NANOS = TimeUnit.MICROSECONDS.toNanos(1_500);

    /** After a pause, the measured round trip can exceed a request's timeout. */
    private static final long MAX_COMMIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final NodeReports reports;
    private final ReportView view;
    private final ReportHeader header;
    private final long namespaceHash;
    private final long reportedIndex;
    private final long arrivalNanos;
    private final long marginNanos;
    private long committedIndex;
    private boolean isCommitWaitOver;
    private int remainingProvisionalCount;
    private long appliedIndex;
    private long answeredIndex = -1;
    private boolean provisional;

    /** Throws {@link io.relaymem.api.RequestException} if the node does not report, or {@code request} cannot be probed. */
    public ProbedRecall(NodeReports reports, RecallRequest request, boolean repeats, long nowNanos) {
        if (request instanceof RecallRequest.OverPrefix || request.minIndex() != RecallRequest.LINEARIZABLE) {
            throw RequestErrors.createInvalid("MEM.PROBED needs a recall of one namespace, without MININDEX");
        }
        this.view = reports.getView();
        if (view.hasLostIndexes() && reports.engineSource().get().getSlotTable().namesOwnIndex(request, view::isLost)) {
            throw PreallocatedErrors.getError(Refusal.INDEX_LOST);
        }
        this.reports = reports;
        this.header = reports.createHeader(view);
        this.namespaceHash = BarrierKeys.computeNamespaceHash(request);
        this.reportedIndex = view.getReportedIndex(namespaceHash);
        this.committedIndex = view.getCommittedIndex(namespaceHash);
        this.arrivalNanos = nowNanos;
        this.marginNanos = repeats || view.roundTripNanos() >= SLOW_ROUND_TRIP_NANOS
                ? COMMIT_TIMEOUT_MARGIN_NANOS
                : SINGLE_ANSWER_MARGIN_NANOS;
        this.remainingProvisionalCount = repeats ? MAX_PROVISIONAL_COUNT : 0;
    }

    /** Returns the header for the answer that the last {@link #poll} asked for. */
    public ReportHeader getHeader() {
        return provisional ? header.toProvisional() : header;
    }

    public long getNamespaceHash() {
        return namespaceHash;
    }

    public long getReportedIndex() {
        return reportedIndex;
    }

    @Override
    public Action poll(long nowNanos) {
        appliedIndex = reports.getAppliedIndex(NamespaceHashes.getSlot(namespaceHash));
        if (!isCommitWaitOver && appliedIndex < reportedIndex) {
            // The leader can report a commit that arrived during the wait, which a busy node applies much later.
            committedIndex = Math.max(committedIndex, Math.min(reportedIndex, view.getCommittedIndex(namespaceHash)));
            isCommitWaitOver = nowNanos - computeCommitDeadlineNanos() >= 0;
        }
        provisional = appliedIndex < Math.max(reportedIndex, committedIndex) && nowNanos - getDeadlineNanos() < 0;
        if (!provisional) {
            return Action.ANSWER;
        }
        if (remainingProvisionalCount > 0) {
            long lastWriteIndex = view.getCommittedIndex(namespaceHash);
            if (lastWriteIndex > answeredIndex && lastWriteIndex <= appliedIndex) {
                remainingProvisionalCount--;
                answeredIndex = appliedIndex;
                return Action.ANSWER_PROVISIONALLY;
            }
        }
        return Action.WAIT;
    }

    @Override
    public long getDeadlineNanos() {
        return computeCommitDeadlineNanos() + (appliedIndex < committedIndex ? APPLY_TIMEOUT_NANOS : 0);
    }

    private long computeCommitDeadlineNanos() {
        long commitTimeoutNanos = Math.min(
                MAX_COMMIT_TIMEOUT_NANOS,
                view.roundTripNanos() * COMMIT_TIMEOUT_ROUND_TRIP_PERCENT / 100 + marginNanos);
        return arrivalNanos + commitTimeoutNanos;
    }

    @Override
    public long getAwaitedIndex() {
        if (appliedIndex < committedIndex) {
            return committedIndex;
        }
        return remainingProvisionalCount > 0 ? appliedIndex + 1 : reportedIndex;
    }
}
