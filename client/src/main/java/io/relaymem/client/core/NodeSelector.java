package io.relaymem.client.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for one attempt. The recalls of a namespace prefer one node of a group, whose CPU caches then hold its
 * data, unless another node has a third fewer unanswered recalls. Hot namespaces prefer the node with the
 * fewest. All costs are in units of those.
 */
final class NodeSelector {
    /** This many unanswered writes count as one recall, so that hot namespaces avoid a busy leader. See journal/write-tail.md. */
    private static final int WRITES_PER_RECALL = 4;

    private static final int NON_PREFERRED_PENALTY = 8;
    private static final int STALL_PENALTY = 2 * NON_PREFERRED_PENALTY;
    private static final int DISTANCE_PENALTY = 1 << 7;
    private static final int SLOW_SCAN_LOAD = 1 << 8;
    private static final int RECOVERY_PENALTY = 1 << 8;
    private static final int LATE_REPORT_PENALTY = 1 << 8;
    private static final int DRAIN_PENALTY = 1 << 19;
    private static final int PREVIOUS_NODE_PENALTY = 1 << 22;
    private static final int SILENCE_PENALTY = 1 << 24;

    private final List<RemoteNode> nodes;
    private final HotNamespaces hotNamespaces = new HotNamespaces();

    NodeSelector(List<RemoteNode> nodes) {
        this.nodes = nodes;
    }

    /** Returns whether nothing speaks against sending {@code call} to {@code node}, apart from its load. */
    static boolean isAvailable(RemoteNode node, Call call, long nowNanos) {
        return node.isResponsive()
                && node.hasCapacity(call)
                && node.getHealth().getRecentRefusalCount() == 0
                && node.getHealth().getOverloadPenalty(nowNanos) == 0
                && drawFailurePenalty(node, nowNanos) == 0;
    }

    /** Returns null if {@code call} should wait. If the best node has no connection, it gets one for later calls. */
    @Nullable
    RemoteNode selectNode(Call call, List<RemoteNode> group, long nowNanos) {
        int groupIndex = group.size() > 1 && hotNamespaces.recordRecall(call.namespaceHash)
                ? findLeastLoadedIndex(group, nowNanos)
                : (int) (((call.namespaceHash >>> Integer.SIZE) * group.size()) >>> Integer.SIZE);
        RemoteNode owner = group.get(groupIndex);
        int ownerPenalty = drawFailurePenalty(owner, nowNanos);
        RemoteNode preferred = ownerPenalty == 0 ? owner : selectSubstitute(call, group, groupIndex);
        RemoteNode best = null;
        RemoteNode bestUnconnected = null;
        int lowestCost = Integer.MAX_VALUE;
        int lowestUnconnectedCost = Integer.MAX_VALUE;
        int bestFailurePenalty = 0;
        boolean hasUsableNode = false;
        boolean hasHealthyNode = false;
        boolean hasHealthyCapacity = false;
        int nodeCount = nodes.size();
        int firstIndex = nodes.indexOf(preferred);
        for (int i = firstIndex; i < firstIndex + nodeCount; i++) {
            RemoteNode node = nodes.get(i < nodeCount ? i : i - nodeCount);
            int failurePenalty = node.equals(owner) ? ownerPenalty : drawFailurePenalty(node, nowNanos);
            int cost = computeCost(node, call, i == firstIndex, nowNanos) + failurePenalty;
            boolean hasCapacity = node.hasCapacity(call);
            if (i == firstIndex && cost <= NON_PREFERRED_PENALTY && hasCapacity) {
                return node;
            }
            hasUsableNode |= failurePenalty < DRAIN_PENALTY || node.isConnectingFirstTime();
            hasHealthyNode |= failurePenalty == 0 && node.isResponsive();
            hasHealthyCapacity |= failurePenalty == 0 && hasCapacity;
            if (cost < lowestCost && hasCapacity) {
                best = node;
                lowestCost = cost;
                bestFailurePenalty = failurePenalty;
            } else if (cost < lowestUnconnectedCost && !node.isResponsive() && node.isViable(nowNanos)) {
                bestUnconnected = node;
                lowestUnconnectedCost = cost;
            }
        }
        if (bestUnconnected != null && lowestUnconnectedCost < lowestCost) {
            bestUnconnected.markNeeded(nowNanos);
        }
        // Any node that is full, in slow start or still connecting is better than one that has just refused or is
        // silent.
        if (bestFailurePenalty > DRAIN_PENALTY && hasUsableNode) {
            return null;
        }
        // While the healthy nodes are full, a recall waits: a recovering node's refusals would use up the budget.
        return call.write || hasHealthyCapacity || !hasHealthyNode ? best : null;
    }

    private static int findLeastLoadedIndex(List<RemoteNode> group, long nowNanos) {
        int bestIndex = 0;
        int lowestLoad = Integer.MAX_VALUE;
        for (int index = 0; index < group.size(); index++) {
            RemoteNode node = group.get(index);
            int load = node.getRecallLoad()
                    + node.getUnansweredWriteCount() / WRITES_PER_RECALL
                    + (node.getHealth().isRecovering(nowNanos) ? RECOVERY_PENALTY : 0);
            if (load < lowestLoad && node.isResponsive()) {
                bestIndex = index;
                lowestLoad = load;
            }
        }
        return bestIndex;
    }

    private static int drawFailurePenalty(RemoteNode node, long nowNanos) {
        return node.getHealth().drawFailurePenalty(nowNanos)
                + (node.getProximity() == Proximity.DRAINED ? DRAIN_PENALTY : 0)
                + (node.isViable(nowNanos) ? 0 : SILENCE_PENALTY);
    }

    private static int computeCost(RemoteNode node, Call call, boolean isPreferred, long nowNanos) {
        int load = call.namespaceScans == null ? node.getRecallLoad() : SLOW_SCAN_LOAD * node.getSlowScanCount();
        return (isPreferred ? load : load + load / 2 + NON_PREFERRED_PENALTY)
                + (isPreferred || node.getProximity().isNear() ? 0 : DISTANCE_PENALTY)
                + node.getHealth().getRecentRefusalCount()
                + node.getHealth().getOverloadPenalty(nowNanos)
                + (node.isStalled() ? STALL_PENALTY : 0)
                + (node.getReporter().isLate() ? LATE_REPORT_PENALTY : 0)
                + (call.lastNode != null && isAvoided(node, call.lastNode, nowNanos) ? PREVIOUS_NODE_PENALTY : 0);
    }

    /** A retry prefers another node, but not a drained one while the previous node is usable. */
    private static boolean isAvoided(RemoteNode node, RemoteNode previous, long nowNanos) {
        return node.equals(previous)
                || (node.getProximity() == Proximity.DRAINED && drawFailurePenalty(previous, nowNanos) < DRAIN_PENALTY);
    }

    /** The namespaces of a failed or returning node are divided among the others, so that each is cached only once. */
    private static RemoteNode selectSubstitute(Call call, List<RemoteNode> group, int ownerIndex) {
        int size = group.size();
        return group.get(size == 1 ? 0 : (ownerIndex + 1 + Math.floorMod((int) call.namespaceHash, size - 1)) % size);
    }
}
