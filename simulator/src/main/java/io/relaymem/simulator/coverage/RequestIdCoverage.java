package io.relaymem.simulator.coverage;

import io.relaymem.api.WriteRequest;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import java.util.HashSet;
import java.util.Set;

/** Records the kinds of request id that a run has refused. */
public final class RequestIdCoverage implements ClusterObserver {
    private final Coverage coverage;
    private final Set<String> committedIds = new HashSet<>();

    public RequestIdCoverage(Coverage coverage) {
        this.coverage = coverage;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        AppliedEntry.Write write = entry.write();
        if (write == null) {
            return;
        }
        WriteRequest request = write.attempt().getRequest();
        boolean isNew = committedIds.add(Memory.toText(request.requestId()));
        switch (write.getStatus()) {
            case REQUEST_ID_IN_FUTURE -> coverage.recordState(RareState.CLIENT_CLOCK_REFUSED_AS_AHEAD);
            case REQUEST_ID_EXPIRED -> {
                if (Requests.parseUuid7Second(request).isEmpty()) {
                    coverage.recordState(RareState.REPEAT_REFUSED_BY_FINGERPRINT);
                } else if (isNew) {
                    coverage.recordState(RareState.CLIENT_CLOCK_REFUSED_AS_BEHIND);
                }
            }
            default -> {}
        }
    }
}
