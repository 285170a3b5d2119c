package io.relaymem.server.probe;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.probe.ReportHeader;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.engine.MemoryEngine;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node's source of reports (docs/internals/probes.md). Any thread may use it. */
public record NodeReports(
        UUID clusterId, int nodeId, Supplier<@Nullable ReportView> viewSource, Supplier<MemoryEngine> engineSource) {

    @SuppressWarnings("StaticAssignmentOfThrowable") // A RequestException is immutable and has no stack trace.
    private static final RequestException NOT_REPORTING =
            new RequestException(ErrorCode.RECOVERING, "this node does not report until it has caught up");

    /** Returns the view for a request that has arrived, or throws {@link RequestException} if the node must not report. */
    public ReportView getView() {
        ReportView view = viewSource.get();
        if (view == null) {
            throw NOT_REPORTING;
        }
        return view;
    }

    /** Returns the index that a recall in hash slot {@code slot} would return now. It requires that a view exists. */
    public long getAppliedIndex(int slot) {
        return engineSource.get().getAppliedIndex(slot);
    }

    /** The header names the node by its rank among the voters, because clients refuse an id above their count. */
    public ReportHeader createHeader(ReportView view) {
        long clusterHash = clusterId.getMostSignificantBits() ^ clusterId.getLeastSignificantBits();
        return new ReportHeader(
                view.contextHash() ^ clusterHash,
                Membership.getRank(view.voterMask(), nodeId),
                Integer.bitCount(view.voterMask()),
                view.leader(),
                false);
    }
}
