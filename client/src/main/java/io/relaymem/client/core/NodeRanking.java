package io.relaymem.client.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Orders the nodes of one cluster by their distance from the client: by zone if possible, and else by round trip. */
final class NodeRanking {
    private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A node is near if its round trip exceeds the shortest by at most this, or by half. */
    private static final long NEAR_MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

    private static final Comparator<RemoteNode> BY_PROXIMITY = Comparator.comparing(RemoteNode::getProximity)
            .thenComparingLong(RemoteNode::getRoundTripNanos)
            .thenComparing(RemoteNode::getName);

    private final ClientCore core;
    private final List<RemoteNode> nodes;

    /** Failed nodes stay in these lists, so that the other nodes keep their namespaces. */
    private final List<RemoteNode> nearNodes = new ArrayList<>();

    private final List<RemoteNode> primaryNodes = new ArrayList<>();
    private final List<RemoteNode> secondaryNodes = new ArrayList<>();
    private final List<RemoteNode> farNodes = new ArrayList<>();
    private boolean byZone;
    private long nearestNanos = RoundTrip.UNKNOWN;
    private long nextUpdateNanos;
    private boolean outdated = true;

    NodeRanking(ClientCore core, List<RemoteNode> nodes) {
        this.core = core;
        this.nodes = nodes;
    }

    /** Must be called when a node has been added or removed, or has become usable or unusable. */
    void markOutdated() {
        outdated = true;
    }

    /** Requires at least one node. {@code leader} is the presumed one. */
    void updateRanks(@Nullable RemoteNode leader, boolean usesRoundTrips, long nowNanos) {
        if (!outdated && nowNanos - nextUpdateNanos < 0) {
            return;
        }
        outdated = false;
        nextUpdateNanos = nowNanos + UPDATE_INTERVAL_NANOS;
        Zones zones = core.getZones();
        String zone = core.getOptions().zone();
        List<RemoteNode> candidates = selectIfAny(
                selectIfAny(
                        nodes,
                        node -> node.isViable(nowNanos) && node.getHealth().getOverloadPenalty(nowNanos) == 0),
                node -> !zones.isDrained(node));
        byZone = false;
        nearestNanos = RoundTrip.UNKNOWN;
        for (RemoteNode node : candidates) {
            byZone |= zones.isInZone(node, zone);
            nearestNanos = Math.min(nearestNanos, node.getRoundTripNanos());
        }
        long marginNanos = usesRoundTrips ? Math.max(NEAR_MARGIN_NANOS, nearestNanos / 2) : Long.MAX_VALUE;
        Predicate<RemoteNode> isNear =
                node -> byZone ? zones.isInZone(node, zone) : node.getRoundTripNanos() - nearestNanos <= marginNanos;
        RemoteNode primary = selectPrimary(selectIfAny(candidates, isNear), leader);
        List.of(primaryNodes, nearNodes, secondaryNodes, farNodes).forEach(List::clear);
        for (RemoteNode node : nodes) {
            if (node.equals(primary)) {
                addNode(node, Proximity.PRIMARY, primaryNodes);
            } else if (zones.isDrained(node)) {
                node.setProximity(Proximity.DRAINED);
            } else if (isNear.test(node)) {
                addNode(node, Proximity.NEAR, secondaryNodes);
            } else {
                addNode(node, Proximity.FAR, farNodes);
            }
        }
    }

    private static List<RemoteNode> selectIfAny(List<RemoteNode> nodes, Predicate<RemoteNode> condition) {
        List<RemoteNode> selected = new ArrayList<>(nodes);
        selected.removeIf(condition.negate());
        return selected.isEmpty() ? nodes : selected;
    }

    /** The choice depends on nothing that differs among the clients of a zone. */
    private RemoteNode selectPrimary(List<RemoteNode> candidates, @Nullable RemoteNode leader) {
        // Until the distances are known, the leader's connection serves everything.
        boolean prefersLeader = !byZone && nearestNanos == RoundTrip.UNKNOWN;
        return Collections.min(
                selectIfAny(candidates, node -> node.equals(leader) == prefersLeader),
                Comparator.comparing(RemoteNode::getName));
    }

    private void addNode(RemoteNode node, Proximity proximity, List<RemoteNode> group) {
        node.setProximity(proximity);
        group.add(node);
        if (proximity.isNear()) {
            nearNodes.add(node);
        }
    }

    /** Returns a list of one node. */
    List<RemoteNode> getPrimaryNodes() {
        return primaryNodes;
    }

    /** Returns the near nodes other than the primary. */
    List<RemoteNode> getSecondaryNodes() {
        return secondaryNodes;
    }

    List<RemoteNode> getNearNodes() {
        return nearNodes;
    }

    List<RemoteNode> getFarNodes() {
        return farNodes;
    }

    /** Returns whether the near nodes are those of the client's zone. */
    boolean isByZone() {
        return byZone;
    }

    /** Returns the round trip to the nearest usable node, or 0 if it has not been measured. */
    long getNearestNanos() {
        return byZone || nearestNanos == RoundTrip.UNKNOWN ? 0 : nearestNanos;
    }

    /** Connects to the nearest nodes until {@code nodeCount} usable ones have a connection or are getting one. */
    void requireConnections(int nodeCount, long nowNanos) {
        int missingCount = nodeCount;
        for (RemoteNode node : nodes) {
            missingCount -= node.isNeeded() && node.isViable(nowNanos) ? 1 : 0;
        }
        if (missingCount > 0) {
            nodes.stream()
                    .filter(node -> !node.isNeeded())
                    .sorted(BY_PROXIMITY)
                    .limit(missingCount)
                    .forEach(node -> node.markNeeded(nowNanos));
        }
    }
}
