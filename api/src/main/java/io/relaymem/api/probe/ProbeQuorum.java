package io.relaymem.api.probe;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reports on one recall's namespace, and decides whether a result is linearizable. The caller adds only
 * replies to commands that it sent after the recall was invoked. Those stay valid for every attempt of that recall.
 */
public final class ProbeQuorum {
    private final @Nullable ReportHeader[] headers = new ReportHeader[ReportHeader.MAX_NODE_COUNT];
    private final long[] indexes = new long[ReportHeader.MAX_NODE_COUNT];

    /** Removes all reports, so that this object can serve another recall. */
    public void clear() {
        Arrays.fill(headers, null);
    }

    /** Adds the reply to a probe, or the report that came with a result. Each node id counts once. */
    public void addReport(ReportHeader header, long index) {
        int slot = header.nodeId() - 1;
        ReportHeader previous = headers[slot];
        if (previous == null || previous.contextHash() != header.contextHash() || index < indexes[slot]) {
            headers[slot] = header;
            indexes[slot] = index;
        }
    }

    /** Returns whether the application may see the result at {@code resultIndex} that came with {@code resultHeader}. */
    public boolean confirmsResult(ReportHeader resultHeader, long resultIndex) {
        int reportCount = 0;
        int confirmationCount = 0;
        boolean confirmedByLeader = false;
        for (int slot = 0; slot < resultHeader.nodeCount(); slot++) {
            ReportHeader header = headers[slot];
            if (header != null && header.contextHash() == resultHeader.contextHash()) {
                reportCount++;
                if (indexes[slot] <= resultIndex) {
                    confirmationCount++;
                    confirmedByLeader |= header.leader();
                }
            }
        }
        int majority = resultHeader.nodeCount() / 2 + 1;
        return confirmationCount >= majority || (confirmedByLeader && reportCount >= majority);
    }
}
