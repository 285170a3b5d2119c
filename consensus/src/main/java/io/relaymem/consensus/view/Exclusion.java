package io.relaymem.consensus.view;

import java.nio.ByteBuffer;

/**
 * Voters that were silent for long. Every quorum of current nodes then misses at most one of the other, included voters, so two
 * current ones of those can verify a rebooted disk. See journal/exclusion.md.
 *
 * @param revision the number of its changes since the last change of the nodes
 * @param nodeMask bit n stands for the node id n
 * @param allowsRecovery whether the included voters form a recovery quorum; it follows a committed entry with the same mask
 */
public record Exclusion(int revision, int nodeMask, boolean allowsRecovery) {
    public static final Exclusion NONE = new Exclusion(0, 0, false);

    static final int ENCODED_BYTES = Integer.BYTES + 1;

    /** The rules are proved and simulated for this count only. */
    public static final int VOTER_COUNT = 5;

    public static final int MAX_NODE_COUNT = 2;

    /** No node has the id 0, so its bit holds {@link #allowsRecovery}. */
    static Exclusion decode(ByteBuffer input) {
        int revision = input.getInt();
        byte encoded = input.get();
        return new Exclusion(revision, encoded & 0xfe, (encoded & 1) != 0);
    }

    void encode(ByteBuffer output) {
        output.putInt(revision).put((byte) (nodeMask | (allowsRecovery ? 1 : 0)));
    }

    /** Returns whether no step towards {@code targetMask} remains. */
    public boolean hasReached(int targetMask) {
        return nodeMask == targetMask && (allowsRecovery || nodeMask == 0);
    }

    /**
     * Returns the next step towards the exclusion of {@code targetMask}, which must not be reached. A recovery quorum meets only
     * the quorums of its own mask, so it is allowed last and ended first.
     */
    public Exclusion stepTowards(int targetMask) {
        if (targetMask == nodeMask) {
            return new Exclusion(revision + 1, nodeMask, true);
        }
        return new Exclusion(revision + 1, allowsRecovery ? nodeMask : targetMask, false);
    }
}
