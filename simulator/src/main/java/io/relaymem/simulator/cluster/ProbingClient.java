package io.relaymem.simulator.cluster;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.api.probe.ProbeQuorum;
import io.relaymem.api.probe.ReportHeader;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.server.probe.ProbedRecall;
import io.relaymem.server.request.BarrierKeys;
import io.relaymem.server.request.RecallCondition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One recall of a client that confirms it with probes. The caller is the network: it decides when each command reaches
 * a node, and when each reply returns. Like a node's client loops, these steps do not involve the replica's thread.
 */
public final class ProbingClient {
    /** A node's report, with the result if it answers the recall. */
    public record Reply(ReportHeader header, long reportedIndex, RecallAttempt.@Nullable Served result) {}

    /** The recall at one node. */
    public final class Execution {
        private final SimulatedNode node;
        private final NodeReports reports;
        private final ProbedRecall condition;
        private boolean finished;

        private Execution(SimulatedNode node, boolean repeats) {
            this.node = node;
            this.reports = node.getProbeReports();
            this.condition =
                    new ProbedRecall(reports, request, repeats, node.getClock().getMonotonicNanos());
        }

        /** Returns the condition, for a caller that runs the recall on a simulated loop instead of {@link #pollReply}. */
        public ProbedRecall getCondition() {
            return condition;
        }

        /** Returns whether the last reply was sent, or the process has ended. */
        @SuppressWarnings("ReferenceEquality")
        public boolean isFinished() {
            return finished || !node.isRunning() || node.getProbeReports() != reports;
        }

        /** Returns the node's time until it answers even if it applies nothing. */
        public long getRemainingNanos() {
            return condition.getDeadlineNanos() - node.getClock().getMonotonicNanos();
        }

        /** Returns the reply that the node sends now, if any. */
        public @Nullable Reply pollReply() {
            RecallCondition.Action action = isFinished()
                    ? RecallCondition.Action.WAIT
                    : condition.poll(node.getClock().getMonotonicNanos());
            if (action == RecallCondition.Action.WAIT) {
                return null;
            }
            finished = action == RecallCondition.Action.ANSWER;
            try {
                return new Reply(
                        condition.getHeader(),
                        condition.getReportedIndex(),
                        RecallAttempt.executeRecall(node, request));
            } catch (RequestException _) {
                // The engine refuses while it loads a snapshot. An error is the last reply.
                finished = true;
                return null;
            }
        }
    }

    private final SimulatedCluster cluster;
    private final RecallRequest request;
    private final ProbeQuorum quorum = new ProbeQuorum();
    private final List<Reply> replies = new ArrayList<>();
    private boolean confirmed;

    /** Invokes {@code request}. */
    public ProbingClient(SimulatedCluster cluster, RecallRequest request) {
        this.cluster = cluster;
        this.request = request;
        cluster.notifyObservers(observer -> observer.onProbedRecallInvoked(this));
    }

    /** Returns the present report of {@code node}, or null if it does not run or does not report. */
    public static @Nullable Reply readReport(SimulatedNode node, byte[] namespace) {
        if (!node.isRunning()) {
            return null;
        }
        try {
            return createReport(node, node.getProbeReports().getView(), namespace);
        } catch (RequestException _) {
            return null;
        }
    }

    /** Returns the report that {@code node} derives from {@code view}. */
    public static Reply createReport(SimulatedNode node, ReportView view, byte[] namespace) {
        long index = view.getReportedIndex(BarrierKeys.computeNamespaceHash(namespace));
        return new Reply(node.getProbeReports().createHeader(view), index, null);
    }

    public RecallRequest getRequest() {
        return request;
    }

    public List<Reply> getReplies() {
        return replies;
    }

    public boolean isConfirmed() {
        return confirmed;
    }

    /** Lets the recall arrive at {@code node}. Returns null if the node does not run or refuses it. */
    public @Nullable Execution startExecution(SimulatedNode node, boolean repeats) {
        try {
            return node.isRunning() ? new Execution(node, repeats) : null;
        } catch (RequestException _) {
            return null;
        }
    }

    /** Lets {@code reply}, if any, arrive at the client, which accepts the oldest result that is then confirmed. */
    public void receiveReply(@Nullable Reply reply) {
        if (reply == null || confirmed) {
            return;
        }
        quorum.addReport(reply.header, reply.reportedIndex);
        replies.add(reply);
        for (Reply candidate : replies) {
            RecallAttempt.Served result = candidate.result;
            if (!confirmed && result != null && quorum.confirmsResult(candidate.header, result.index())) {
                confirmed = true;
                cluster.notifyObservers(observer -> observer.onProbedRecallConfirmed(this, result));
            }
        }
    }

    @Override
    public String toString() {
        return "a probed recall with the replies " + replies;
    }
}
