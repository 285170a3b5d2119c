package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.model.Acknowledgements;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** P2: an index has one write, an epoch has one leader, and the epochs' index ranges do not interleave. */
final class SingleAuthorityCheck extends PromiseCheck {
    private final LongAdder indexes = requireEvidence("acknowledged indexes");
    private final LongAdder epochs = requireEvidence("epochs with a known leader");
    private final Map<Long, Integer> leaderByEpoch = new ConcurrentHashMap<>();

    SingleAuthorityCheck(ClusterHistory cluster) {
        super(Promise.P2_SINGLE_AUTHORITY, cluster);
    }

    @Override
    void checkCluster() {
        Acknowledgements.Row previous = null;
        for (Acknowledgements.Row row : cluster.acknowledgements().getRows()) {
            indexes.increment();
            if (previous != null && row.index() == previous.index()) {
                reportViolation("two writes share an index", List.of(previous, row));
            } else if (previous != null && row.epoch() < previous.epoch()) {
                reportViolation("an older epoch wrote after a newer one", List.of(previous, row));
            }
            previous = row;
        }
        for (ViewSample sample : cluster.views().getSamples()) {
            if (sample.view().leader() != 0) {
                checkLeader(sample.view().epoch(), sample.view().leader(), sample);
            }
            if (sample.view().acceptsWrites() && sample.view().leader() != sample.node()) {
                reportViolation("a node accepts writes without being the leader", sample);
            }
        }
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (CommittedWrite write : namespace.getCommittedWrites().values()) {
            Attempt attempt = write.applyingAttempt();
            // The node that applied a write without forwarding it led its epoch.
            if (attempt != null && !attempt.protocol().isForwarded()) {
                checkLeader(write.result().epoch(), attempt.node(), attempt);
            }
        }
    }

    private void checkLeader(long epoch, int leader, HistoryRecord source) {
        Integer known = leaderByEpoch.putIfAbsent(epoch, leader);
        if (known == null) {
            epochs.increment();
        } else if (known != leader) {
            reportViolation("epoch " + epoch + " has leaders " + known + " and " + leader, source);
        }
    }
}
