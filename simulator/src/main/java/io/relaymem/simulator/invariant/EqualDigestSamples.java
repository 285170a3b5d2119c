package io.relaymem.simulator.invariant;

import io.relaymem.consensus.message.DigestSample;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.network.Packet;
import java.util.HashMap;
import java.util.Map;

/** The digest samples of one index are equal on all nodes, however their partitions interleave, until a difference is injected. */
final class EqualDigestSamples extends Invariant {
    private final SimulatedCluster cluster;
    private final Map<Long, Long> digestsByIndex = new HashMap<>();
    private boolean hasInjectedDifference;

    EqualDigestSamples(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onPolled(SimulatedNode node) {
        hasInjectedDifference |= node.isDigestDiverged();
    }

    @Override
    public void onDelivered(Packet packet) {
        if (!hasInjectedDifference && packet.message() instanceof Message.PeerReport report) {
            DigestSample sample = report.digestSample();
            long expected = digestsByIndex.computeIfAbsent(sample.index(), _ -> sample.digest());
            if (sample.digest() != expected) {
                throw createViolation(cluster.getNode(packet.sender()) + " reported " + sample
                        + ", but another node the digest " + expected);
            }
        }
    }
}
