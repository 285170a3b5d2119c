package io.relaymem.simulator.network;

/** Sets of node ids as bit masks. */
public final class NodeMasks {
    private NodeMasks() {}

    public static int toMask(int... nodeIds) {
        int mask = 0;
        for (int nodeId : nodeIds) {
            mask |= 1 << nodeId;
        }
        return mask;
    }

    public static boolean containsNode(int mask, int nodeId) {
        return (mask & (1 << nodeId)) != 0;
    }
}
