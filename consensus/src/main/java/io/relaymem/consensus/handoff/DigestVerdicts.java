package io.relaymem.consensus.handoff;

import io.relaymem.api.cluster.ClusterLimits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The latest verdict on each node's state digest. Merging keeps the later verdict of each node, so its result depends
 * neither on order nor on repetition.
 */
final class DigestVerdicts {
    /** At one index, a later constant rests on more evidence. The ordinal is part of the log format. */
    enum Result {
        /** The reported digests differ, and no majority has the same one. */
        DISPUTED,
        /** The digest is that of a majority, or the machine is new. */
        EQUAL,
        /** A majority has another digest. */
        DIFFERENT
    }

    /** The result of the check at {@code index} for the machine with the number {@code generation}. */
    record Verdict(int generation, long index, Result result) {
        static final Verdict NONE = new Verdict(0, 0, Result.EQUAL);

        private static final int ENCODED_BYTES = Integer.BYTES + Long.BYTES + 1;
        private static final Comparator<Verdict> ORDER = Comparator.comparingInt(Verdict::generation)
                .thenComparingLong(Verdict::index)
                .thenComparing(Verdict::result);

        boolean isBlocking() {
            return result != Result.EQUAL;
        }

        boolean supersedes(Verdict other) {
            return ORDER.compare(this, other) > 0;
        }
    }

    private final Verdict[] verdicts;

    /** The number of encoded verdicts. It grows only for the id of an added node. */
    private int verdictCount;

    DigestVerdicts(int initialNodeCount) {
        verdictCount = initialNodeCount;
        verdicts = new Verdict[ClusterLimits.MAX_NODE_COUNT];
        Arrays.fill(verdicts, Verdict.NONE);
    }

    Verdict getVerdict(int nodeId) {
        return verdicts[nodeId - 1];
    }

    boolean hasBlockingVerdict() {
        return Arrays.stream(verdicts).anyMatch(Verdict::isBlocking);
    }

    void mergeVerdict(int nodeId, Verdict verdict) {
        if (verdict.supersedes(getVerdict(nodeId))) {
            verdicts[nodeId - 1] = verdict;
            verdictCount = Math.max(verdictCount, nodeId);
        }
    }

    /** Merges a result of {@link #encode}. */
    void mergeEncoded(ByteBuffer input) {
        for (int nodeId = 1; nodeId <= verdicts.length && input.hasRemaining(); nodeId++) {
            mergeVerdict(nodeId, new Verdict(input.getInt(), input.getLong(), Result.values()[input.get()]));
        }
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the format.
    byte[] encode() {
        ByteBuffer output = ByteBuffer.allocate(verdictCount * Verdict.ENCODED_BYTES);
        for (Verdict verdict : Arrays.copyOf(verdicts, verdictCount)) {
            output.putInt(verdict.generation).putLong(verdict.index).put((byte) verdict.result.ordinal());
        }
        return output.array();
    }
}
