package io.relaymem.simulator.invariant;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Owner;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/**
 * A process's views have increasing versions, equal content at equal versions, and no way back from the handoff. Each view
 * agrees with the history, and all views ever published name one leader for each epoch.
 */
final class ConsistentViews extends Invariant {
    private record Authority(Owner owner, int leader) {}

    private final SimulatedCluster cluster;
    private final Map<SimulatedNode, ClusterView> lastViewByNode = new HashMap<>();
    private final Map<Long, Authority> authorityByEpoch = new HashMap<>();

    ConsistentViews(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onStopped(SimulatedNode node) {
        lastViewByNode.remove(node);
    }

    @Override
    public void onPolled(SimulatedNode node) {
        ClusterView view = node.getView();
        ClusterView published = lastViewByNode.put(node, view);
        if (published != null) {
            // Another thread could have read the previous view just before this poll.
            checkSuccession(node, published.resolveAt(node.getClock().getMonotonicNanos()), view);
        }
        if (published == null || view.version() != published.version()) {
            checkAuthority(node, view);
            checkFence(node, view);
        }
    }

    private void checkSuccession(SimulatedNode node, ClusterView previous, ClusterView view) {
        boolean isValid = view.version() == previous.version()
                ? view.withValidity(previous.version(), previous.deadlineNanos())
                        .equals(previous)
                : view.version() > previous.version()
                        && (previous.owner() == Owner.LEGACY || view.phase().compareTo(previous.phase()) >= 0);
        if (!isValid) {
            throw createViolation(node + " published " + view + " after " + previous);
        }
    }

    private void checkAuthority(SimulatedNode node, ClusterView view) {
        boolean hasLeader = view.leader() != ClusterView.NO_NODE;
        if (view.acceptsWrites() != (view.leader() == node.getNodeId())
                || (hasLeader && view.owner() == Owner.NONE)
                || (view.layers().sealed() && view.owner() == Owner.LEGACY)
                || (view.servesRecalls() && view.layers().legacyStatus() != DiskStatus.CURRENT)) {
            throw createViolation(node + " published the contradictory " + view);
        }
        Authority authority = new Authority(view.owner(), view.leader());
        if (hasLeader
                && !authorityByEpoch
                        .computeIfAbsent(view.epoch(), _ -> authority)
                        .equals(authority)) {
            throw createViolation(
                    node + " published " + view + ", but that epoch has " + authorityByEpoch.get(view.epoch()));
        }
    }

    private void checkFence(SimulatedNode node, ClusterView view) {
        AppliedEntry entry = cluster.getFenceEntry();
        boolean isValid = view.owner() == Owner.RAFT
                ? entry != null && new ClusterView.FenceView(entry.epoch(), entry.index()).equals(view.fence())
                : view.fence() == null;
        if (!isValid) {
            throw createViolation(node + " published " + view + ", but the history's fence is " + entry);
        }
    }
}
