package io.relaymem.consensus.config;

import io.relaymem.api.cluster.ClusterLimits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The highest known disk generation of each node id's latest machine. A node takes a new one for each rejoin, so a disk with
 * a lower one is a copy from before that rejoin. Every peer message carries this immutable value, and the WAL stores it.
 */
public final class DiskGenerations {
    /** No node has rejoined. The encoding is one byte. */
    public static final DiskGenerations INITIAL = new DiskGenerations(new long[ClusterLimits.MAX_NODE_COUNT + 1]);

    /** What an operator's override adds to a generation, so that the upper 16 bits count a node's overrides. */
    public static final long OVERRIDE_INCREMENT = 1L << 48;

    private final long[] byNodeId;

    private DiskGenerations(long[] byNodeId) {
        this.byNodeId = byNodeId;
    }

    /** Increments the upper half. The random lower half separates two successors of one generation. */
    public static long createSuccessor(long generation, long incarnation) {
        return (((generation >>> Integer.SIZE) + 1) << Integer.SIZE) | Integer.toUnsignedLong((int) incarnation);
    }

    public long getGeneration(int nodeId) {
        return byNodeId[nodeId];
    }

    /** Returns whether an operator has ever declared a disk of this cluster current. */
    public boolean includesOverride() {
        return Arrays.stream(byNodeId).anyMatch(generation -> generation >= OVERRIDE_INCREMENT);
    }

    /** Returns the key of the rejoin entry of one process under its present generation. */
    public long getRejoinToken(int nodeId, long incarnation) {
        return incarnation + byNodeId[nodeId];
    }

    public DiskGenerations withGeneration(int nodeId, long generation) {
        if (byNodeId[nodeId] == generation) {
            return this;
        }
        long[] changed = byNodeId.clone();
        changed[nodeId] = generation;
        return new DiskGenerations(changed);
    }

    /**
     * Restarts the count of each node id whose machine in {@code machines} is superseded in {@code latestMachines}, and
     * keeps only its overrides. The replaced machine counts in no quorum, so its rejoins must not demote its replacement.
     */
    public DiskGenerations resetReplacedMachines(Generations machines, Generations latestMachines) {
        DiskGenerations result = this;
        for (int nodeId = 1; !latestMachines.isInitial() && nodeId < byNodeId.length; nodeId++) {
            if (latestMachines.getGeneration(nodeId).supersedes(machines.getGeneration(nodeId))) {
                result = result.withGeneration(nodeId, byNodeId[nodeId] & -OVERRIDE_INCREMENT);
            }
        }
        return result;
    }

    public int getEncodedSize() {
        return 1 + Integer.bitCount(getMask()) * Long.BYTES;
    }

    /** Writes a bit mask of the node ids whose generation is not 0, and then those generations. */
    public void encode(ByteBuffer output) {
        output.put((byte) getMask());
        for (long generation : byNodeId) {
            if (generation != 0) {
                output.putLong(generation);
            }
        }
    }

    public static DiskGenerations decode(ByteBuffer input) {
        int mask = input.get();
        if (mask == 0) {
            return INITIAL;
        }
        long[] byNodeId = new long[INITIAL.byNodeId.length];
        for (int nodeId = 1; nodeId < byNodeId.length; nodeId++) {
            byNodeId[nodeId] = (mask & (1 << nodeId)) == 0 ? 0 : input.getLong();
        }
        return new DiskGenerations(byNodeId);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DiskGenerations generations && Arrays.equals(byNodeId, generations.byNodeId);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(byNodeId);
    }

    @Override
    public String toString() {
        return Arrays.toString(byNodeId);
    }

    private int getMask() {
        int mask = 0;
        for (int nodeId = 1; nodeId < byNodeId.length; nodeId++) {
            mask |= byNodeId[nodeId] == 0 ? 0 : 1 << nodeId;
        }
        return mask;
    }
}
