package io.relaymem.cluster.fault;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** A TCP proxy on every peer link, which partitions a cluster without root. Client connections are not affected. */
public final class PeerNetwork implements AutoCloseable {
    private final List<PeerLink> links = new ArrayList<>();

    public PeerNetwork(ClusterOptions options, List<ClusterNode> nodes) {
        for (ClusterNode source : nodes) {
            for (ClusterNode target : nodes) {
                // Of each pair, the node with the higher id dials.
                if (source.id() > target.id()) {
                    openLink(source, target, options.getProxyPort(source.id(), target.id()));
                }
            }
        }
    }

    /** Blocks both directions between two nodes. */
    public void blockLink(int firstId, int secondId) {
        setBlocked(link -> link.connectsNodes(firstId, secondId), true);
    }

    public void unblockLink(int firstId, int secondId) {
        setBlocked(link -> link.connectsNodes(firstId, secondId), false);
    }

    /** Blocks every link between {@code side} and the other nodes. Links that are already blocked stay so. */
    public void partition(Collection<Integer> side) {
        setBlocked(link -> link.crossesPartition(side), true);
    }

    /** Unblocks all links. */
    public void heal() {
        setBlocked(_ -> true, false);
    }

    @Override
    public void close() {
        links.forEach(PeerLink::close);
    }

    private void setBlocked(Predicate<PeerLink> filter, boolean blocked) {
        links.stream().filter(filter).forEach(link -> link.setBlocked(blocked));
    }

    private void openLink(ClusterNode source, ClusterNode target, int proxyPort) {
        try {
            links.add(new PeerLink(source, target, proxyPort));
        } catch (IOException e) {
            close();
            throw ClusterException.fromIoFailure("open the peer proxy on port " + proxyPort, e);
        }
    }
}
