package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.model.ClusterHistory;
import java.util.concurrent.atomic.LongAdder;

/** A successful transfer names its target as the leader of the latest epoch, which the nodes' own samples must confirm. */
final class LeaderTransferCheck extends ActionCheck<ActionResult.Transfer> {
    private final LongAdder transfers = requireEvidence("transfers");
    private final LongAdder exemptTransfers = declareEvidence("exempt because of a concurrent fault");

    LeaderTransferCheck(ClusterHistory cluster) {
        super(Promise.LEADER_TRANSFERS, cluster, ActionResult.Transfer.class);
    }

    @Override
    void checkCluster() {
        for (ActionResult.Transfer transfer : actions) {
            if (cluster.faults().hadFaultBetween(transfer.start(), transfer.end())) {
                exemptTransfers.increment();
            } else {
                checkTransfer(transfer);
            }
        }
    }

    private void checkTransfer(ActionResult.Transfer transfer) {
        transfers.increment();
        long earlierEpoch = cluster.acknowledgements().getHighestEpochBefore(transfer.start());
        if (transfer.leader() != transfer.target() || transfer.epoch() < earlierEpoch) {
            reportViolation("expected the target as the leader of epoch " + earlierEpoch + " or later", transfer);
        }
        cluster.views().getSamples().stream()
                .filter(sample -> sample.view().acceptsWrites()
                        && sample.view().epoch() == transfer.epoch()
                        && sample.node() != transfer.target())
                .findFirst()
                .ifPresent(
                        sample -> reportViolation("another node accepts writes in the epoch of " + transfer, sample));
    }
}
