package io.relaymem.consensus.view;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import org.jspecify.annotations.Nullable;

/**
 * A node's single answer to "who accepts writes?". Equal versions from one process have equal fields, except for
 * {@code deadlineNanos}. Node ids start at 1; {@link #NO_NODE} means none.
 *
 * @param version even when published, odd once expired
 * @param epoch the client-visible epoch of {@code leader}, or the last applied epoch if there is no leader
 * @param fence null until the node has applied the fence
 * @param unavailableNodeMask has bit {@code id} set for each node to which clients should not be sent
 * @param quorumProblem why no quorum qualifies, or null if one does
 * @param clusterVersion the applied one, which is 1 until the node has applied an entry
 * @param deadlineNanos the monotonic time at which the view expires
 */
public record ClusterView(
        long version,
        Phase phase,
        long epoch,
        int leader,
        boolean acceptsWrites,
        boolean servesRecalls,
        @Nullable FenceView fence,
        Layers layers,
        int unavailableNodeMask,
        @Nullable String quorumProblem,
        int clusterVersion,
        long deadlineNanos) {
    public static final int NO_NODE = 0;

    /** The fence in the numbering of acknowledgements: {@code epoch} is E and {@code index} is F + 1. */
    public record FenceView(long epoch, long index) {}

    /** Each layer's own state, for diagnosis only. */
    public record Layers(
            int legacyLeader, boolean sealed, DiskStatus legacyStatus, int raftLeader, DiskStatus raftStatus) {}

    public Owner owner() {
        return phase.getOwner();
    }

    /** Returns this view, or its expired form, which claims nothing, if {@code nowNanos} is past the deadline. */
    public ClusterView resolveAt(long nowNanos) {
        if (nowNanos - deadlineNanos < 0 || version % 2 == 1) {
            return this;
        }
        return new ClusterView(
                version + 1,
                phase,
                epoch,
                NO_NODE,
                false,
                false,
                fence,
                layers,
                unavailableNodeMask,
                quorumProblem,
                clusterVersion,
                deadlineNanos);
    }

    /** Returns a view with the same content under {@code newVersion} and {@code newDeadlineNanos}. */
    public ClusterView withValidity(long newVersion, long newDeadlineNanos) {
        return new ClusterView(
                newVersion,
                phase,
                epoch,
                leader,
                acceptsWrites,
                servesRecalls,
                fence,
                layers,
                unavailableNodeMask,
                quorumProblem,
                clusterVersion,
                newDeadlineNanos);
    }

    /** Returns whether a majority of the voters is available without {@code nodeId}. */
    public boolean hasMajorityWithout(int nodeId, Membership membership) {
        return Integer.bitCount(membership.voterMask() & ~unavailableNodeMask & ~(1 << nodeId))
                >= membership.getMajority();
    }
}
