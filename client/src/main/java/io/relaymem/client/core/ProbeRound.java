package io.relaymem.client.core;

import io.netty.handler.codec.DecoderException;
import io.relaymem.api.probe.ProbeQuorum;
import io.relaymem.api.probe.ReportHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One probe command that goes to several nodes, and their reports. Recalls join a round only before its command is
 * encoded, so every report is newer than their invocation.
 */
final class ProbeRound implements SentCommand {
    private static final byte[] EMPTY = {};

    /** The results that wait for this round's reports. */
    final ArrayDeque<UnconfirmedResult> heldResults = new ArrayDeque<>();

    /** The nodes that have yet to answer. */
    final List<RemoteNode> pendingNodes = new ArrayList<>();

    private final long sentNanos;
    private final ProbeMode mode;
    private final List<ReportHeader> headers = new ArrayList<>();
    private byte[] reports = EMPTY;
    private int reportBytes;
    private boolean expired;

    /** The usable nodes that get the probe only if it becomes overdue, and the command for them. */
    private List<RemoteNode> standbyNodes = List.of();

    private byte[] command = EMPTY;
    private boolean hedged;
    private boolean hedgeRequested;
    private long lastSentNanos;

    ProbeRound(long sentNanos, ProbeMode mode) {
        this.sentNanos = sentNanos;
        this.mode = mode;
        lastSentNanos = sentNanos;
    }

    @Override
    public long sentNanos() {
        return sentNanos;
    }

    ProbeMode getMode() {
        return mode;
    }

    long getLastSentNanos() {
        return lastSentNanos;
    }

    long getSentNanos(RemoteNode node) {
        return hedged && standbyNodes.contains(node) ? lastSentNanos : sentNanos;
    }

    void setStandbyNodes(List<RemoteNode> nodes, OutputBuffer encodedCommand) {
        standbyNodes = nodes;
        command = Arrays.copyOf(encodedCommand.getArray(), encodedCommand.getLength());
    }

    /**
     * Returns true if {@link #tryHedge} must be called. Without the leader's report, a result needs a majority of
     * confirmations, which the standby nodes may complete.
     */
    boolean tryRequestHedge(ReportHeader resultHeader) {
        if (expired || hedged || standbyNodes.isEmpty() || resultHeader.leader()) {
            return false;
        }
        hedgeRequested = headers.stream().noneMatch(ReportHeader::leader);
        return hedgeRequested;
    }

    /** Sends the probe to the standby nodes, once. Returns false if there are none, or their reports would not help. */
    boolean tryHedge(long nowNanos) {
        if (hedged || !expectsReports()) {
            return false;
        }
        List<RemoteNode> targets = standbyNodes.stream()
                .filter(node -> node.getReporter().isUsable())
                .toList();
        if (targets.isEmpty()) {
            return false;
        }
        hedged = true;
        lastSentNanos = nowNanos;
        reports = Arrays.copyOf(reports, reports.length + targets.size() * reportBytes);
        pendingNodes.addAll(targets);
        targets.forEach(node -> node.sendProbe(this, command, command.length));
        return true;
    }

    /** Allocates the storage for the reports of all {@link #pendingNodes}. */
    void reserveReports(int namespaceCount) {
        reportBytes = ReportHeader.computeReportBytes(namespaceCount);
        reports = new byte[pendingNodes.size() * reportBytes];
    }

    void requireReportLength(int length) {
        if (length != reportBytes) {
            throw new DecoderException("expected a report of " + reportBytes + " bytes, got " + length);
        }
    }

    void addReport(ReportHeader header, byte[] input, int offset) {
        System.arraycopy(input, offset, reports, headers.size() * reportBytes, reportBytes);
        headers.add(header);
    }

    /** Returns whether this round and the report in {@code result} confirm it. Overwrites {@code quorum}. */
    boolean confirmsResult(RecallReply result, Attempt attempt, ProbeQuorum quorum) {
        return confirmsIndex(result.getIndex(), result, attempt, quorum);
    }

    /** Returns whether {@code result} would be confirmed if its node had applied more writes. Overwrites {@code quorum}. */
    boolean confirmsNewerResult(RecallReply result, Attempt attempt, ProbeQuorum quorum) {
        return confirmsIndex(ReportHeader.NO_INDEX - 1, result, attempt, quorum);
    }

    private boolean confirmsIndex(long index, RecallReply result, Attempt attempt, ProbeQuorum quorum) {
        quorum.clear();
        for (int i = 0; i < headers.size(); i++) {
            quorum.addReport(
                    headers.get(i), ReportHeader.decodeIndex(reports, i * reportBytes, attempt.namespaceIndex()));
        }
        if (attempt.call().earlierReport != null) {
            quorum.addReport(attempt.call().earlierReport, attempt.call().earlierReportedIndex);
        }
        quorum.addReport(result.getReportHeader(), result.getReportedIndex());
        return quorum.confirmsResult(result.getReportHeader(), index);
    }

    /** Returns whether further reports are worth waiting for. After those of the leader and a majority, they rarely help. */
    boolean expectsReports() {
        if (expired || (pendingNodes.isEmpty() && (hedged || !hedgeRequested))) {
            return false;
        }
        for (ReportHeader header : headers) {
            if (header.leader() && headers.size() > header.nodeCount() / 2 && !hasOtherContext(header)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether a report does not count together with {@code expected}. */
    boolean hasOtherContext(ReportHeader expected) {
        for (ReportHeader header : headers) {
            if (header.contextHash() != expected.contextHash()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the probe to {@code node} has timed out. */
    boolean isOverdue(RemoteNode node) {
        return expired || getSentNanos(node) != lastSentNanos;
    }

    void markExpired() {
        expired = true;
    }
}
