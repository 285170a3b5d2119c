package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * In each layer, all nodes commit the same position at an index, and a new leader holds everything that earlier epochs
 * committed. This also covers the Raft entries before the fence, which are not part of the history.
 */
final class CommittedEntriesStay extends Invariant {
    private static final List<Layer> LAYERS = List.of(Layer.values());

    /** {@code epoch} is the one in which the entry committed. It can be later than the entry's own. */
    private record Commit(Position position, long epoch) {}

    private final SimulatedCluster cluster;
    private final List<TreeMap<Long, Commit>> committedByLayer = List.of(new TreeMap<>(), new TreeMap<>());
    private final Map<SimulatedNode, long[]> checkedIndexesByNode = new HashMap<>();

    CommittedEntriesStay(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onStopped(SimulatedNode node) {
        checkedIndexesByNode.remove(node);
    }

    @Override
    public void onPolled(SimulatedNode node) {
        checkCommitIndex(node, Layer.LEGACY);
        checkCommitIndex(node, Layer.RAFT);
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (event != ReplicaListener.Event.BECAME_LEADER) {
            return;
        }
        for (Layer layer : LAYERS) {
            // The fence commits legacy entries that no legacy quorum holds, so a late lease holder can lack them.
            if (node.isLeader(layer) && (layer == Layer.RAFT || cluster.getFenceEntry() == null)) {
                checkLeaderLog(node, layer);
            }
        }
    }

    private void checkCommitIndex(SimulatedNode node, Layer layer) {
        LayerState state = node.getState().getLayer(layer);
        EntryLog log = state.getLog();
        long[] checkedIndexes = checkedIndexesByNode.computeIfAbsent(node, _ -> new long[LAYERS.size()]);
        long checkedIndex = checkedIndexes[layer.ordinal()];
        if (state.getCommitIndex() < checkedIndex || state.getCommitIndex() > log.getLastIndex()) {
            throw createViolation(node + " has " + layer + " commitIndex=" + state.getCommitIndex() + ", expected "
                    + checkedIndex + " to " + log.getLastIndex());
        }
        for (long index = Math.max(checkedIndex + 1, log.getBase().index()); index <= state.getCommitIndex(); index++) {
            Position position = log.getPosition(index);
            Commit known = committedByLayer
                    .get(layer.ordinal())
                    .putIfAbsent(index, new Commit(position, node.getState().getEpoch(layer)));
            if (known != null && !known.position.equals(position)) {
                throw createViolation(
                        node + " committed " + position + ", but another node committed " + known.position);
            }
        }
        checkedIndexes[layer.ordinal()] = state.getCommitIndex();
    }

    private void checkLeaderLog(SimulatedNode node, Layer layer) {
        EntryLog log = node.getState().getLog(layer);
        long epoch = node.getState().getEpoch(layer);
        for (Commit commit : committedByLayer
                .get(layer.ordinal())
                .tailMap(log.getBase().index())
                .values()) {
            if (commit.epoch < epoch && !log.contains(commit.position)) {
                throw createViolation(node + " leads epoch " + epoch + " without the committed " + commit.position);
            }
        }
    }
}
