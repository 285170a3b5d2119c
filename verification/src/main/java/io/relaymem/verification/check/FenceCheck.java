package io.relaymem.verification.check;

import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.model.Acknowledgements;
import io.relaymem.verification.model.ClusterHistory;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** P7: all nodes report one fence, and it separates the legacy epochs and indexes from Raft's. */
final class FenceCheck extends PromiseCheck {
    private final LongAdder legacyWrites = declareEvidence("legacy writes");
    private final LongAdder raftWrites = requireEvidence("Raft writes");
    private final LongAdder fenceReports = requireEvidence("reports of the fence");

    FenceCheck(ClusterHistory cluster) {
        super(Promise.P7_FENCE, cluster);
    }

    @Override
    void checkCluster() {
        cluster.views().getSamples().stream()
                .map(ViewSample::fence)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(fence -> {
                    cluster.views().getSamples().forEach(sample -> checkSample(fence, sample));
                    cluster.acknowledgements().getRows().forEach(row -> checkWrite(fence, row));
                });
    }

    private void checkSample(ViewSample.Fence fence, ViewSample sample) {
        boolean raftOwns = sample.view().owner().equals("raft");
        if (sample.fence() != null) {
            fenceReports.increment();
            if (!fence.equals(sample.fence()) || !raftOwns) {
                reportViolation("expected " + fence + " and owner raft", sample);
            }
        }
        if (sample.view().acceptsWrites() && raftOwns != (sample.view().epoch() >= fence.epoch())) {
            reportViolation("the owner's epoch is on the wrong side of " + fence, sample);
        }
    }

    private void checkWrite(ViewSample.Fence fence, Acknowledgements.Row row) {
        boolean legacy = row.epoch() < fence.epoch();
        (legacy ? legacyWrites : raftWrites).increment();
        if (legacy != (row.index() <= fence.index())) {
            reportViolation("a write's index is on the wrong side of " + fence, row);
        }
    }
}
