package io.relaymem.consensus.view;

import io.relaymem.api.cluster.DiskStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counters that change with every write and are therefore not part of the {@link ClusterView}. Indexes use the
 * numbering of acknowledgements.
 *
 * @param logBytes the size of the entries that the node holds in memory
 * @param downloadedBytes the received part of the snapshot in transfer
 * @param downloadTotalBytes the size of the snapshot in transfer, or 0 if there is none
 * @param digestDifferenceIndex the index of the digest check whose difference blocks a handoff, or 0
 * @param quarantined whether a majority contradicts this node's digest, so that it neither leads nor serves
 * @param pauseCount how often the replica did not run for longer than a view is valid
 * @param lagEntries the committed entries that are not applied; across a jump, that is no difference of indexes
 * @param originConflict which nodes are refused because they were initialized from another state, or null
 * @param membership the applied one
 */
public record ReplicaProgress(
        long commitIndex,
        long appliedIndex,
        long snapshotIndex,
        long logBytes,
        long downloadedBytes,
        long downloadTotalBytes,
        long digestDifferenceIndex,
        boolean quarantined,
        long pauseCount,
        ClockStatus clock,
        long lagEntries,
        @Nullable RestoreStatus restore,
        @Nullable String originConflict,
        NodeVersions versions,
        Membership membership,
        List<Peer> peers) {
    /** The last report of another node. */
    public record Peer(
            int nodeId,
            boolean reachable,
            DiskStatus status,
            long appliedIndex,
            long lagEntries,
            NodeVersions versions,
            boolean impaired) {}
}
