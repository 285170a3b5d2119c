package io.relaymem.verification.check;

import io.relaymem.verification.history.DigestSample;
import io.relaymem.verification.model.ClusterHistory;
import java.util.concurrent.atomic.LongAdder;

/** The nodes' own state digests are equal. They also cover state that recalls cannot show, such as request ids. */
final class DigestCheck extends PromiseCheck {
    private final LongAdder comparisons = requireEvidence("comparisons in which every node is equal");

    DigestCheck(ClusterHistory cluster) {
        super(Promise.EQUAL_DIGESTS, cluster);
    }

    @Override
    void checkCluster() {
        for (DigestSample sample : cluster.digests()) {
            if (sample.different()) {
                reportViolation("digests differ", sample);
            } else if (sample.equalCount() == sample.nodeCount()) {
                comparisons.increment();
            }
        }
    }
}
