package io.relaymem.server.security;

import io.relaymem.consensus.view.DiskStatus;
import java.util.BitSet;

/**
 * Decides whether a node knows every revocation that it has confirmed. After a loss of its data, it must hear from enough
 * peers to form a majority with them: only a minority loses its disks at once, so one of those peers has them all.
 *
 * <p>Only the replica's thread reports events. Any thread may call {@link #isComplete}.
 */
public final class RevocationRecovery {
    private final BitSet reportingPeerIds = new BitSet();
    private final int requiredPeerCount;
    private final boolean isFileIntact;
    private boolean isDiskIntact;
    private volatile boolean complete;

    /** {@code hasDataFiles} stands for the disk's status until the data is loaded. */
    RevocationRecovery(int nodeCount, boolean isFileIntact, boolean hasDataFiles) {
        this.requiredPeerCount = nodeCount / 2;
        this.isFileIntact = isFileIntact;
        this.isDiskIntact = hasDataFiles;
        updateCompletion();
    }

    /** Records that {@code nodeId} sent a report, which follows its revocations on the same connection. */
    public void onPeerReport(int nodeId) {
        reportingPeerIds.set(nodeId);
        updateCompletion();
    }

    public void onDiskStatus(DiskStatus status) {
        if (isDiskIntact == (status == DiskStatus.STALE)) {
            isDiskIntact = status != DiskStatus.STALE;
            updateCompletion();
        }
    }

    boolean isComplete() {
        return complete;
    }

    private void updateCompletion() {
        complete = (isFileIntact && isDiskIntact) || reportingPeerIds.cardinality() >= requiredPeerCount;
    }
}
