package io.relaymem.consensus.view;

import io.relaymem.api.cluster.ClusterLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes of a cluster. Bit n of a mask stands for the node id n. Only voters count in a quorum; learners receive the log.
 *
 * @param revision the number of changes of the nodes since the cluster was created or restored
 * @param highestId the highest id that has ever been a member
 * @param exclusion it restricts the quorums of the voters; a change of the nodes ends it
 */
public record Membership(int revision, int voterMask, int learnerMask, int highestId, Exclusion exclusion) {
    public static final int MAX_NODE_ID = ClusterLimits.MAX_NODE_COUNT;
    public static final int ENCODED_BYTES = Integer.BYTES + 3 + Exclusion.ENCODED_BYTES;

    public Membership(int revision, int voterMask, int learnerMask, int highestId) {
        this(revision, voterMask, learnerMask, highestId, Exclusion.NONE);
    }

    public static Membership createInitial(int nodeCount) {
        return new Membership(0, (2 << nodeCount) - 2, 0, nodeCount);
    }

    public static Membership decode(ByteBuffer input) {
        return new Membership(
                input.getInt(), input.get() & 0xfe, input.get() & 0xfe, input.get(), Exclusion.decode(input));
    }

    public void encode(ByteBuffer output) {
        output.putInt(revision).put((byte) voterMask).put((byte) learnerMask).put((byte) highestId);
        exclusion.encode(output);
    }

    public boolean isVoter(int nodeId) {
        return (voterMask & (1 << nodeId)) != 0;
    }

    public boolean isMember(int nodeId) {
        return ((voterMask | learnerMask) & (1 << nodeId)) != 0;
    }

    public boolean isExcluded(int nodeId) {
        return (exclusion.nodeMask() & (1 << nodeId)) != 0;
    }

    /** Returns the voters that are not excluded. */
    public int getIncludedMask() {
        return voterMask & ~exclusion.nodeMask();
    }

    public List<Integer> listIncluded() {
        return listNodes(getIncludedMask());
    }

    public List<Integer> listExcluded() {
        return listNodes(exclusion.nodeMask());
    }

    public Membership withExclusion(Exclusion value) {
        return new Membership(revision, voterMask, learnerMask, highestId, value);
    }

    /** Returns whether no entry has changed the nodes or their exclusion. */
    public boolean isInitial() {
        return revision == 0 && exclusion.revision() == 0;
    }

    public int countVoters() {
        return Integer.bitCount(voterMask);
    }

    public int getMajority() {
        return countVoters() / 2 + 1;
    }

    public List<Integer> listVoters() {
        return listNodes(voterMask);
    }

    public List<Integer> listLearners() {
        return listNodes(learnerMask);
    }

    public List<Integer> listMembers() {
        return listNodes(voterMask | learnerMask);
    }

    public Membership withLearner(int nodeId) {
        return new Membership(revision + 1, voterMask, learnerMask | (1 << nodeId), Math.max(highestId, nodeId));
    }

    public Membership withVoter(int nodeId) {
        return new Membership(revision + 1, voterMask | (1 << nodeId), learnerMask & ~(1 << nodeId), highestId);
    }

    public Membership withoutNode(int nodeId) {
        return new Membership(revision + 1, voterMask & ~(1 << nodeId), learnerMask & ~(1 << nodeId), highestId);
    }

    /** Returns the number of nodes in {@code nodeMask} whose id is at most {@code nodeId}. */
    public static int getRank(int nodeMask, int nodeId) {
        return Integer.bitCount(nodeMask & ((2 << nodeId) - 1));
    }

    private static List<Integer> listNodes(int nodeMask) {
        List<Integer> nodeIds = new ArrayList<>(Integer.bitCount(nodeMask));
        for (int mask = nodeMask; mask != 0; mask &= mask - 1) {
            nodeIds.add(Integer.numberOfTrailingZeros(mask));
        }
        return nodeIds;
    }
}
