package io.relaymem.server.security;

import io.relaymem.consensus.view.DiskStatus;
import io.relaymem.consensus.view.Membership;
import io.relaymem.server.security.RevocationFile.Integrity;
import java.util.BitSet;

/**
 * Decides whether a node knows every revocation that it has confirmed. Unless its list is intact and its disk is current, it
 * must hear from enough peers to form a majority with them: only a minority loses its disks at once, so one of those peers
 * has them all. A restore replaces all disks, and a single node may have kept the list, so a restored node first needs all peers
 * or a current disk.
 *
 * <p>Only the replica's thread reports events. Any thread may call the other methods.
 */
public final class RevocationRecovery {
    private final BitSet reportingPeerIds = new BitSet();
    private final int peerCount;
    private int requiredPeerCount;
    private int voterMask = -1;
    private final Integrity integrity;
    private boolean needsAllPeers;
    private volatile DiskStatus diskStatus;
    private volatile boolean complete;
    private volatile boolean knownLoss;

    /** {@code hasDataFiles} stands for the disk's status until the data is loaded. */
    RevocationRecovery(int nodeCount, Integrity integrity, boolean hasDataFiles, boolean isRestored) {
        this.peerCount = nodeCount - 1;
        this.needsAllPeers = isRestored && integrity == Integrity.UNVERIFIED;
        this.requiredPeerCount = nodeCount / 2;
        this.integrity = integrity;
        this.diskStatus = hasDataFiles ? DiskStatus.UNVERIFIED : DiskStatus.STALE;
        updateCompletion();
    }

    /** Records that {@code nodeId} sent a report, which follows its revocations on the same connection. */
    public void onPeerReport(int nodeId) {
        reportingPeerIds.set(nodeId);
        updateCompletion();
    }

    /** After a change of the membership, only its voters count. */
    public void onMembership(Membership membership) {
        if (membership.revision() > 0 && membership.voterMask() != voterMask) {
            voterMask = membership.voterMask();
            requiredPeerCount = membership.countVoters() / 2;
            updateCompletion();
        }
    }

    public void onDiskStatus(DiskStatus status) {
        if (diskStatus != status) {
            diskStatus = status;
            updateCompletion();
        }
    }

    /** A stale disk may be only the mount point of a volume that is still current, and that would lack a new revocation. */
    public boolean isDiskStale() {
        return diskStatus == DiskStatus.STALE;
    }

    boolean isComplete() {
        return complete;
    }

    /** Returns whether the recovery is incomplete, and the disk or the list is known to have lost data. */
    boolean hasKnownLoss() {
        return knownLoss;
    }

    private void updateCompletion() {
        needsAllPeers &= diskStatus != DiskStatus.CURRENT && reportingPeerIds.cardinality() < peerCount;
        boolean hasMajority = reportingPeerIds.stream()
                        .filter(nodeId -> (voterMask & (1 << nodeId)) != 0)
                        .count()
                >= requiredPeerCount;
        knownLoss = !hasMajority && (integrity == Integrity.DAMAGED || diskStatus == DiskStatus.STALE);
        complete =
                (hasMajority && !needsAllPeers) || (integrity == Integrity.INTACT && diskStatus == DiskStatus.CURRENT);
    }
}
