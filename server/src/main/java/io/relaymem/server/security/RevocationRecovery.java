package io.relaymem.server.security;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generations;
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
    /** Of this many peers, one has not lost its disk if this node has. */
    private static final int MAX_LOST_DISK_COUNT = 2;

    private final BitSet reportingPeerIds = new BitSet();
    private final int peerCount;
    private int requiredPeerCount;
    private int voterMask = -1;
    private int highestNodeId;
    private boolean isSizeKnown;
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

    /**
     * Records a report, which follows the sender's revocations on the same connection. Each added node has one of the {@code generations}, which
     * a sender with a stale disk may have lost.
     */
    public void onPeerReport(int nodeId, DiskStatus senderStatus, Generations generations) {
        highestNodeId = generations.replacements().keySet().stream().reduce(highestNodeId, Math::max);
        isSizeKnown |= senderStatus != DiskStatus.STALE;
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

    /** The membership of a stale disk may be that of the cluster's creation, however much it has grown since. */
    private int computeRequiredPeerCount() {
        if (diskStatus != DiskStatus.STALE) {
            return requiredPeerCount;
        }
        int count = Math.max(requiredPeerCount, highestNodeId / 2);
        return isSizeKnown ? count : Math.max(count, Math.min(peerCount, MAX_LOST_DISK_COUNT));
    }

    private void updateCompletion() {
        needsAllPeers &= diskStatus != DiskStatus.CURRENT && reportingPeerIds.cardinality() < peerCount;
        boolean hasMajority = reportingPeerIds.stream()
                        .filter(nodeId -> (voterMask & (1 << nodeId)) != 0)
                        .count()
                >= computeRequiredPeerCount();
        knownLoss = !hasMajority && (integrity == Integrity.DAMAGED || diskStatus == DiskStatus.STALE);
        complete =
                (hasMajority && !needsAllPeers) || (integrity == Integrity.INTACT && diskStatus == DiskStatus.CURRENT);
    }
}
